package harrow.cli.archive;

import harrow.client.KeptMessage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Places kept messages among all else that a recorder is told. They are written as they come from
 * the node's disk, which is later than their place in the group's order.
 */
final class KeptMoments {
  /** Overflow forgets the oldest, which is then taken for one that the recorder has missed. */
  private static final int MAX_HEARD = 100_000;

  /** When each came live, until it has come from the disk. */
  private final SequencedMap<String, Moment> heard = new LinkedHashMap<>();

  /**
   * What the recorder has missed comes after this, and before the first that it has heard since.
   */
  private Moment floor;

  private long firstHeardMs = Long.MAX_VALUE;
  private long presentSinceMs = Long.MAX_VALUE;

  /** The record's last line was written then. */
  KeptMoments(Moment last) {
    floor = last;
  }

  void onPresent(long nowMs) {
    presentSinceMs = nowMs;
    firstHeardMs = Long.MAX_VALUE;
  }

  void onAbsent(Moment last) {
    floor = last;
    presentSinceMs = firstHeardMs = Long.MAX_VALUE;
  }

  void onLive(KeptMessage message, Moment now) {
    firstHeardMs = Math.min(firstHeardMs, now.ms());
    heard.putIfAbsent(message.id(), now);
    if (heard.size() > MAX_HEARD) {
      heard.pollFirstEntry();
    }
  }

  /** When that message came live, if it did. */
  @Nullable Moment takeLive(KeptMessage message) {
    return heard.remove(message.id());
  }

  /** The node's time of arrival counts only for what came while the recorder was away. */
  Moment ofUnheard(KeptMessage message, Moment now) {
    long receivedMs = message.received().toEpochMilli();
    if (receivedMs >= presentSinceMs && message.late()) {
      return now;
    } else if (receivedMs >= presentSinceMs && firstHeardMs == Long.MAX_VALUE) {
      floor = now;
    } else {
      floor = floor.next(Math.max(floor.ms(), Math.min(receivedMs, firstHeardMs - 1)));
    }
    return floor;
  }
}
