package harrow.protocol.ordering;

import static java.util.Objects.requireNonNull;

import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.link.Background;
import harrow.protocol.link.Link;
import harrow.protocol.station.Agenda;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages on their way through this member to the sequencer. Senders repeat what is dropped. */
final class Upward {
  private final Map<Priority, Backlog> queues = new EnumMap<>(Priority.class);
  private final PriorityTurns priorities;
  private int weight;

  Upward(Agenda agenda) {
    priorities =
        new PriorityTurns(
            agenda, priority -> queues.get(priority) instanceof Backlog queue ? queue.weight() : 0);
  }

  /** Returns false if it overflows, which a burst by many senders can cause. */
  boolean add(Entry entry) {
    Backlog queue = queues.computeIfAbsent(entry.priority(), _ -> new Backlog());
    int others = weight - queue.weight();
    boolean fits =
        queue.add(entry, Math.max(Sequencer.MAX_WAITING_WEIGHT - others, Sequencer.reserve(entry)));
    weight = others + queue.weight();
    return fits;
  }

  int weight() {
    return weight;
  }

  /** Sends what the link has room for, by priority. Returns whether more waits. */
  boolean send(long view, @Nullable Link parent, boolean hurried) {
    if (weight == 0 || parent == null) {
      clear();
      return false;
    }
    while (priorities.highest() instanceof Priority highest) {
      Priority owed = priorities.owed();
      Priority terms = highest == Priority.BULK && owed != null ? Priority.NORMAL : highest;
      if (hasRoom(parent, terms, hurried)) {
        priorities.onRoom();
      } else if (!(priorities.isKeptOut() && parent.hasRoomFor(Background.SENDS))) {
        if (highest != Priority.BULK) {
          parent.claimRoom();
        }
        break;
      }
      Priority served = owed == null ? highest : owed;
      List<Entry> batch = requireNonNull(queues.get(served)).takeBatch();
      int taken = Entry.weightOf(batch);
      weight -= taken;
      priorities.onServed(served, taken, owed != null);
      new Submit(view, batch).sendTo(parent);
      parent.onSent(Background.SENDS, taken);
      if (hurried) {
        parent.hurry();
      }
    }
    return weight > 0;
  }

  /** Sends the part of a log that the parent lacks and the link has room for. Returns its end. */
  static long offer(long view, Log log, Link parent, long heldByParent) {
    long after = Math.max(heldByParent, log.start());
    while (after < log.end() && log.get(after + 1).isImplied()) {
      after++;
    }
    for (int room = parent.room(true); room > 0 && after < log.end(); ) {
      List<Entry> batch = log.batch(after, log.end());
      new StreamFrame.Ordered(view, after + 1, -1, batch).sendTo(parent);
      parent.hurry();
      after += batch.size();
      room -= Entry.weightOf(batch);
    }
    return after;
  }

  private static boolean hasRoom(Link link, Priority priority, boolean hurried) {
    return switch (priority) {
      case URGENT -> link.hasRoomForUrgent(hurried);
      case NORMAL -> link.room(hurried) > 0;
      case BULK -> link.room(hurried) > 0 && !link.isClaimed();
    };
  }

  /** With no parent in this view there is no way up. Senders repeat these once there is one. */
  private void clear() {
    if (weight > 0) {
      queues.clear();
      weight = 0;
      priorities.onRoom();
    }
  }
}
