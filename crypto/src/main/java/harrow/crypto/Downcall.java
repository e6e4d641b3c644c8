package harrow.crypto;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The one way in which a node calls C: short functions that never block, and return an int.
 *
 * <p>All share one signature of nine words, because linking each further one is slow
 * (journal/native-crypto.md). On 64-bit Linux pointers and sizes are words, and a function ignores
 * the arguments that it does not declare.
 */
public final class Downcall {
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.critical(false));

  private Downcall() {}

  public static int invoke(MemorySegment function, long a, long b, long c, long d, long e) {
    return invoke(function, a, b, c, d, e, 0, 0, 0, 0);
  }

  public static int invoke(MemorySegment function, long a, long b, long c, long d, long e, long f) {
    return invoke(function, a, b, c, d, e, f, 0, 0, 0);
  }

  static int invoke(
      MemorySegment function,
      long a,
      long b,
      long c,
      long d,
      long e,
      long f,
      long g,
      long h,
      long i) {
    try {
      return (int) CALL.invokeExact(function, a, b, c, d, e, f, g, h, i);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
