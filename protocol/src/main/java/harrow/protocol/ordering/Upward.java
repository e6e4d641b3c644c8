package harrow.protocol.ordering;

import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.link.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages on their way through this member to the sequencer. Senders repeat what is dropped. */
final class Upward {
  private final Map<Priority, ArrayDeque<Entry>> queues = new EnumMap<>(Priority.class);
  private int weight;

  /** Overflow is dropped. The senders' windows keep honest traffic below it. */
  void add(Priority priority, Entry entry) {
    if (weight < Sequencer.MAX_WAITING_WEIGHT) {
      queues.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(entry);
      weight += entry.weight();
    }
  }

  int weight() {
    return weight;
  }

  /** Sends what the link has room for, the highest priority first. Returns whether more waits. */
  boolean send(long view, @Nullable Link parent) {
    if (weight == 0 || parent == null) {
      clear();
      return false;
    }
    queues.forEach((priority, queue) -> {
      while (!queue.isEmpty()
          && (priority == Priority.URGENT ? !parent.isFlooded() : parent.room() > 0)) {
        new Submit(view, priority, takeBatch(queue)).sendTo(parent);
      }
    });
    return weight > 0;
  }

  private List<Entry> takeBatch(ArrayDeque<Entry> queue) {
    List<Entry> batch = new ArrayList<>();
    for (int until = weight - Log.BATCH_WEIGHT; weight > until && !queue.isEmpty(); ) {
      weight -= queue.element().weight();
      batch.add(queue.remove());
    }
    return batch;
  }

  /** The route has changed, so every sender below will repeat what it still needs numbered. */
  void clear() {
    if (weight > 0) {
      queues.clear();
      weight = 0;
    }
  }
}
