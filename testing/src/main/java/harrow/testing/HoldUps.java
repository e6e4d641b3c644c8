package harrow.testing;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/**
 * A witness of the machine, for tests of real processes. Harrow may put out a node that is paused
 * for over 500 ms, so a test that forbids that presumes that the machine pauses none. This notes
 * when it did: when its own thread woke late, or the kernel kept a child's thread from every core.
 * A process that is merely slow, busy or stuck shows neither sign.
 */
public final class HoldUps implements AutoCloseable {
  private static final Duration RIDDEN_OUT = Duration.ofMillis(500);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private final Thread watcher = Thread.ofPlatform().daemon().unstarted(this::watch);
  private final LongSupplier clockNs;
  private volatile long longestNs;
  private volatile long lookedNs;

  HoldUps(LongSupplier clockNs) {
    this.clockNs = clockNs;
    lookedNs = clockNs.getAsLong();
  }

  public static HoldUps fromNow() {
    HoldUps witness = new HoldUps(System::nanoTime);
    witness.watcher.start();
    return witness;
  }

  /**
   * Runs assertions that hold only if no node was paused. If they fail and one was, the test has
   * shown nothing and is reported as skipped. What must hold on any machine belongs outside them.
   */
  public void unlessPaused(Executable assertions) throws Throwable {
    try {
      assertions.execute();
    } catch (AssertionError failure) {
      Duration longest = Duration.ofNanos(Math.max(sinceLookNs(), longestNs));
      if (longest.compareTo(RIDDEN_OUT) <= 0) {
        throw failure;
      }
      String why = "the machine held a process up for " + longest.toMillis() + " ms";
      System.out.println("inconclusive, since " + why + ": " + failure.getMessage());
      throw new TestAbortedException(why, failure);
    }
  }

  @Override
  public void close() {
    watcher.interrupt();
  }

  private long sinceLookNs() {
    return clockNs.getAsLong() - lookedNs - BETWEEN_LOOKS.toNanos();
  }

  private void watch() {
    Map<Path, Long> waitedNs = new HashMap<>();
    while (!watcher.isInterrupted()) {
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      ProcessHandle.current().descendants().forEach(child -> look(child, waitedNs));
      note(sinceLookNs());
      lookedNs = clockNs.getAsLong();
    }
  }

  private void look(ProcessHandle process, Map<Path, Long> waitedNs) {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        long ns = Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
        note(ns - waitedNs.getOrDefault(thread, ns));
        waitedNs.put(thread, ns);
      }
    } catch (IOException | DirectoryIteratorException _) {
      // It has just ended.
    }
  }

  private void note(long ns) {
    longestNs = Math.max(longestNs, ns);
  }
}
