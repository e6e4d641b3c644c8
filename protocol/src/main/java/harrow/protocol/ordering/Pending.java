package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;

/** This member's messages in one view that have gone out and have no outcome yet (O6). */
public final class Pending {
  /** All senders' windows add up to about this, which bounds what waits to be numbered. */
  private static final int GROUP_WINDOW = 4 << 20;

  /** The most that all senders together can earn beyond their windows. */
  private static final int ROOMY_LOG = 1 << 20;

  private static final int MIN_WINDOW = 32 << 10;
  private static final int MAX_WINDOW = 1 << 20;

  private static final long STUCK_US = Promised.HEAL_US;
  private static final int MAX_DOUBLINGS = 2;

  private record Unordered(long token, Priority priority, Entry entry, long sentUs) {}

  private record Ordered(long token, int weight, long position, long seq) {}

  private final Station station;
  private final String group;
  private final String view;
  private final Admission admission;
  private final Log log;
  private final int window;
  private final ArrayDeque<Unordered> unordered = new ArrayDeque<>(2);
  private final ArrayDeque<Ordered> ordered = new ArrayDeque<>(2);
  private int weight;
  private int unorderedWeight;
  private long progressUs;
  private int repeats;

  Pending(View.Context context, String view, Log log, int members) {
    this.log = log;
    station = context.station();
    group = context.group();
    admission = context.admission();
    this.view = view;
    window = Math.clamp(GROUP_WINDOW / members, MIN_WINDOW, MAX_WINDOW);
  }

  /** Whether memory allows one more. Urgent messages have some of their own. */
  boolean hasRoom(Priority priority) {
    // What has been numbered earns as much again, so that a busy sender is not held to its share.
    int earned = log.weight() < ROOMY_LOG ? weight - unorderedWeight : 0;
    int reserve = priority == Priority.URGENT ? MIN_WINDOW : 0;
    return weight < MAX_WINDOW + reserve && unorderedWeight < window + earned + reserve;
  }

  /** Whether admission lets one more out. Only those of no lower priority are in its way. */
  boolean isAdmitted(Priority priority) {
    long sinceUs = NEVER;
    int unnumbered = unorderedWeight;
    for (Unordered message : unordered) {
      if (message.priority.compareTo(priority) <= 0) {
        sinceUs = message.sentUs;
        break;
      }
      unnumbered -= message.entry.weight();
    }
    return admission.admits(priority, sinceUs, unnumbered, weight - unorderedWeight);
  }

  void add(long token, Priority priority, Entry entry) {
    if (unordered.isEmpty()) {
      progressUs = station.nowUs();
    }
    unordered.add(new Unordered(token, priority, entry, station.nowUs()));
    weight += entry.weight();
    unorderedWeight += entry.weight();
  }

  /** How long a send is likely to be held by overload, behind so many others. */
  long expectedWaitUs(Priority priority, int ahead) {
    return admission.expectedWaitUs(
        priority, ahead / Math.max(1, unordered.size() + ordered.size()));
  }

  /** A marker is repeated until it is numbered, and has no outcome. */
  void addMarker(Entry marker) {
    add(0, Priority.URGENT, marker);
  }

  void ordered(long counter, long position, long seq) {
    Unordered first = unordered.peek();
    if (first != null && first.entry.counter() == counter) {
      unordered.remove();
      repeats = 0;
      admission.onNumbered(first.priority, station.nowUs() - first.sentUs);
      unorderedWeight -= first.entry.weight();
      if (first.entry.isMarker()) {
        weight -= first.entry.weight();
      } else {
        ordered.add(new Ordered(first.token, first.entry.weight(), position, seq));
      }
      progressUs = station.nowUs();
    }
  }

  void forEachUnordered(BiConsumer<Priority, Entry> visit) {
    unordered.forEach(message -> visit.accept(message.priority, message.entry));
  }

  /**
   * True once each time that nothing of ours has come back for too long. Only a full queue on the
   * way drops a message unseen, and ours may as well be waiting in one, so it backs off.
   */
  boolean isStuck() {
    if (unordered.isEmpty() || !station.agenda.due(progressUs + (STUCK_US << repeats))) {
      return false;
    }
    progressUs = station.nowUs();
    repeats = Math.min(repeats + 1, MAX_DOUBLINGS);
    return true;
  }

  void confirmUpTo(long position) {
    settleUpTo(position, List.of());
  }

  /** Every member but the missing has acknowledged up to that position. */
  public void settleUpTo(long position, List<String> missing) {
    while (!ordered.isEmpty() && ordered.element().position <= position) {
      Ordered message = ordered.remove();
      weight -= message.weight;
      end(
          message.token,
          missing.isEmpty()
              ? new Result.Stable(view, message.seq)
              : new Result.Partial(view, message.seq, missing));
    }
  }

  /** The view is over here, and what has not come back never will. */
  public void abandonUnordered() {
    while (!unordered.isEmpty()) {
      Unordered lost = unordered.remove();
      if (!lost.entry.isMarker()) {
        end(lost.token, new Result.Unknown(view));
      }
    }
  }

  public boolean isEmpty() {
    return unordered.isEmpty() && ordered.isEmpty();
  }

  private void end(long token, Result result) {
    station.effects.emit(new Event.Outcome(group, token, result));
  }
}
