package harrow.aot;

import org.graalvm.nativeimage.c.function.CFunction;
import org.graalvm.nativeimage.c.function.CFunction.Transition;
import org.graalvm.word.Pointer;
import org.graalvm.word.UnsignedWord;

/** The C library's functions of those names. */
final class Memory {
  private Memory() {}

  @CFunction(transition = Transition.NO_TRANSITION)
  static native Pointer memmove(Pointer to, Pointer from, UnsignedWord size);

  @CFunction(transition = Transition.NO_TRANSITION)
  static native Pointer memset(Pointer to, int value, UnsignedWord size);

  @CFunction(transition = Transition.NO_TRANSITION)
  static native int madvise(Pointer start, UnsignedWord size, int advice);
}
