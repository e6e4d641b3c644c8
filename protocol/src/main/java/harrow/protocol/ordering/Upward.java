package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages on their way through this member to the sequencer. Senders repeat what is dropped. */
final class Upward {
  /** Overflow is dropped. */
  private static final int MAX_WEIGHT = 2 << 20;

  /** While the link keeps up, what comes between two polls goes on as it came. */
  private final List<Entry> fresh = new ArrayList<>();

  private final Backlog backlog = new Backlog(MAX_WEIGHT);
  private int freshWeight;

  void add(Entry entry) {
    if (freshWeight >= MAX_WEIGHT) {
      shelveFrom(0);
    }
    if (backlog.isEmpty()) {
      fresh.add(entry);
      freshWeight += entry.weight();
    } else {
      backlog.add(entry);
    }
  }

  int weight() {
    return freshWeight + backlog.weight();
  }

  /** Sends what the link has room for, and returns whether more could follow. */
  boolean send(long view, @Nullable Link parent) {
    if (weight() == 0) {
      return false;
    }
    if (parent == null) {
      shelveFrom(fresh.size());
      backlog.clear();
      return false;
    }
    int room = parent.room();
    int sent = 0;
    for (int left = room; left > 0 && (sent < fresh.size() || !backlog.isEmpty()); ) {
      List<Entry> batch =
          fresh.isEmpty() ? backlog.takeBatch() : Log.batchOf(fresh.subList(sent, fresh.size()));
      new Submit(view, batch).sendTo(parent);
      left -= Entry.weightOf(batch);
      sent += batch.size();
    }
    shelveFrom(sent);
    return room > 0 && !backlog.isEmpty();
  }

  /** Those before that index are done with, and the rest must wait. */
  private void shelveFrom(int index) {
    for (int i = index; i < fresh.size(); i++) {
      backlog.add(fresh.get(i));
    }
    fresh.clear();
    freshWeight = 0;
  }
}
