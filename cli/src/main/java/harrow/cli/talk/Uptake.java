package harrow.cli.talk;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Counts a kept message as had once it has been read, since a pipe's contents end with its reader.
 */
final class Uptake {
  /** A reader that is this quick is given one message at a time, so that it buffers no more. */
  private static final Duration TURN = Duration.ofSeconds(1);

  private static final long LOOK_NS = 10_000_000;

  private record Unread(long endBytes, Runnable whenRead) {}

  private final OutputPipe pipe = new OutputPipe();
  private final LongSupplier writtenBytes;

  /** The pipe bounds it. */
  private final Queue<Unread> unread = new ArrayDeque<>();

  private volatile boolean ending;

  Uptake(LongSupplier writtenBytes) {
    this.writtenBytes = writtenBytes;
  }

  /** Runs the task, on any thread, once all that has been written so far has been read. */
  void then(Runnable task) {
    if (addFirst(task) && !await(TURN, () -> true)) {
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

  /**
   * Waits while the reader goes on. One that is there and has never read is waiting for this
   * process to end, and has the output as it would a file.
   */
  void finish(Duration patience) {
    ending = true;
    if (await(TURN, pipe::hasReader)) {
      return;
    }
    if (pipe.hasReader() && pipe.unreadBytes() >= writtenBytes.getAsLong()) {
      settleUpTo(Long.MAX_VALUE);
    } else {
      var _ = await(patience, pipe::hasReader);
    }
  }

  /** Returns whether all was read before the reader had stood still for so long. */
  private boolean await(Duration patience, BooleanSupplier worthIt) {
    long sinceNs = System.nanoTime();
    for (long before = -1; !settle(); ) {
      long left = pipe.unreadBytes();
      sinceNs = left < before ? System.nanoTime() : sinceNs;
      before = left;
      long waitedNs = System.nanoTime() - sinceNs;
      if (waitedNs >= patience.toNanos() || !worthIt.getAsBoolean()) {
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
