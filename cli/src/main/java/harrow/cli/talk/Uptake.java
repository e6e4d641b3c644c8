package harrow.cli.talk;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Counts a kept message as had once it has been read, since a pipe's contents end with its reader.
 */
final class Uptake {
  private static final long LOOK_NS = 10_000_000;

  private record Unread(long endBytes, Runnable whenRead) {}

  private final OutputPipe pipe = new OutputPipe();
  private final LongSupplier writtenBytes;

  /** The pipe bounds it. */
  private final Queue<Unread> unread = new ArrayDeque<>();

  /**
   * For so long in all, the reader gets one message at a time, so that {@code head} takes no more.
   */
  private long turnsNs = Duration.ofSeconds(1).toNanos();

  private volatile boolean ending;

  Uptake(LongSupplier writtenBytes) {
    this.writtenBytes = writtenBytes;
  }

  /** Runs the task, on any thread, once all that has been written so far has been read. */
  void then(Runnable task) {
    if (addFirst(task) && !awaitTurn()) {
      Thread.startVirtualThread(() -> {
        while (!settle() && pipe.hasReader()) {
          LockSupport.parkNanos(LOOK_NS);
        }
      });
    }
  }

  /** Returns whether no other is waiting. */
  private synchronized boolean addFirst(Runnable task) {
    unread.add(new Unread(writtenBytes.getAsLong(), task));
    return unread.size() == 1;
  }

  /** Whether a message that was written now might be read when nobody is left to note that. */
  boolean isEnding() {
    return ending;
  }

  /** A reader that outlasts the patience has the rest as it would a file, and may await our end. */
  void finish(Duration patience) {
    ending = true;
    if (!await(patience.toNanos())) {
      leaveTheRest();
    }
  }

  /** Like {@link #finish}, but it waits again for as long as the reader gets on. */
  void finishAfterReader(Duration patience) {
    ending = true;
    long unreadBytes;
    do {
      unreadBytes = pipe.unreadBytes();
    } while (!await(patience.toNanos()) && pipe.unreadBytes() < unreadBytes);
    leaveTheRest();
  }

  private void leaveTheRest() {
    if (!settle() && pipe.hasReader()) {
      settleUpTo(Long.MAX_VALUE);
    }
  }

  boolean hasReadAny() {
    return pipe.unreadBytes() < writtenBytes.getAsLong();
  }

  private boolean awaitTurn() {
    long beganNs = System.nanoTime();
    boolean wasRead = await(turnsNs);
    turnsNs -= System.nanoTime() - beganNs;
    return wasRead;
  }

  /** Returns whether all was read in that time. */
  private boolean await(long patienceNs) {
    long beganNs = System.nanoTime();
    while (!settle()) {
      long waitedNs = System.nanoTime() - beganNs;
      if (waitedNs >= patienceNs || !pipe.hasReader()) {
        return settle();
      }
      LockSupport.parkNanos(Math.min(waitedNs, LOOK_NS));
    }
    return true;
  }

  private boolean settle() {
    // In this order, a write in between can only make it seem that less was read.
    long written = writtenBytes.getAsLong();
    return settleUpTo(written - pipe.unreadBytes());
  }

  private synchronized boolean settleUpTo(long readBytes) {
    while (!unread.isEmpty() && unread.element().endBytes <= readBytes) {
      unread.remove().whenRead.run();
    }
    return unread.isEmpty();
  }
}
