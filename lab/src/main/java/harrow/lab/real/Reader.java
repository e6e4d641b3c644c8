package harrow.lab.real;

import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * One thread that reads the client connections of some nodes. It makes at most one round in a tick,
 * since being woken for each delivery would cost more than checking it.
 */
final class Reader implements AutoCloseable {
  private static final long DIAL_EVERY_MS = 20;

  private final Selector selector = Selector.open();
  private final Queue<Attachment> dialling = new ConcurrentLinkedQueue<>();
  private final SingleWriterRecorder roundsUs = new SingleWriterRecorder(2);
  private final long tickUs;
  private volatile boolean running = true;

  Reader(int number, long tickUs) throws IOException {
    this.tickUs = tickUs;
    Threads.start("reader-" + number, this::run);
  }

  /** Connects as soon as the node listens. */
  void add(Attachment attachment) {
    dialling.add(attachment);
    selector.wakeup();
  }

  /** For each round since the last call, how long it took or a socket had gone unemptied. */
  Histogram takeRoundsUs() {
    return roundsUs.getIntervalHistogram();
  }

  @Override
  public void close() {
    running = false;
    selector.wakeup();
  }

  private void run() throws IOException {
    try (selector) {
      long dialUs = Long.MIN_VALUE;
      long roundUs = 0;
      while (running) {
        selector.select(dialling.isEmpty() ? 0 : DIAL_EVERY_MS);
        long startUs = RunClock.nowUs();
        long behindUs = 0;
        for (SelectionKey key : selector.selectedKeys()) {
          behindUs = Math.max(behindUs, ((Attachment) key.attachment()).serve(startUs - roundUs));
        }
        selector.selectedKeys().clear();
        if (startUs >= dialUs) {
          dialUs = startUs + DIAL_EVERY_MS * 1000;
          dial();
        }
        RunClock.sleepUntil(RunClock.tickAt(startUs + 1, tickUs));
        roundUs = RunClock.nowUs() - startUs;
        roundsUs.recordValue(Math.max(roundUs, behindUs));
      }
    }
  }

  private void dial() throws IOException {
    for (var each = dialling.iterator(); each.hasNext(); ) {
      if (each.next().dial(selector)) {
        each.remove();
      }
    }
  }
}
