package harrow.protocol.stability;

import harrow.protocol.api.Invariant;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import harrow.protocol.link.Channel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This member and its branches together: whom they speak for, and the sums of their tags (A2). */
public final class Subtree {
  /** So many sums are kept after they are stable, for a trace (A8). */
  private static final int KEPT = 128;

  /**
   * And so many once one has come: a busy group's entries during three of the longest round trips.
   */
  private static final int KEPT_WHEN_TRACED = 4096;

  private final int me;
  private final BitSet site;
  private final SumWindow own;
  private final List<Branch> branches = new ArrayList<>();
  private long acknowledgedByMe;
  private long stable;
  private long serial;
  private int changes;
  private int kept = KEPT;
  private @Nullable Signers signers;
  private @Nullable BitSet covered;

  /** The site is this member's, whose places lie side by side (T1). */
  Subtree(int me, BitSet site, SumWindow own) {
    this.site = site;
    this.me = me;
    this.own = own;
  }

  /** It counts for nothing until it has reported. */
  public Branch add(Channel child, int place) {
    Branch branch = new Branch(child, place);
    branches.add(branch);
    return branch;
  }

  /** A3: senders that have moved into the branch may have lost their totals on the way. */
  public void onReport(Branch branch, BitSet places) {
    BitSet arrived = (BitSet) places.clone();
    arrived.andNot(branch.covered);
    branch.owed.or(arrived);
    branch.covered = places;
    branch.counts = !places.isEmpty();
    branch.leavesSite =
        branch.counts && !(site.get(places.nextSetBit(0)) && site.get(places.length() - 1));
    branch.onStable(stable, kept);
    onChanged();
  }

  public void remove(Branch branch) {
    branches.remove(branch);
    onChanged();
  }

  void onAck(Channel child, ReceiptFrame.Ack ack) {
    for (Branch branch : branches) {
      if (branch.link == child && branch.take(ack)) {
        branch.onStable(stable, kept);
        signers = null;
        changes++;
      }
    }
  }

  private void onChanged() {
    changes++;
    signers = null;
    covered = null;
  }

  void acknowledge(long position) {
    acknowledgedByMe = position;
  }

  void onStable(long position) {
    if (position > stable) {
      Invariant.check(
          position <= acknowledgedByMe, "nothing is stable before this member has acknowledged it");
      stable = position;
      own.dropUpTo(position - kept);
      for (int i = 0; i < branches.size(); i++) {
        branches.get(i).onStable(position, kept);
      }
    }
  }

  /** This member and all for whom its children speak. The set is shared, and never changed. */
  public BitSet covered() {
    if (covered == null) {
      covered = coveredBy(_ -> true);
    }
    return covered;
  }

  /** This member and all for whom these children speak. */
  public BitSet coveredBy(Predicate<Channel> counts) {
    BitSet all = new BitSet();
    all.set(me);
    for (Branch branch : branches) {
      if (counts.test(branch.link)) {
        all.or(branch.covered);
      }
    }
    return all;
  }

  Signers signers() {
    if (signers == null) {
      Signers all = Signers.of(me);
      for (Branch branch : branches) {
        all = branch.counts ? all.plus(branch.signers()) : all;
      }
      signers = all;
    }
    return signers;
  }

  /** How many members the latest acknowledgements speak for, which may lag behind the reports. */
  public int signerCount() {
    return signers().places().cardinality();
  }

  public long acknowledgedByMe() {
    return acknowledgedByMe;
  }

  /** O4: how many entries all of them have delivered. */
  public long acknowledged() {
    long least = acknowledgedByMe;
    for (Branch branch : branches) {
      least = branch.counts ? Math.min(least, branch.acknowledged()) : least;
    }
    return least;
  }

  /** The sums after this position, and up to the acknowledged, are known and may be wanted. */
  long start() {
    long most = Math.max(stable, own.start());
    for (Branch branch : branches) {
      most = branch.counts ? Math.max(most, branch.sums().start()) : most;
    }
    return Math.min(most, acknowledged());
  }

  long sumAt(long position) {
    long sum = own.get(position);
    for (Branch branch : branches) {
      sum = branch.counts ? TagSum.plus(sum, branch.sums().get(position)) : sum;
    }
    return sum;
  }

  /** What is still held of the terms of one sum. More are kept for the next trace. */
  List<ReceiptFrame.Part> trace(long position) {
    kept = KEPT_WHEN_TRACED;
    List<ReceiptFrame.Part> parts = new ArrayList<>();
    if (own.holds(position)) {
      parts.add(new ReceiptFrame.Part(me, Signers.of(me), own.get(position)));
    }
    for (Branch branch : branches) {
      if (branch.sums().holds(position) && parts.size() < ReceiptFrame.Parts.MAX_PARTS) {
        parts.add(
            new ReceiptFrame.Part(branch.place, branch.signers(), branch.sums().get(position)));
      }
    }
    return parts;
  }

  /** One count for all edges, so that no late acknowledgement can pass for a later one. */
  long nextSerial() {
    return ++serial;
  }

  /** It rises whenever a branch, or whom it speaks for, has changed. */
  public int changes() {
    return changes;
  }

  /** A branch that covers the member at that place. */
  @Nullable Branch branchOf(int place) {
    for (Branch branch : branches) {
      if (branch.covered.get(place)) {
        return branch;
      }
    }
    return null;
  }

  List<Branch> branches() {
    return branches;
  }

  long weight() {
    long sum = Long.BYTES * (own.end() - stable);
    for (Branch branch : branches) {
      sum += branch.weightAfter(stable);
    }
    return sum;
  }

  /** O9: of the sums that run ahead of a log with that end. */
  public long excessWeight(long logEnd) {
    long sum = 0;
    for (Branch branch : branches) {
      sum += Math.max(0, branch.weightAfter(stable) - Long.BYTES * (logEnd - stable));
    }
    return sum;
  }
}
