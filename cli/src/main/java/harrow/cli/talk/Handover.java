package harrow.cli.talk;

import harrow.cli.talk.Portions.Text;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a command's output to its reader in such portions that {@link Uptake} can tell what was
 * taken. Each portion goes into an empty pipe, and the last line goes alone, so that a reader which
 * buffers has something to come back for. Plain output passes straight through while no kept
 * message is open.
 */
final class Handover {
  private static final long LOOK_NS = 10_000_000;

  /** For a parent that reads only once we have ended. One that has begun to read is awaited. */
  private static final Duration FIRST_READ = Duration.ofSeconds(10);

  private static final Duration FIRST_READ_AT_SIGNAL = Duration.ofSeconds(1);

  /** A reader that has had the same signal may first finish the line that it has in hand. */
  private static final Duration LAST_READ_AT_SIGNAL = Duration.ofSeconds(5);

  private static final Duration LAST_WRITE_AT_SIGNAL = Duration.ofMillis(200);

  private static final Duration FOR_EVER = Duration.ofNanos(Long.MAX_VALUE);

  private final OutputPipe pipe = new OutputPipe();
  private final Uptake uptake = new Uptake();
  private final Runnable onFailure;

  /** It takes a pipeful, and then whoever gives more waits. */
  private final Portions waiting = new Portions();

  private @Nullable Thread writer;
  private boolean isWriting;

  /**
   * For so long in all, a portion has one kept line, so that {@code head} reads no more than it
   * takes.
   */
  private long turnsNs = Duration.ofSeconds(1).toNanos();

  private long portionAtNs = System.nanoTime();

  /** The most kept lines of the last portion that the reader was seen to read at once. */
  private long gulp;

  /** Once a kept message has been left to the next run, so are all after it. */
  private boolean leavesKept;

  private boolean signalled;
  private boolean awaitsReader = true;

  Handover(Runnable onFailure) {
    this.onFailure = onFailure;
  }

  void give(byte[] bytes) {
    give(bytes, null);
  }

  /** The task runs, on any thread, once the reader has taken the bytes. One thread calls this. */
  void give(byte[] bytes, @Nullable Runnable whenTaken) {
    if (!pipe.isPipe()) {
      if (pipe.write(bytes) && whenTaken != null) {
        whenTaken.run();
      }
    } else if (!enqueue(new Text(bytes, whenTaken))) {
      write(List.of(new Text(bytes, null)));
    }
  }

  /** Returns whether the text has been left to the writer's thread. */
  private synchronized boolean enqueue(Text text) {
    if (!text.isKept() && isIdle()) {
      return false;
    }
    await(() -> waiting.bytes() < Printer.FULL_BYTES, FOR_EVER);
    if (!text.isKept() || !leavesKept) {
      waiting.add(text);
    }
    if (writer == null) {
      writer = Thread.ofPlatform().daemon().name("harrow-output").start(this::serve);
    }
    notifyAll();
    return true;
  }

  private boolean isIdle() {
    return isWrittenOut() && uptake.isSettled();
  }

  private boolean isWrittenOut() {
    return waiting.isEmpty() && !isWriting;
  }

  private void serve() {
    while (true) {
      List<Text> portion = nextPortion();
      if (portion.isEmpty()) {
        long beganNs = System.nanoTime();
        LockSupport.parkNanos(Math.min(beganNs - portionAtNs, LOOK_NS));
        turnsNs -= System.nanoTime() - beganNs;
      } else {
        write(portion);
      }
    }
  }

  private synchronized List<Text> nextPortion() {
    await(() -> !waiting.isEmpty() || !isOver(), FOR_EVER);
    // In this order, the last look comes after the reader's last read.
    awaitsReader &= pipe.hasReader();
    long unreadBytes = pipe.unreadBytes();
    gulp = Math.max(gulp, uptake.look(unreadBytes));
    if (signalled && uptake.isSettled()) {
      leaveKept();
    }
    notifyAll();
    boolean isRationed = awaitsReader && (!uptake.isSettled() || waiting.hasKept());
    if (waiting.isEmpty() || (isRationed && unreadBytes > 0)) {
      return List.of();
    }
    List<Text> portion = isRationed ? ration() : waiting.takeAll();
    portionAtNs = System.nanoTime();
    gulp = 0;
    isWriting = true;
    return portion;
  }

  /**
   * What is in the pipe at a signal may be handled and still come again, so it gets little more
   * than the reader takes at once. For one that polls, the portions soon grow.
   */
  private List<Text> ration() {
    return turnsNs > 0 || signalled
        ? waiting.takeUpToNextKept()
        : waiting.takeWithKept(Math.max(1, 2 * gulp));
  }

  private void write(List<Text> portion) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    portion.forEach(text -> all.writeBytes(text.bytes()));
    boolean isWritten = pipe.write(all.toByteArray());
    synchronized (this) {
      for (Text text : portion) {
        if (isWritten && text.whenTaken() instanceof Runnable task) {
          uptake.onWritten(text.bytes().length, task);
        } else if (isWritten) {
          uptake.onWritten(text.bytes().length);
        }
      }
      isWriting = false;
      notifyAll();
    }
    if (!isWritten) {
      onFailure.run();
    }
  }

  private void leaveKept() {
    leavesKept = true;
    waiting.dropKept();
  }

  /** Waits for the reader to take every kept message or to go, and says so if it never reads. */
  synchronized void finish() {
    await(() -> isOver() || uptake.hasReadAny(), FIRST_READ);
    await(() -> isOver() || !uptake.hasReadAny(), FOR_EVER);
    boolean wasOver = isOver();
    awaitsReader = false;
    await(this::isWrittenOut, FOR_EVER);
    if (!wasOver) {
      System.err.println("nothing has read the kept messages yet, so they will come again");
    }
  }

  /** Gives the reader the plain output, and of the kept only what shows how far it has got. */
  synchronized void finishAtSignal() {
    signalled = true;
    await(this::isOver, uptake.hasReadAny() ? LAST_READ_AT_SIGNAL : FIRST_READ_AT_SIGNAL);
    leaveKept();
    awaitsReader = false;
    notifyAll();
    await(this::isWrittenOut, LAST_WRITE_AT_SIGNAL);
    pipe.abort();
  }

  private boolean isOver() {
    return isIdle() || !awaitsReader;
  }

  private synchronized void await(BooleanSupplier condition, Duration patience) {
    long beganNs = System.nanoTime();
    try {
      while (!condition.getAsBoolean() && System.nanoTime() - beganNs < patience.toNanos()) {
        wait(Math.max(1, patience.minusNanos(System.nanoTime() - beganNs).toMillis()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
