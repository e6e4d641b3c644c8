package harrow.cli.desugar;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Byte;
import static java.lang.constant.ConstantDescs.CD_Character;
import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Float;
import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Short;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The casts, boxing and widening that {@link java.lang.invoke.LambdaMetafactory} allows. */
final class Conversion {
  /** The descriptors of the primitive types, and their boxes in the same order. */
  private static final String PRIMITIVES = "ZBSCIJFD";

  private static final List<ClassDesc> BOXES =
      List.of(
          CD_Boolean, CD_Byte, CD_Short, CD_Character, CD_Integer, CD_Long, CD_Float, CD_Double);

  private Conversion() {}

  static ClassDesc boxOf(ClassDesc primitive) {
    return BOXES.get(PRIMITIVES.indexOf(primitive.descriptorString()));
  }

  /** Converts the value on top of the stack. */
  static void write(ClassDesc from, ClassDesc to, CodeBuilder code) {
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(boxOf(from), "valueOf", MethodTypeDesc.of(boxOf(from), from));
      write(boxOf(from), to, code);
    } else if (to.isPrimitive() && BOXES.contains(from)) {
      int index = BOXES.indexOf(from);
      ClassDesc unboxed = ClassDesc.ofDescriptor(PRIMITIVES.substring(index, index + 1));
      unbox(from, unboxed, code);
      write(unboxed, to, code);
    } else if (to.isPrimitive()) {
      // A generic method's result is erased, so it may be the box of a narrower number.
      boolean numeric = !boxOf(to).equals(CD_Boolean) && !boxOf(to).equals(CD_Character);
      ClassDesc box = numeric ? ClassDesc.of("java.lang.Number") : boxOf(to);
      unbox(box, to, code.checkcast(box));
    } else if (!from.equals(to) && !to.equals(CD_Object)) {
      code.checkcast(to);
    }
  }

  private static void unbox(ClassDesc box, ClassDesc primitive, CodeBuilder code) {
    code.invokevirtual(box, primitive.displayName() + "Value", MethodTypeDesc.of(primitive));
  }
}
