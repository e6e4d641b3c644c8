package harrow.aot;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.word.Pointer;
import org.graalvm.word.UnsignedWord;

/**
 * Leaves the copying of arrays and buffers to the C library. The runtime's own loops move a word at
 * a time, and their ends a byte at a time. References are not copied here. See
 * journal/delivery-cost.md.
 */
@TargetClass(className = "com.oracle.svm.core.UnmanagedMemoryUtil")
final class NativeCopies {
  @Substitute
  @Uninterruptible(reason = "Called from uninterruptible code.", mayBeInlined = true)
  public static void copy(Pointer from, Pointer to, UnsignedWord size) {
    Memory.memmove(to, from, size);
  }

  @Substitute
  @Uninterruptible(reason = "Called from uninterruptible code.", mayBeInlined = true)
  public static void copyForward(Pointer from, Pointer to, UnsignedWord size) {
    Memory.memmove(to, from, size);
  }
}
