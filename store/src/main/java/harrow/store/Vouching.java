package harrow.store;

import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A member's word to the devices outside its view, which cannot ask an author (H10). It numbers the
 * states of its kept messages, and vouches for one once no earlier message than those is awaited.
 */
final class Vouching {
  /**
   * The wait to vouch for one state.
   *
   * @param waiting the time of each author's last message that had yet to be let through
   */
  private record Pending(long state, Map<String, Long> waiting, Search search) {}

  private final Kept kept;
  private final LongSupplier serials;

  /** It is 0 from a change until the next state is numbered. */
  private long state;

  private long vouched;
  private @Nullable Pending pending;

  Vouching(Kept kept, LongSupplier serials) {
    this.kept = kept;
    this.serials = serials;
  }

  void onChanged() {
    state = 0;
  }

  long state() {
    state = state == 0 ? serials.getAsLong() : state;
    return state;
  }

  /** The latest state that it vouches for, or 0. */
  long vouched() {
    return vouched;
  }

  boolean isBehind() {
    return vouched != state();
  }

  boolean isWaiting() {
    return pending != null;
  }

  /** Whether it could vouch for the present state at once. */
  boolean isSettled() {
    return isOver(newWait());
  }

  /** Begins to wait for the present state, unless it waits for an earlier one. */
  void begin() {
    pending = pending == null && isBehind() ? newWait() : pending;
  }

  /** Returns whether a wait has just ended. */
  boolean advance() {
    if (pending == null || !isOver(pending)) {
      return false;
    }
    vouched = pending.state;
    pending = null;
    return true;
  }

  private Pending newWait() {
    return new Pending(state(), kept.posts().order.lastWaiting(), kept.reach.search());
  }

  private boolean isOver(Pending wait) {
    return !kept.posts().order.awaitsAnyUpTo(wait.waiting)
        && wait.search.isOver()
        && !kept.reach.hasRefusedAny();
  }
}
