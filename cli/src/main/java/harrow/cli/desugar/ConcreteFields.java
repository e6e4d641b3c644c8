package harrow.cli.desugar;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Declares a field such as {@code private final List<T> all = new ArrayList<>()} as the class that
 * it always holds. The quick compiler has no profiles, and goes by the declared class alone. It
 * then inlines the calls that it would have made through an interface (journal/node-cost.md).
 */
final class ConcreteFields {
  private record Field(ClassDesc owner, String name) {}

  private final Map<Field, ClassDesc> types = new HashMap<>();

  /** Takes every class that is to be transformed, since nested ones read each other's fields. */
  ConcreteFields(List<ClassModel> classes) {
    for (ClassModel model : classes) {
      model.methods().forEach(method -> method.code().ifPresent(code -> scan(model, code)));
    }
  }

  private void scan(ClassModel model, CodeModel code) {
    CodeElement before = null;
    for (CodeElement element : code) {
      if (element instanceof FieldInstruction access
          && access.opcode().name().startsWith("PUT")
          && isPrivateAndFinal(model, access)) {
        // Where branches meet a label comes between the two, so that the field keeps its type.
        ClassDesc declared = access.typeSymbol();
        types.merge(
            fieldOf(access),
            collectionMadeBy(before) instanceof ClassDesc made ? made : declared,
            (one, other) -> one.equals(other) ? one : declared);
      }
      before = element;
    }
  }

  private static boolean isPrivateAndFinal(ClassModel model, FieldInstruction access) {
    return access.owner().equals(model.thisClass())
        && model.fields().stream()
            .anyMatch(field ->
                field.fieldName().equals(access.name())
                    && field.flags().has(AccessFlag.PRIVATE)
                    && field.flags().has(AccessFlag.FINAL));
  }

  private static @Nullable ClassDesc collectionMadeBy(@Nullable CodeElement element) {
    return element instanceof InvokeInstruction call
            && call.name().equalsString(INIT_NAME)
            && call.owner().asSymbol().packageName().equals("java.util")
        ? call.owner().asSymbol()
        : null;
  }

  ClassTransform transform(ClassModel model) {
    ClassDesc owner = model.thisClass().asSymbol();
    ClassTransform declarations =
        (out, element) -> {
          if (element instanceof FieldModel field
              && types.get(new Field(owner, field.fieldName().stringValue()))
                  instanceof ClassDesc type
              && !type.equals(field.fieldTypeSymbol())) {
            out.withField(field.fieldName().stringValue(), type, field::forEach);
          } else {
            out.with(element);
          }
        };
    return declarations.andThen(ClassTransform.transformingMethodBodies(this::replace));
  }

  private void replace(CodeBuilder code, CodeElement element) {
    if (element instanceof FieldInstruction access
        && types.get(fieldOf(access)) instanceof ClassDesc type) {
      code.fieldAccess(
          access.opcode(), access.owner().asSymbol(), access.name().stringValue(), type);
    } else {
      code.with(element);
    }
  }

  private static Field fieldOf(FieldInstruction access) {
    return new Field(access.owner().asSymbol(), access.name().stringValue());
  }
}
