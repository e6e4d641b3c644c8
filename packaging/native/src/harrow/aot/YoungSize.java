package harrow.aot;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * The collector grows its young generation while it takes over a twentieth of the time, as in a
 * flood. Left to itself it would start at the largest size. See journal/node-runtime.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
final class YoungSize {
  /** Half is young, and half of that is for new objects. */
  @Substitute
  UnsignedWord getInitialHeapSize() {
    return WordFactory.unsigned(32 << 20);
  }
}

/** Nor does it shrink below where it began, since much of a collection's cost is fixed. */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AdaptiveCollectionPolicy")
final class LeastYoungSize {
  @Substitute
  private static UnsignedWord edenDecrement(UnsignedWord eden) {
    return eden.aboveThan(8 << 20) ? eden.unsignedDivide(20) : WordFactory.zero();
  }
}
