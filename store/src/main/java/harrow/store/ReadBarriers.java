package harrow.store;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has each reader of a group's values wait for what the view held when it began to read (X15). A
 * reader takes a number, and all that wait share one {@link Barrier} at a time. That may be set
 * long after a reader began, so each reader says whose disks it awaits.
 */
final class ReadBarriers {
  /** How far a reader's wait has come. */
  enum Progress {
    FETCHING,
    /** All that it still lacks lies on other members' disks that hang. */
    AWAITS_HUNG_DISK,
    SERVED
  }

  private final Reach reach;
  private final LongSupplier serials;
  private @Nullable Barrier running;

  /** The last that has passed, for as long as it lacks some members. */
  private @Nullable Barrier partial;

  private List<String> passedOver = List.of();

  /** The highest number that has been given out, and that the running barrier is for. */
  private long wanted;

  private long runningFor;

  /** The highest for which a barrier has passed, and for which one has passed over nobody. */
  private long passed;

  private long served;

  private boolean changed;

  ReadBarriers(Reach reach, LongSupplier serials) {
    this.reach = reach;
    this.serials = serials;
  }

  /** Numbers rise over all groups and memberships, so an earlier one's serves none of these. */
  long takeNumber() {
    wanted = serials.getAsLong();
    Barrier fresh = reach.barrier();
    if (fresh.hasPassed()) {
      onPassed(fresh, wanted);
    }
    advance();
    return wanted;
  }

  Progress progressOf(long number, Predicate<String> isAwaited) {
    wanted = Math.max(wanted, number);
    if (number > passed) {
      return Progress.FETCHING;
    }
    return number > served && passedOver.stream().anyMatch(isAwaited)
        ? Progress.AWAITS_HUNG_DISK
        : Progress.SERVED;
  }

  /** A membership has begun or ended, or the disk may have lost what was fetched. */
  void forget() {
    passed = 0;
    served = 0;
    running = null;
    partial = null;
    passedOver = List.of();
  }

  void advance() {
    while (passed < wanted) {
      if (running == null) {
        running = reach.barrier();
        runningFor = wanted;
      }
      if (!running.hasPassed()) {
        break;
      }
      onPassed(running, runningFor);
    }
    if (partial != null && !partial.hasPassed()) {
      // The disk may have lost what it was given, and so the wait begins again.
      passed = served;
      changed = true;
      partial = null;
      advance();
    } else if (partial != null) {
      List<String> lacking = partial.passedOver().toList();
      changed |= !lacking.equals(passedOver);
      passedOver = lacking;
      served = lacking.isEmpty() ? passed : served;
      partial = lacking.isEmpty() ? null : partial;
    }
  }

  private void onPassed(Barrier barrier, long number) {
    changed |= running != null;
    passed = number;
    partial = barrier;
    running = null;
  }

  /** Whether readers should look again. It says so only once. */
  boolean takeChange() {
    boolean any = changed;
    changed = false;
    return any;
  }
}
