package harrow.aot;

import com.oracle.svm.core.annotate.Inject;
import com.oracle.svm.core.annotate.RecomputeFieldValue;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * The young generation starts small, and grows only in a flood. Left to itself the collector would
 * start at the largest size. See journal/node-runtime.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
final class YoungSize {
  /** Half is young, and half of that is for new objects. The collector makes no smaller space. */
  @Substitute
  UnsignedWord getInitialHeapSize() {
    return WordFactory.unsigned(16 << 20);
  }
}

/**
 * The collector asks for more while it takes over a twentieth of the time. So it does for a moment
 * when many views change, which is just when the most is live. Only a flood keeps it asking.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AdaptiveCollectionPolicy")
final class YoungGrowth {
  @Inject
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  private long askedNs;

  @Inject
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  private int asks;

  @Substitute
  private UnsignedWord edenIncrementWithSupplementAlignedUp(UnsignedWord eden) {
    long nowNs = System.nanoTime();
    asks = nowNs - askedNs > Flood.GAP_NS ? 0 : Math.min(asks + 1, Flood.COLLECTIONS);
    askedNs = nowNs;
    return asks < Flood.COLLECTIONS ? WordFactory.zero() : eden.unsignedDivide(4);
  }
}

/** A flood is so many collections in a row, none of them longer than the gap after the last. */
final class Flood {
  static final int COLLECTIONS = 64;
  static final long GAP_NS = 500_000_000;

  private Flood() {}
}
