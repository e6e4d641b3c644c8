package harrow.node.socket;

import harrow.node.clients.Notice;
import harrow.node.clients.Pace;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a node's clients draw on. What is queued is never taken back, and a client
 * may never read it, so each may have only half of what the others have left, or a small minimum.
 */
final class Budget {
  static final long SHARED_BYTES = 2 * Pace.LIMIT_BYTES;
  static final long MIN_ALLOWANCE_BYTES = 32 << 10;

  /** Requests may borrow a little more, so that stalled readers do not stop large sends. */
  static final long CEILING_BYTES = SHARED_BYTES + (8 << 20);

  /** A notice that is queued for one client or many, and is paid for once. */
  static final class Parcel {
    /** A place in a queue, which may be half empty. */
    private static final int PLACE_BYTES = 8;

    final Notice notice;
    final long madeMs;

    /** Counts them in the order in which they were queued. */
    final long number;

    private final long weight;
    private int holders;

    private Parcel(Notice notice, long number, long madeMs) {
      this.madeMs = madeMs;
      this.number = number;
      this.notice = notice;
      weight = notice.weight();
    }

    /** What it would cost if one client alone held it. */
    long bytes() {
      return weight + PLACE_BYTES;
    }
  }

  private long usedBytes;
  private long nowMs;

  /** A group's clients are told one after another, so only the latest can be shared. */
  private @Nullable Parcel latest;

  @SuppressWarnings("ReferenceEquality")
  void beginCycle(long nowUs) {
    nowMs = nowUs / 1000;
  }

  Parcel hold(Notice notice) {
    if (latest == null || latest.notice != notice) {
      latest = new Parcel(notice, latest == null ? 0 : latest.number + 1, nowMs);
    }
    usedBytes += latest.holders++ == 0 ? latest.bytes() : Parcel.PLACE_BYTES;
    return latest;
  }

  void release(Parcel parcel) {
    usedBytes -= --parcel.holders == 0 ? parcel.bytes() : Parcel.PLACE_BYTES;
  }

  /** How much may be queued for a client that holds this much already. */
  long allowance(long ownBytes) {
    return Math.max(MIN_ALLOWANCE_BYTES, (SHARED_BYTES - (usedBytes - ownBytes)) >> 1);
  }

  /**
   * One large answer may exceed its client's allowance, but leaves half of what requests borrow.
   */
  boolean canHold(long bytes) {
    return bytes <= MIN_ALLOWANCE_BYTES || usedBytes + bytes <= (SHARED_BYTES + CEILING_BYTES) / 2;
  }

  /** Returns whether there was that much to lend. */
  boolean borrow(int bytes) {
    boolean granted = usedBytes + bytes <= CEILING_BYTES;
    usedBytes += granted ? bytes : 0;
    return granted;
  }

  void repay(int bytes) {
    usedBytes -= bytes;
  }

  long usedBytes() {
    return usedBytes;
  }
}
