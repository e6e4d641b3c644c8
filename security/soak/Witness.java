import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A Java agent that writes down every secret of the key tree and of the sessions as it is made, and
 * every erasure, so that the soak knows what to look for. It keeps none of them. A node has no switch of its own that prints a secret.
 */
public final class Witness implements ClassFileTransformer {
  private static final String KEY_TREE = "harrow.protocol.keytree";
  private static final String SESSIONS = "harrow.protocol.session";
  private static PrintStream out;

  public static void premain(String directory, Instrumentation jvm) throws IOException {
    Path file = Path.of(directory, System.getenv("HARROW_LAB_NODE"));
    out = new PrintStream(new FileOutputStream(file.toFile()), true);
    jvm.addTransformer(new Witness());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] code) {
    return switch (name) {
      case "harrow/crypto/Secret" -> hook(code, "<init>", "secret");
      case "harrow/crypto/OffHeap" -> hookErasure(hook(code, "<init>", "stored"));
      case "harrow/protocol/keytree/ViewKey" -> hook(code, "<init>", "view");
      case "harrow/protocol/keytree/Exchange" -> hook(code, "share", "share");
      case "harrow/protocol/keytree/ShareTree" -> hook(code, "join", "share");
      case null, default -> null;
    };
  }

  /** Passes what a constructor has made, or what a method returns, to one of ours. */
  private static byte[] hook(byte[] code, String method, String callback) {
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(code),
            ClassTransform.transformingMethodBodies(
                model -> model.methodName().equalsString(method),
                (body, instruction) -> {
                  if (instruction instanceof ReturnInstruction) {
                    (method.equals("<init>") ? body.aload(0) : body.dup())
                        .invokestatic(
                            ClassDesc.of("Witness"),
                            callback,
                            MethodTypeDesc.of(CD_void, CD_Object));
                  }
                  body.with(instruction);
                }));
  }

  /** Passes an OffHeap to {@link #erasing} before it is overwritten. */
  private static byte[] hookErasure(byte[] code) {
    CodeTransform first =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder body) {
            body.aload(0)
                .invokestatic(
                    ClassDesc.of("Witness"), "erasing", MethodTypeDesc.of(CD_void, CD_Object));
          }

          @Override
          public void accept(CodeBuilder body, CodeElement element) {
            body.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(code),
            ClassTransform.transformingMethodBodies(
                model -> model.methodName().equalsString("erase"), first));
  }

  public static void secret(Object secret) throws ReflectiveOperationException {
    if (isCalledFrom(KEY_TREE)) {
      write("secret", field(secret, "bytes"));
    }
  }

  /** A link's key is counted for each copy, since its cipher keeps one of its own. */
  public static void stored(Object offHeap) throws ReflectiveOperationException {
    if (!isCalledFrom(KEY_TREE) && isCalledFrom(SESSIONS)) {
      write("link", offHeap);
    }
  }

  public static void erasing(Object offHeap) throws ReflectiveOperationException {
    write("erased", offHeap);
  }

  private static boolean isCalledFrom(String prefix) {
    return StackWalker.getInstance()
        .walk(stack -> stack.anyMatch(frame -> frame.getClassName().startsWith(prefix)));
  }

  private static void write(String kind, Object offHeap) throws ReflectiveOperationException {
    if (field(offHeap, "slot") instanceof ByteBuffer slot) {
      byte[] bytes = new byte[slot.capacity()];
      slot.get(0, bytes);
      String hex = HexFormat.of().formatHex(bytes);
      Arrays.fill(bytes, (byte) 0);
      out.println(kind + " " + hex);
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  public static void share(Object bytes) {
    out.println("secret " + HexFormat.of().formatHex((byte[]) bytes));
  }

  /** The secret on the line before this one is that view's message key. */
  public static void view(Object key) throws ReflectiveOperationException {
    out.println("view " + key.getClass().getMethod("keyId").invoke(key));
  }
}
