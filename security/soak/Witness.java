import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileOutputStream;
import java.io.IOException;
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
import java.util.HexFormat;

/**
 * A Java agent that writes down every secret as it is made and as it is erased, so that the soak
 * knows what to look for. A node has no switch of its own that prints a secret.
 *
 * <p>It allocates nothing for a secret. Its callers have secrets in arrays just then, and a
 * collection that it caused would leave copies of them behind.
 */
public final class Witness implements ClassFileTransformer {
  private static final int SECRET_BYTES = 32;
  private static final ClassDesc SELF = ClassDesc.of("Witness");
  private static final ThreadLocal<Doing> DOING = ThreadLocal.withInitial(Doing::new);
  private static final byte[] LINE = new byte[128];
  private static FileOutputStream out;
  private static Field slot;

  private static final class Doing {
    /** Whether the last class to be entered, of those that make secrets, was a key tree's. */
    boolean keyTree;

    /** The drill abandons its engines, whose keys come from a fixed seed and protect nothing. */
    boolean drill;
  }

  public static void premain(String directory, Instrumentation jvm) throws IOException {
    out = new FileOutputStream(Path.of(directory, System.getenv("HARROW_LAB_NODE")).toFile());
    jvm.addTransformer(new Witness());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] code) {
    if (name == null) {
      return null;
    } else if (name.startsWith("harrow/protocol/keytree/")) {
      code = onEntry(code, null, "inKeyTree");
    } else if (name.matches("harrow/protocol/session/.*|harrow/crypto/(RunKey|DeviceKey)")) {
      return onEntry(code, null, "elsewhere");
    }
    return switch (name) {
      case "harrow/crypto/OffHeap" -> onEntry(onReturn(code, "<init>", "made"), "erase", "erased");
      case "harrow/node/drill/Drill" -> onExit(onEntry(code, "run", "drilling"));
      case "harrow/protocol/keytree/ViewKey" -> onReturn(code, "<init>", "view");
      case "harrow/protocol/keytree/Exchange" -> onReturn(code, "share", "share");
      case "harrow/protocol/keytree/ShareTree" -> onReturn(code, "join", "share");
      default -> name.startsWith("harrow/protocol/keytree/") ? code : null;
    };
  }

  /** Calls one of ours first in that method, or in all. Only erase passes its object. */
  private static byte[] onEntry(byte[] code, String method, String callback) {
    return edit(
        code,
        method,
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder body) {
            call("erase".equals(method) ? body.aload(0) : body.aconst_null(), callback);
          }

          @Override
          public void accept(CodeBuilder body, CodeElement element) {
            body.with(element);
          }
        });
  }

  /** Passes what a constructor has made, or what a method returns, to one of ours. */
  private static byte[] onReturn(byte[] code, String method, String callback) {
    return edit(code, method, (body, instruction) -> {
      if (instruction instanceof ReturnInstruction) {
        call(method.equals("<init>") ? body.aload(0) : body.dup(), callback);
      }
      body.with(instruction);
    });
  }

  private static byte[] onExit(byte[] drill) {
    return edit(drill, "run", (body, instruction) -> {
      if (instruction instanceof ReturnInstruction) {
        call(body.aconst_null(), "drilled");
      }
      body.with(instruction);
    });
  }

  private static byte[] edit(byte[] code, String method, CodeTransform change) {
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(code),
            ClassTransform.transformingMethodBodies(
                model -> method == null || model.methodName().equalsString(method), change));
  }

  private static void call(CodeBuilder body, String callback) {
    body.invokestatic(SELF, callback, MethodTypeDesc.of(CD_void, CD_Object));
  }

  public static void inKeyTree(Object unused) {
    DOING.get().keyTree = true;
  }

  public static void elsewhere(Object unused) {
    DOING.get().keyTree = false;
  }

  public static void drilling(Object unused) {
    DOING.get().drill = true;
  }

  public static void drilled(Object unused) {
    DOING.remove();
  }

  /** A link's key is written for each copy, since its cipher keeps one of its own. */
  public static void made(Object offHeap) throws Exception {
    write(DOING.get().keyTree ? "secret " : "link ", slotOf(offHeap));
  }

  public static void erased(Object offHeap) throws Exception {
    write("erased ", slotOf(offHeap));
  }

  public static void share(Object bytes) throws IOException {
    write("secret ", bytes);
  }

  /** The last secret before this line is that view's message key. */
  public static void view(Object key) throws Exception {
    if (!DOING.get().drill) {
      String keyId = (String) key.getClass().getMethod("keyId").invoke(key);
      out.write(("view " + keyId + "\n").getBytes(US_ASCII));
    }
  }

  private static Object slotOf(Object offHeap) throws ReflectiveOperationException {
    if (slot == null) {
      Field field = offHeap.getClass().getDeclaredField("slot");
      field.setAccessible(true);
      slot = field;
    }
    return slot.get(offHeap);
  }

  /** The secret is an array, a buffer, or null if it has been erased already. */
  private static synchronized void write(String kind, Object secret) throws IOException {
    if (secret == null || DOING.get().drill) {
      return;
    }
    int length = 0;
    for (; length < kind.length(); length++) {
      LINE[length] = (byte) kind.charAt(length);
    }
    for (int i = 0; i < SECRET_BYTES; i++) {
      byte value = secret instanceof byte[] array ? array[i] : ((ByteBuffer) secret).get(i);
      LINE[length++] = (byte) HexFormat.of().toHighHexDigit(value);
      LINE[length++] = (byte) HexFormat.of().toLowHexDigit(value);
    }
    LINE[length++] = '\n';
    out.write(LINE, 0, length);
  }
}
