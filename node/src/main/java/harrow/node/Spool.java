package harrow.node;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a log from a thread of its own, so that a reader who stops holds up nothing else. */
public final class Spool {
  /** Overflow drops the newest lines, and the log then says how many. */
  private static final int MOST_BYTES = 1 << 20;

  private static final int DRAIN_MS = 1000;
  private static final int LEAST_DRAIN_MS = 50;

  private final PrintStream out;
  private final Semaphore room = new Semaphore(MOST_BYTES);
  private final AtomicLong dropped = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());

  public Spool(PrintStream out) {
    this.out = out;
  }

  /** Never waits. */
  public void println(String text) {
    byte[] line = (text + "\n").getBytes(out.charset());
    if (!room.tryAcquire(line.length)) {
      dropped.incrementAndGet();
      return;
    }
    writer.execute(() -> {
      out.writeBytes(line);
      room.release(line.length);
      if (room.availablePermits() > MOST_BYTES / 2 && dropped.get() > 0) {
        out.println("warning: the log was not being read, and lost lines: " + dropped.getAndSet(0));
      }
    });
  }

  /** Gives what is queued a moment to go out, before the process ends. */
  public void drain() {
    drain(Duration.ofMillis(DRAIN_MS));
  }

  void drain(Duration timeLeft) {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(
            null, Math.clamp(timeLeft.toMillis(), LEAST_DRAIN_MS, DRAIN_MS), TimeUnit.MILLISECONDS)
        .join();
  }
}
