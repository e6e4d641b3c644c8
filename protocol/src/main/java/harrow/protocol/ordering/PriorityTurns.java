package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Priority;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which priority of one queue is served next (O14). The higher goes first. But a message that is
 * sealed can no longer be refused, so a priority that has been passed over for long gets an eighth
 * of what the queue passes on, by deficit round robin.
 */
final class PriorityTurns {
  /** A burst that is over within the time of a full queue keeps its strict order. */
  private static final long PATIENCE_US = Promised.DEEPEST_QUEUE_US;

  /** So much of higher priorities goes for each byte of one that is passed over. */
  private static final int PRICE = 7;

  private static final Priority[] PRIORITIES = Priority.values();

  private final Agenda agenda;
  private final ToIntFunction<Priority> ready;

  /** What has passed each priority beyond the price of its own turns, and since when. */
  private final long[] passedBy = new long[PRIORITIES.length];

  private final long[] sinceUs = new long[PRIORITIES.length];

  private long keptOutUs = NEVER;

  /**
   * @param ready the weight of a priority that waits, or 0 if none of it could go now
   */
  PriorityTurns(Agenda agenda, ToIntFunction<Priority> ready) {
    this.agenda = agenda;
    this.ready = ready;
    Arrays.fill(sinceUs, NEVER);
  }

  /** The highest priority that waits. */
  @Nullable Priority highest() {
    for (Priority priority : PRIORITIES) {
      if (ready.applyAsInt(priority) > 0) {
        return priority;
      }
    }
    return null;
  }

  /** The priority that is owed a turn, which it takes on the terms of those that it passes. */
  @Nullable Priority owed() {
    for (Priority priority : PRIORITIES) {
      if (isOverdue(priority)
          && ready.applyAsInt(priority) > 0
          && passedBy[priority.ordinal()]
              >= (long) PRICE * Math.min(ready.applyAsInt(priority), Log.BATCH_WEIGHT)) {
        return priority;
      }
    }
    return null;
  }

  private boolean isOverdue(Priority priority) {
    return sinceUs[priority.ordinal()] <= agenda.nowUs() - PATIENCE_US;
  }

  /** What waits has found no room. Returns whether it has found none for long. */
  boolean isKeptOut() {
    keptOutUs = Math.min(keptOutUs, agenda.nowUs());
    return agenda.due(keptOutUs + PATIENCE_US);
  }

  /** The queue has been given room like any other, or needs none. */
  void onRoom() {
    keptOutUs = NEVER;
  }

  /** So much of that priority has left the queue, because it was {@link #owed} or in its rank. */
  void onServed(Priority priority, int weight, boolean wasOwed) {
    int own = priority.ordinal();
    passedBy[own] -= (long) PRICE * weight;
    if (ready.applyAsInt(priority) == 0 || (!wasOwed && passedBy[own] <= 0)) {
      forget(own);
    }
    if (highest() == null) {
      onRoom();
    }
    for (int lower = own + 1; lower < PRIORITIES.length; lower++) {
      if (ready.applyAsInt(PRIORITIES[lower]) > 0) {
        passedBy[lower] += weight;
        sinceUs[lower] = Math.min(sinceUs[lower], agenda.nowUs());
      } else {
        forget(lower);
      }
    }
  }

  private void forget(int priority) {
    passedBy[priority] = 0;
    sinceUs[priority] = NEVER;
  }
}
