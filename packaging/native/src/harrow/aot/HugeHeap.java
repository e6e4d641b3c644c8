package harrow.aot;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.c.CGlobalData;
import com.oracle.svm.core.c.CGlobalDataFactory;
import com.oracle.svm.core.os.ImageHeapProvider;
import com.oracle.svm.core.os.VirtualMemoryProvider;
import com.oracle.svm.core.posix.PosixVirtualMemoryProvider;
import com.oracle.svm.core.snippets.KnownIntrinsics;
import com.oracle.svm.core.util.UnsignedUtils;
import org.graalvm.nativeimage.c.type.WordPointer;
import org.graalvm.word.Pointer;
import org.graalvm.word.PointerBase;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * Keeps the start of a node's heap mapped, and in huge pages where Linux allows. The runtime maps
 * and unmaps each 512 KiB by itself, so it would never get any. A node that has just woken misses
 * the TLB at most objects, which is dear in a virtual machine. See journal/node-runtime.md.
 */
final class HugeHeap extends PosixVirtualMemoryProvider {
  /** What every node with traffic uses. Memory beyond it still goes back to the system when it is free. */
  private static final int KEPT_BYTES = 12 << 20;

  private static final int MADV_HUGEPAGE = 14;

  /** Fields cannot be read before the heap is mapped, and this class maps it. */
  private static final CGlobalData<WordPointer> BEGIN = CGlobalDataFactory.createWord();

  /** Call it before there is another thread that allocates. */
  static void keep() {
    UnsignedWord image = ImageHeapProvider.get().getImageHeapAddressSpaceSize();
    Pointer begin =
        (Pointer) UnsignedUtils.roundUp(KnownIntrinsics.heapBase().add(image), getPageSize());
    UnsignedWord size = WordFactory.unsigned(KEPT_BYTES);
    if (VirtualMemoryProvider.get().protect(begin, size, Access.READ | Access.WRITE) == 0) {
      BEGIN.get().write(begin);
      Memory.madvise(begin, size, MADV_HUGEPAGE);
    }
  }

  @Override
  @Uninterruptible(reason = "Called from uninterruptible code.", mayBeInlined = true)
  public Pointer commit(PointerBase start, UnsignedWord size, int access) {
    UnsignedWord kept = keptOf(start, size);
    if (kept.equal(0)) {
      return super.commit(start, size, access);
    }
    Memory.memset((Pointer) start, 0, kept);
    if (kept.notEqual(size)
        && super.commit(((Pointer) start).add(kept), size.subtract(kept), access).isNull()) {
      return WordFactory.nullPointer();
    }
    return (Pointer) start;
  }

  @Override
  @Uninterruptible(reason = "Called from uninterruptible code.", mayBeInlined = true)
  public int uncommit(PointerBase start, UnsignedWord size) {
    UnsignedWord kept = keptOf(start, size);
    return kept.equal(size) ? 0 : super.uncommit(((Pointer) start).add(kept), size.subtract(kept));
  }

  /** How much at the front of that range is kept. None reaches in from below, where the image is. */
  @Uninterruptible(reason = "Called from uninterruptible code.", mayBeInlined = true)
  private static UnsignedWord keptOf(PointerBase start, UnsignedWord size) {
    Pointer begin = BEGIN.get().read();
    UnsignedWord offset = ((Pointer) start).subtract(begin);
    if (begin.isNull() || offset.aboveOrEqual(KEPT_BYTES)) {
      return WordFactory.zero();
    }
    return UnsignedUtils.min(size, WordFactory.unsigned(KEPT_BYTES).subtract(offset));
  }
}
