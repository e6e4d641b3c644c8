package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages on their way through this member to the sequencer. Senders repeat what is dropped. */
final class Upward {
  /** Overflow is dropped. */
  private static final int MAX_WEIGHT = 2 << 20;

  private final List<Entry> entries = new ArrayList<>();

  /** For each sender among the entries, the counter of its last. */
  private final Map<Integer, Long> lastOf = new HashMap<>();

  private int weight;

  void add(Entry entry) {
    if (entry.counter() <= lastOf.getOrDefault(entry.sender(), 0L)) {
      // Its sender has begun to repeat itself, and two lots might not fit.
      dropFrom(entry.sender());
    }
    if (weight < MAX_WEIGHT) {
      lastOf.put(entry.sender(), entry.counter());
      entries.add(entry);
      weight += entry.weight();
    }
  }

  int weight() {
    return weight;
  }

  private void dropFrom(int sender) {
    lastOf.remove(sender);
    entries.removeIf(entry -> entry.sender() == sender);
    weight = Entry.weightOf(entries);
  }

  /** Sends what the link has room for, and returns whether more could follow. */
  boolean send(long view, @Nullable Link parent) {
    if (entries.isEmpty()) {
      return false;
    }
    int sent = parent == null ? entries.size() : 0;
    for (int room = parent == null ? 0 : parent.room();
        parent != null && room > 0 && sent < entries.size(); ) {
      List<Entry> batch = Log.batchOf(entries.subList(sent, entries.size()));
      new Submit(view, batch).sendTo(parent);
      room -= Entry.weightOf(batch);
      sent += batch.size();
    }
    weight -= Entry.weightOf(entries.subList(0, sent));
    entries.subList(0, sent).clear();
    if (entries.isEmpty()) {
      lastOf.clear();
    }
    return sent > 0 && !entries.isEmpty();
  }
}
