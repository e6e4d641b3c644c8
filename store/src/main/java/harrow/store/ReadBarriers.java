package harrow.store;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has each reader of a group's values wait for what the view held when it began to read (X15). A
 * reader takes a number, and all that wait share one {@link Barrier} at a time.
 */
final class ReadBarriers {
  private final Reach reach;
  private final LongSupplier serials;
  private @Nullable Barrier running;

  /** The highest number that has been given out, that the running barrier is for, and served. */
  private long wanted;

  private long runningFor;
  private long served;

  private boolean awaitsHungDisk;
  private boolean changed;

  ReadBarriers(Reach reach, LongSupplier serials) {
    this.reach = reach;
    this.serials = serials;
  }

  /** Numbers rise over all groups and memberships, so an earlier one's serves none of these. */
  long takeNumber() {
    wanted = serials.getAsLong();
    if (reach.barrier().isWhole()) {
      serve(wanted);
    }
    advance();
    return wanted;
  }

  boolean isServed(long number) {
    wanted = Math.max(wanted, number);
    return number <= served;
  }

  /** Whether all that those who wait still lack lies on other members' disks that hang. */
  boolean awaitsHungDisk() {
    return awaitsHungDisk;
  }

  /** A membership has begun or ended, or the disk may have lost what was fetched. */
  void forget() {
    served = 0;
    running = null;
  }

  void advance() {
    while (served < wanted) {
      if (running == null) {
        running = reach.barrier();
        runningFor = wanted;
      }
      if (!running.isWhole()) {
        break;
      }
      serve(runningFor);
    }
    boolean hangs = running != null && running.hasPassed();
    changed |= hangs != awaitsHungDisk;
    awaitsHungDisk = hangs;
  }

  private void serve(long number) {
    changed |= running != null;
    served = number;
    running = null;
  }

  /** Whether readers should look again. It says so only once. */
  boolean takeChange() {
    boolean any = changed;
    changed = false;
    return any;
  }
}
