package harrow.cli.desugar;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;

/**
 * A lambda or a method reference as an ordinary class, with a field for each captured value. It
 * calls a bridge in the class that it came from, since its target may be private there.
 */
final class LambdaClass {
  private static final String FACTORY = "create$";
  private static final String ONLY_INSTANCE = "INSTANCE";

  private final ClassDesc self;
  private final String method;
  private final MethodTypeDesc factory;
  private final List<ClassDesc> captured;
  private final MethodTypeDesc erased;
  private final DirectMethodHandleDesc target;
  private final MethodTypeDesc declared;

  LambdaClass(ClassDesc self, InvokeDynamicInstruction call) {
    this.self = self;
    method = call.name().stringValue();
    factory = call.typeSymbol();
    captured = factory.parameterList();
    erased = (MethodTypeDesc) call.bootstrapArgs().get(0);
    target = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
    declared = (MethodTypeDesc) call.bootstrapArgs().get(2);
  }

  /** Takes the captured values off the stack, and leaves an instance. */
  void writeCreation(CodeBuilder code) {
    if (captured.isEmpty()) {
      code.getstatic(self, ONLY_INSTANCE, factory.returnType());
    } else {
      code.invokestatic(self, FACTORY, factory);
    }
  }

  MethodTypeDesc bridgeType() {
    return erased.insertParameterTypes(0, factory.parameterArray());
  }

  void writeBridge(CodeBuilder code) {
    if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
      code.new_(target.owner()).dup();
    }
    MethodTypeDesc wanted = target.invocationType();
    for (int i = 0; i < wanted.parameterCount(); i++) {
      ClassDesc given = bridgeType().parameterType(i);
      ClassDesc real = i < captured.size() ? given : declared.parameterType(i - captured.size());
      code.loadLocal(TypeKind.from(given), code.parameterSlot(i));
      Conversion.write(given, real, code);
      Conversion.write(real, wanted.parameterType(i), code);
    }
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    code.invoke(opcode(), target.owner(), target.methodName(), type, target.isOwnerInterface());
    if (!erased.returnType().equals(CD_void)) {
      Conversion.write(wanted.returnType(), erased.returnType(), code);
    }
    code.return_(TypeKind.from(erased.returnType()));
  }

  private Opcode opcode() {
    return switch (target.kind()) {
      case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
      case VIRTUAL -> Opcode.INVOKEVIRTUAL;
      case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
      case CONSTRUCTOR, SPECIAL, INTERFACE_SPECIAL -> Opcode.INVOKESPECIAL;
      case GETTER, SETTER, STATIC_GETTER, STATIC_SETTER ->
          throw new IllegalArgumentException("no lambda's target is a field: " + target);
    };
  }

  byte[] build(ClassFile files, Consumer<CodeBuilder> callBridge) {
    return files.build(
        self,
        out -> {
          out.withFlags(ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC);
          out.withInterfaceSymbols(factory.returnType());
          for (int i = 0; i < captured.size(); i++) {
            out.withField(field(i), captured.get(i), ACC_PRIVATE | ACC_FINAL);
          }
          out.withMethodBody(INIT_NAME, constructorType(), ACC_PRIVATE, this::writeConstructor);
          out.withMethodBody(FACTORY, factory, ACC_STATIC, this::writeFactory);
          out.withMethodBody(method, erased, ACC_PUBLIC, code -> writeMethod(code, callBridge));
          if (captured.isEmpty()) {
            out.withField(ONLY_INSTANCE, factory.returnType(), ACC_STATIC | ACC_FINAL);
            out.withMethodBody(CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::writeOnlyInstance);
          }
        });
  }

  private void writeConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    for (int i = 0; i < captured.size(); i++) {
      code.aload(0).loadLocal(TypeKind.from(captured.get(i)), code.parameterSlot(i));
      code.putfield(self, field(i), captured.get(i));
    }
    code.return_();
  }

  private void writeFactory(CodeBuilder code) {
    loadParameters(factory, code.new_(self).dup());
    code.invokespecial(self, INIT_NAME, constructorType()).areturn();
  }

  private void writeOnlyInstance(CodeBuilder code) {
    code.invokestatic(self, FACTORY, factory);
    code.putstatic(self, ONLY_INSTANCE, factory.returnType()).return_();
  }

  private void writeMethod(CodeBuilder code, Consumer<CodeBuilder> callBridge) {
    for (int i = 0; i < captured.size(); i++) {
      code.aload(0).getfield(self, field(i), captured.get(i));
    }
    loadParameters(erased, code);
    callBridge.accept(code);
    code.return_(TypeKind.from(erased.returnType()));
  }

  private static void loadParameters(MethodTypeDesc type, CodeBuilder code) {
    for (int i = 0; i < type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
    }
  }

  private MethodTypeDesc constructorType() {
    return factory.changeReturnType(CD_void);
  }

  private static String field(int index) {
    return "captured" + index;
  }
}
