package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** This member's messages in one view that have gone out and have no outcome yet (O6). */
public final class Pending {
  /** All senders' windows add up to about this, which bounds what waits to be numbered. */
  private static final int GROUP_WINDOW = 4 << 20;

  /** The most that all senders together can earn beyond their windows. */
  private static final int ROOMY_LOG = 1 << 20;

  private static final int MIN_WINDOW = 32 << 10;
  private static final int MAX_WINDOW = 1 << 20;

  /** With a message unnumbered for this long, more would only queue on the way. */
  private static final long SLOW_US = 2 * SECOND;

  private static final long STUCK_US = 8 * SECOND;

  private record Unordered(long token, Entry entry, long sentUs) {}

  private record Ordered(long token, int weight, long position, long seq) {}

  private final Station station;
  private final String group;
  private final String view;
  private final Log log;
  private final int window;
  private final BooleanSupplier slow;
  private final Flight flight = new Flight();
  private final ArrayDeque<Unordered> unordered = new ArrayDeque<>(2);
  private final ArrayDeque<Ordered> ordered = new ArrayDeque<>(2);
  private int weight;
  private int unorderedWeight;
  private long progressUs;

  Pending(Station station, String group, String view, Log log, int members, BooleanSupplier slow) {
    this.log = log;
    this.station = station;
    this.group = group;
    this.view = view;
    this.slow = slow;
    window = Math.clamp(GROUP_WINDOW / members, MIN_WINDOW, MAX_WINDOW);
  }

  boolean hasRoom() {
    // What has been numbered earns as much again, so that a busy sender is not held to its share.
    int earned = log.weight() < ROOMY_LOG ? weight - unorderedWeight : 0;
    return weight < MAX_WINDOW
        && unorderedWeight < window + earned
        && (!slow.getAsBoolean() || flight.admits(unordered.size()))
        && (unordered.isEmpty() || station.nowUs() - unordered.element().sentUs < SLOW_US);
  }

  void follow(Pending old) {
    flight.follow(old.flight);
  }

  void add(long token, Entry entry) {
    if (unordered.isEmpty()) {
      progressUs = station.nowUs();
    }
    unordered.add(new Unordered(token, entry, station.nowUs()));
    weight += entry.weight();
    unorderedWeight += entry.weight();
  }

  /** A marker is repeated until it is numbered, and has no outcome. */
  void addMarker(Entry marker) {
    add(0, marker);
  }

  void ordered(long counter, long position, long seq) {
    Unordered first = unordered.peek();
    if (first != null && first.entry.counter() == counter) {
      if (slow.getAsBoolean()) {
        flight.returned(unordered.size(), station.nowUs() - first.sentUs >= SLOW_US);
      }
      unordered.remove();
      unorderedWeight -= first.entry.weight();
      if (first.entry.isMarker()) {
        weight -= first.entry.weight();
      } else {
        ordered.add(new Ordered(first.token, first.entry.weight(), position, seq));
      }
      progressUs = station.nowUs();
    }
  }

  List<Entry> unordered() {
    List<Entry> entries = new ArrayList<>(unordered.size());
    for (Unordered message : unordered) {
      entries.add(message.entry);
    }
    return entries;
  }

  /** True once each time that nothing of ours has come back for too long. */
  boolean isStuck() {
    if (unordered.isEmpty() || !station.agenda.due(progressUs + STUCK_US)) {
      return false;
    }
    progressUs = station.nowUs();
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
