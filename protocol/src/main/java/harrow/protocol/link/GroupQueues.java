package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Invariant;
import harrow.protocol.session.Debt;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a group's long control frames wait, so that other groups can pass them (L17). All that the
 * group says after one waits behind it, so the group itself sees the order of L1.
 */
final class GroupQueues {
  /** A second of the thinnest uplink. A longer frame always waits here, and leaves in fragments. */
  static final int LONG_BYTES = Promised.LEAST_UPLINK_RATE;

  /** Shorter frames are not counted. A backlog of tails comes in longer ones. */
  static final int SHORT_BYTES = 1 << 10;

  /** What a group may put ahead of all messages at once, and then in each second. */
  private static final int BURST_BYTES = 64 << 10;

  private static final int BYTES_PER_SECOND = Promised.LEAST_UPLINK_RATE / 4;

  /** The key is a note's (L5). */
  record Waiting(byte[] frame, Urgency urgency, @Nullable Long key) {}

  private static final class Backlog {
    final ArrayDeque<Waiting> queue = new ArrayDeque<>(0);
    long bytes;
    final Debt debt = new Debt();

    /** Of its first frame: how much has left, and how much of other long ones has passed it. */
    int sentBytes;

    int passedBytes;

    int length() {
      return queue.element().frame.length;
    }
  }

  private final Map<String, Backlog> backlogs = new HashMap<>();
  private final ArrayDeque<Backlog> turns = new ArrayDeque<>(0);

  /** Those whose first frames have partly left. Only the latest, which is first, can go on. */
  private final ArrayDeque<Backlog> fragmenting = new ArrayDeque<>(0);

  private boolean peerNests;
  private long bytes;
  private long leftBytes;

  /** Counts a control frame of that length, and returns whether it is too much to go at once. */
  boolean exceedsShare(long nowUs, String group, int length) {
    backlogs
        .values()
        .removeIf(backlog -> backlog.queue.isEmpty() && backlog.debt.paidUpUs() < nowUs);
    Backlog backlog = backlogs.computeIfAbsent(group, _ -> new Backlog());
    return length > LONG_BYTES
        || !backlog.debt.take(
            nowUs, length * SECOND / BYTES_PER_SECOND, BURST_BYTES * SECOND / BYTES_PER_SECOND);
  }

  void add(String group, Waiting waiting) {
    Backlog backlog = backlogs.computeIfAbsent(group, _ -> new Backlog());
    if (backlog.queue.isEmpty()) {
      turns.add(backlog);
    }
    backlog.queue.add(waiting);
    count(backlog, weightOf(waiting));
  }

  /** The next frame or fragment, from each group in turn. There must be one. */
  Waiting next() {
    Backlog backlog = turns.remove();
    while (isBehindAnother(backlog) && !mayPass(backlog.length())) {
      turns.add(backlog);
      backlog = turns.remove();
    }
    Waiting first = backlog.queue.element();
    Waiting next = isLong(first) ? new Waiting(fragment(backlog), first.urgency, null) : first;
    if (backlog != fragmenting.peek()) {
      count(backlog, -weightOf(backlog.queue.remove()));
    }
    if (!backlog.queue.isEmpty()) {
      turns.add(backlog);
    }
    leftBytes += next.frame.length;
    return next;
  }

  /** Whether two groups have long frames here. */
  boolean isContended() {
    return turns.stream().filter(each -> isLong(each.queue.element())).limit(2).count() > 1;
  }

  void onPeerNests() {
    peerNests = true;
  }

  private boolean isBehindAnother(Backlog backlog) {
    return !fragmenting.isEmpty()
        && backlog != fragmenting.peek()
        && isLong(backlog.queue.element());
  }

  /**
   * Shortest remaining first, so the peer never holds more than the longest frame. A frame is
   * passed by its own length at most, so a run of shorter ones cannot starve it.
   */
  private boolean mayPass(int length) {
    return peerNests
        && fragmenting.size() <= Fragments.MAX_NESTED
        && fragmenting.stream()
            .allMatch(each -> Math.max(each.sentBytes, each.passedBytes) + length < each.length());
  }

  private byte[] fragment(Backlog backlog) {
    if (backlog != fragmenting.peek()) {
      fragmenting.forEach(each -> each.passedBytes += backlog.length());
      fragmenting.push(backlog);
      backlog.sentBytes = backlog.passedBytes = 0;
      if (fragmenting.size() > 1) {
        return Fragments.NEST;
      }
    }
    int from = backlog.sentBytes;
    backlog.sentBytes = Math.min(from + Fragments.BYTES, backlog.length());
    if (backlog.sentBytes == backlog.length()) {
      fragmenting.pop();
    }
    return Fragments.cut(backlog.queue.element().frame, from, backlog.sentBytes);
  }

  private static boolean isLong(Waiting waiting) {
    return !waiting.urgency.takesMessageLane() && waiting.frame.length > LONG_BYTES;
  }

  private static int weightOf(Waiting waiting) {
    return waiting.frame.length + Outbound.QUEUED_OVERHEAD_BYTES;
  }

  private void count(Backlog backlog, int change) {
    leftBytes = bytes == 0 ? 0 : leftBytes;
    backlog.bytes += change;
    bytes += change;
    Invariant.check(
        backlog.queue.isEmpty() == (backlog.bytes == 0),
        "a group is held back only by frames of its own");
  }

  /**
   * Whether more may leave while so much is in flight. Others wait for all of that, so it starts
   * slowly, and doubles in each round trip.
   */
  boolean isReady(int inFlightBytes) {
    return bytes > 0 && 2L * inFlightBytes < 4 * LONG_BYTES + leftBytes;
  }

  long bytes() {
    return bytes;
  }

  long bytesOf(@Nullable String group) {
    return bytes > 0 && backlogs.get(group) instanceof Backlog backlog ? backlog.bytes : 0;
  }
}
