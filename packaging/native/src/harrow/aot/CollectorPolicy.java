package harrow.aot;

import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.Inject;
import com.oracle.svm.core.annotate.RecomputeFieldValue;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.genscavenge.GCAccounting;
import com.oracle.svm.core.genscavenge.GCImpl;
import com.oracle.svm.core.heap.GCCause;
import com.oracle.svm.core.util.UnsignedUtils;
import org.graalvm.word.UnsignedWord;
import org.graalvm.word.WordFactory;

/**
 * Spends memory in proportion to how long collections take. The collector's own rules save only
 * processor time, but a whole group waits for a member's pause, and one of over half a second ends
 * its views. So a node that has a core to itself stays small, and a starved one puts a full
 * collection off until its machine is quieter. See journal/collector-pauses.md.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.AdaptiveCollectionPolicy")
final class CollectorPolicy {
  @Alias private long latestMinorMutatorIntervalNanos;
  @Alias private Average avgMinorPause;

  @Inject
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  private long floodedNanos;

  @Inject
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  private long oldLiveBytes;

  @Substitute
  public boolean shouldCollectCompletely(boolean followingIncrementalCollection) {
    if (!followingIncrementalCollection) {
      return false;
    }
    Accounting accounting = (Accounting) (Object) GCImpl.getAccounting();
    long oldBytes = accounting.getOldGenerationAfterChunkBytes().rawValue();
    long allowed = Math.max(oldLiveBytes / 2, Allowance.garbageBytes(avgMinorPause));
    return oldBytes > oldLiveBytes + allowed
        || oldBytes > ((Sizes) (Object) this).getMaximumOldSize().rawValue();
  }

  @Substitute
  private void computeOldGenSpaceSize(UnsignedWord oldLive) {
    oldLiveBytes = oldLive.rawValue();
  }

  /**
   * A message is held for a second or so, and must die young. What lives longer is copied in every
   * pause until it is old, so that age is as low as this allows.
   */
  @Substitute
  private void computeSurvivorSpaceSizeAndThreshold(boolean overflowed, UnsignedWord limit) {
    Sizes sizes = (Sizes) (Object) this;
    sizes.survivorSize = UnsignedUtils.min(WordFactory.unsigned(4 << 20), limit);
    sizes.tenuringThreshold =
        Allowance.isBuilding() ? 1 : latestMinorMutatorIntervalNanos < 1_000_000_000 ? 3 : 2;
  }

  /** A flood allocates over 100 MB a second, which is a byte in 10 ns, for a second on end. */
  @Substitute
  void computeEdenSpaceSize(boolean completeCollection, GCCause cause) {
    Sizes sizes = (Sizes) (Object) this;
    long eden = sizes.edenSize.rawValue();
    long tookNanos = latestMinorMutatorIntervalNanos;
    floodedNanos = tookNanos < 10 * eden ? floodedNanos + tookNanos : 0;
    if (floodedNanos == 0) {
      // While all survivors are promoted, more room would spare no copy, and its pages are dear.
      long allowed = Allowance.isBuilding() ? eden : Allowance.newBytes(avgMinorPause);
      eden = Math.max(eden - eden / 4, allowed);
    } else if (floodedNanos > 1_000_000_000) {
      eden *= 2;
    }
    sizes.edenSize =
        UnsignedUtils.min(Sizes.alignDown(WordFactory.unsigned(eden)), sizes.getMaximumEdenSize());
  }
}

/** By the recent pauses of young collections. A full one takes about twelve times as long. */
final class Allowance {
  /** A node that joins a group of thousands and a score of others allocates for about so many. */
  private static final int COLLECTIONS_OF_A_START = 8;

  private Allowance() {}

  /** Whether what survives is mostly the registers, links and views that a node keeps for good. */
  static boolean isBuilding() {
    Accounting accounting = (Accounting) (Object) GCImpl.getAccounting();
    return accounting.incrementalCollectionCount < COLLECTIONS_OF_A_START;
  }

  static long garbageBytes(Average pause) {
    return Math.min(Math.max(8, 4 * millis(pause)), 96) << 20;
  }

  static long newBytes(Average pause) {
    return Math.min(Math.max(4, millis(pause)), 12) << 20;
  }

  private static long millis(Average pause) {
    return (long) (1000 * pause.getPaddedAverage());
  }
}

@TargetClass(className = "com.oracle.svm.core.genscavenge.AdaptivePaddedAverage")
final class Average {
  @Alias
  native double getPaddedAverage();
}

@TargetClass(GCAccounting.class)
final class Accounting {
  @Alias long incrementalCollectionCount;

  @Alias
  native UnsignedWord getOldGenerationAfterChunkBytes();
}

@TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
final class Sizes {
  @Alias UnsignedWord edenSize;
  @Alias UnsignedWord survivorSize;

  /** Below two, an object is copied once, straight into the old generation. So it is at first. */
  @Alias
  @RecomputeFieldValue(kind = RecomputeFieldValue.Kind.Reset)
  int tenuringThreshold;

  @Alias
  static native UnsignedWord alignDown(UnsignedWord size);

  @Alias
  native UnsignedWord getMaximumEdenSize();

  @Alias
  native UnsignedWord getMaximumOldSize();

  /** Half is young, and half of that is for new objects. */
  @Substitute
  UnsignedWord getInitialHeapSize() {
    return WordFactory.unsigned(16 << 20);
  }
}

/** The policy above bounds the garbage, and alone says when a pause is worth it. */
@TargetClass(className = "harrow.node.store.HeapTrimmer")
final class NoTrimming {
  @Substitute
  void trim() {}
}
