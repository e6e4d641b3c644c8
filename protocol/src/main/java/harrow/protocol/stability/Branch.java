package harrow.protocol.stability;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.ReceiptFrame.Room;
import harrow.protocol.frame.Signers;
import harrow.protocol.link.Channel;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * One child's subtree, as its parent sees it: who is there, and the sums that they have sent (A2).
 */
public final class Branch {
  /**
   * More entries than a log can hold. Only a liar sends sums beyond these, and they are dropped.
   */
  private static final int MAX_SUMS = 1 << 18;

  /** What an early acknowledgement takes in memory, counted in sums. */
  private static final int ACK_OVERHEAD = 12;

  final Channel link;
  final int place;

  /** The senders here whose latest totals it has yet to be sent. */
  final BitSet owed = new BitSet();

  BitSet covered = new BitSet();

  /** Whether it covers anybody, and so has a term in every sum. */
  boolean counts;

  /** Whether any of those is in another site than this member. */
  boolean leavesSite;

  // What it has said of its subtree, and been told of the view (A10).
  Room room = Room.NONE;
  int slackChanges;

  private long serial = -1;
  private Signers signers = Signers.NOBODY;
  private SumWindow sums = new SumWindow();

  /** Sums that have overtaken earlier ones, by the position before their first. */
  private final TreeMap<Long, long[]> early = new TreeMap<>();

  private int earlySums;

  Branch(Channel link, int place) {
    this.link = link;
    this.place = place;
  }

  /** Returns whether the signers have changed. */
  boolean take(Ack ack) {
    if (ack.serial() < serial) {
      return false;
    }
    boolean restarted = ack.serial() > serial;
    require(restarted || signers.equals(ack.signers()), "other signers under the same serial");
    if (restarted) {
      serial = ack.serial();
      signers = ack.signers();
      sums = new SumWindow();
      early.clear();
      earlySums = 0;
    }
    if (ack.start() > sums.end()) {
      sums.dropUpTo(ack.start());
    }
    if (ack.after() <= sums.end()) {
      extend(ack.after(), ack.sums());
    } else if (earlySums < MAX_SUMS) {
      earlySums += ack.sums().length + ACK_OVERHEAD;
      early.merge(ack.after(), ack.sums(), (one, other) -> one.length > other.length ? one : other);
    }
    takeEarly();
    return restarted;
  }

  private void takeEarly() {
    while (earlySums > 0 && early.firstKey() <= sums.end()) {
      Map.Entry<Long, long[]> next = early.pollFirstEntry();
      earlySums = early.isEmpty() ? 0 : earlySums - next.getValue().length - ACK_OVERHEAD;
      extend(next.getKey(), next.getValue());
    }
  }

  private void extend(long after, long[] run) {
    for (long i = sums.end() - after; i < run.length && sums.end() - sums.start() < MAX_SUMS; i++) {
      sums.add(run[(int) i]);
    }
  }

  /** Every member has delivered that many, so only the last few of their sums are kept. */
  void onStable(long position, int kept) {
    sums.dropUpTo(position > sums.end() ? position : position - kept);
    takeEarly();
  }

  /** How many entries all of its signers have delivered. */
  public long acknowledged() {
    return sums.end();
  }

  public boolean counts() {
    return counts;
  }

  /** Those whom its latest report speaks for. The set is shared, and never changed. */
  public BitSet covered() {
    return covered;
  }

  public boolean leavesSite() {
    return leavesSite;
  }

  boolean isIn(BitSet places) {
    return place >= 0 && places.get(place);
  }

  Signers signers() {
    return signers;
  }

  SumWindow sums() {
    return sums;
  }

  /** Of the sums that it holds beyond that position. */
  long weightAfter(long position) {
    return Long.BYTES * (Math.max(0, sums.end() - Math.max(sums.start(), position)) + earlySums);
  }
}
