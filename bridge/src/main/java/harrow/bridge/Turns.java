package harrow.bridge;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Lets each topic's retained publications leave their clients' outboxes in the order of their
 * stamps. One that was overtaken would be taken for a resend, and its successor heard twice. One
 * that is read late goes ahead of those that came after it. Each outbox is in that order too, so no
 * two wait for each other.
 */
final class Turns {
  private record Turn(Stamp stamp, Runnable wake) {}

  private static final Comparator<Turn> BY_STAMP =
      Comparator.comparingLong(turn -> turn.stamp().count());

  /** Overflow forgets the topic that has been quiet longest. */
  private static final int MOST_TOPICS = 4096;

  /** By the topic's hash, since a topic can be long, and a clash only moves a date by a second. */
  private final SequencedMap<Integer, Stamp> lastLeft = new LinkedHashMap<>();

  private final Map<String, Queue<Turn>> byTopic = new HashMap<>();
  private final Queue<Runnable> waking = new ArrayDeque<>();

  void await(String topic, Stamp stamp, Runnable wake) {
    byTopic.computeIfAbsent(topic, _ -> new PriorityQueue<>(BY_STAMP)).add(new Turn(stamp, wake));
  }

  /**
   * Returns the stamp that a publication which came then must follow: its client's last, or one
   * that has left and is not clearly the later. Two that came together are then both heard once.
   */
  Stamp before(String topic, long cameMs, Stamp own) {
    return lastLeft.get(topic.hashCode()) instanceof Stamp left
            && left.covers(own)
            && left.madeMs() - cameMs <= Clocks.PRECISION_MS
        ? left
        : own;
  }

  boolean isNext(String topic, Stamp stamp) {
    Queue<Turn> queue = byTopic.get(topic);
    return queue != null && queue.element().stamp().equals(stamp);
  }

  /** One has left: the next, but for a will at the end of a stop. */
  void pass(String topic, Stamp stamp) {
    Stamp last = lastLeft.get(topic.hashCode());
    lastLeft.putLast(topic.hashCode(), last != null && last.covers(stamp) ? last : stamp);
    if (lastLeft.size() > MOST_TOPICS) {
      lastLeft.pollFirstEntry();
    }
    Queue<Turn> rest =
        byTopic.computeIfPresent(
            topic,
            (_, queue) -> {
              if (isNext(topic, stamp)) {
                queue.remove();
              } else {
                queue.removeIf(turn -> turn.stamp().equals(stamp));
              }
              return queue.isEmpty() ? null : queue;
            });
    if (rest == null) {
      return;
    }
    waking.add(rest.element().wake());
    // Only the outermost call wakes, or a long queue would overflow the stack.
    if (waking.size() == 1) {
      while (!waking.isEmpty()) {
        try {
          waking.element().run();
        } finally {
          waking.remove();
        }
      }
    }
  }
}
