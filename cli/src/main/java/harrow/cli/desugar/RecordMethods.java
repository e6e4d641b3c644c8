package harrow.cli.desugar;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** A record's {@code equals} and {@code hashCode} as static methods, with the JDK's own results. */
final class RecordMethods {
  private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

  private RecordMethods() {}

  static void write(InvokeDynamicInstruction call, CodeBuilder code) {
    // The arguments are the record, its fields' names, and a getter for each.
    ClassDesc record = (ClassDesc) call.bootstrapArgs().getFirst();
    List<DirectMethodHandleDesc> fields =
        call.bootstrapArgs().stream().skip(2).map(DirectMethodHandleDesc.class::cast).toList();
    if (call.name().equalsString("equals")) {
      writeEquals(record, fields, code);
    } else {
      writeHashCode(fields, code);
    }
  }

  private static void writeEquals(
      ClassDesc record, List<DirectMethodHandleDesc> fields, CodeBuilder code) {
    Label differs = code.newLabel();
    Label same = code.newLabel();
    code.aload(0).aload(1).if_acmpeq(same).aload(1).instanceOf(record).ifeq(differs);
    code.aload(1).checkcast(record).astore(1);
    for (DirectMethodHandleDesc field : fields) {
      ClassDesc type = read(field, code.aload(0));
      read(field, code.aload(1));
      if (type.isPrimitive()) {
        code.invokestatic(Conversion.boxOf(type), "compare", MethodTypeDesc.of(CD_int, type, type));
        code.ifne(differs);
      } else {
        code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object));
        code.ifeq(differs);
      }
    }
    code.labelBinding(same).iconst_1().ireturn().labelBinding(differs).iconst_0().ireturn();
  }

  private static void writeHashCode(List<DirectMethodHandleDesc> fields, CodeBuilder code) {
    code.iconst_0();
    for (DirectMethodHandleDesc field : fields) {
      ClassDesc type = read(field, code.bipush(31).imul().aload(0));
      if (type.isPrimitive()) {
        code.invokestatic(Conversion.boxOf(type), "hashCode", MethodTypeDesc.of(CD_int, type));
      } else {
        code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
      }
      code.iadd();
    }
    code.ireturn();
  }

  private static ClassDesc read(DirectMethodHandleDesc field, CodeBuilder code) {
    ClassDesc type = field.invocationType().returnType();
    code.getfield(field.owner(), field.methodName(), type);
    return type;
  }
}
