package harrow.bridge;

import harrow.bridge.Retained.Value;
import java.util.List;
import java.util.Optional;

/**
 * This bridge's own values that were replaced before a round had compared them. What replaced one
 * may have waited at its node since long before. That shows when its bridge's next stamp comes, in
 * this round or a later one, and the displaced value is then restored.
 */
final class Displaced {
  private final Clocks clocks;
  private final Retained retained;
  private final Retained values = new Retained();

  Displaced(Clocks clocks, Retained retained) {
    this.clocks = clocks;
    this.retained = retained;
  }

  /** A value that was just delivered has taken the place of another. */
  void onReplaced(Value fresh, Value old, Reconciliation current) {
    if (isOwn(fresh)) {
      values.remove(fresh.publication().topic());
    } else if (isOwn(old) && !old.round().equals(current.round())) {
      values.keep(old);
    } else if (!fresh.lineage().stamp().covers(old.lineage().stamp())) {
      // A third bridge's value has come between, and may be later than either.
      values.remove(fresh.publication().topic());
    }
    values.on(fresh.publication().topic()).ifPresent(own -> restoreIfLater(own, fresh, current));
  }

  /** A digest has shown how its bridge's clock stands. */
  void onReading(String group, Stamp reading, Reconciliation current) {
    for (Value own : values.of(group)) {
      String topic = own.publication().topic();
      Optional<Value> held = retained.on(topic).filter(value -> !isOwn(value));
      if (held.isEmpty()
          || (reading.covers(held.get().lineage().stamp())
              && !restoreIfLater(own, held.get(), current))) {
        values.remove(topic);
      }
    }
  }

  private boolean restoreIfLater(Value own, Value held, Reconciliation current) {
    Stamp stamp = own.lineage().stamp();
    long sinceMs = stamp.count() / 1000;
    if (clocks.latestMs(held.lineage().stamp()) >= sinceMs - Clocks.PRECISION_MS) {
      return false;
    }
    // Copies of the late value say that they replaced this stamp, so it comes back under the next.
    Lineage lineage =
        new Lineage(new Stamp(stamp.author(), stamp.count() + 1), List.of())
            .replacing(own.lineage());
    current.undo(
        held.lineage().stamp(), new Value(own.publication(), lineage, sinceMs, own.round()));
    return true;
  }

  private boolean isOwn(Value value) {
    return value.lineage().stamp().author().equals(clocks.self());
  }
}
