package harrow.aot;

import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.Inject;
import com.oracle.svm.core.annotate.RecomputeFieldValue;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.heap.GCCause;
import com.oracle.svm.core.util.UnsignedUtils;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * The space for new objects is the least that the collector makes, except in a flood. By its own
 * rule it would also grow while many views change, which is just when the most is live. See
 * journal/node-runtime.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AdaptiveCollectionPolicy")
final class YoungSize {
  @Alias private long latestMinorMutatorIntervalNanos;

  @Inject
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  private long floodedNanos;

  /** A flood allocates over 100 MB a second, which is a byte in 10 ns, for a second on end. */
  @Substitute
  void computeEdenSpaceSize(boolean completeCollection, GCCause cause) {
    Sizes sizes = (Sizes) (Object) this;
    UnsignedWord eden = sizes.edenSize;
    long tookNanos = latestMinorMutatorIntervalNanos;
    floodedNanos = tookNanos < 10 * eden.rawValue() ? floodedNanos + tookNanos : 0;
    if (floodedNanos == 0) {
      sizes.edenSize = Sizes.minSpaceSize(Sizes.alignDown(eden.subtract(eden.unsignedDivide(4))));
    } else if (floodedNanos > 1_000_000_000) {
      sizes.edenSize = UnsignedUtils.min(eden.multiply(2), sizes.getMaximumEdenSize());
    }
  }
}

@TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
final class Sizes {
  @Alias UnsignedWord edenSize;

  @Alias
  static native UnsignedWord alignDown(UnsignedWord size);

  @Alias
  static native UnsignedWord minSpaceSize(UnsignedWord size);

  @Alias
  native UnsignedWord getMaximumEdenSize();

  /** Half is young, and half of that is for new objects. */
  @Substitute
  UnsignedWord getInitialHeapSize() {
    return WordFactory.unsigned(16 << 20);
  }
}
