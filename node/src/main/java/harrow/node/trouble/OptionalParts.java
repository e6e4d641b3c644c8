package harrow.node.trouble;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parts that a node can run without. One that cannot start is reported, and tried until it can. */
public final class OptionalParts implements Closeable {
  /** Starts a part, or throws with one line that says why it cannot. */
  public interface Starter {
    Closeable start() throws IOException;
  }

  private final Duration gap;
  private final Consumer<String> warn;
  private final Consumer<String> info;
  private final List<Part> parts = new CopyOnWriteArrayList<>();
  private final Queue<Closeable> started = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  public OptionalParts(Duration gap, Consumer<String> warn, Consumer<String> info) {
    this.gap = gap;
    this.warn = warn;
    this.info = info;
  }

  /**
   * Starts a part.
   *
   * @param mayBlock whether even the first try must not be waited for, as with a look-up in DNS
   */
  public void add(Trouble.Cause cause, boolean mayBlock, Starter starter) {
    Part part = new Part(cause, starter);
    parts.add(part);
    if (mayBlock || !part.tryOnce()) {
      Thread.ofPlatform().name("optional-part").daemon().start(part::keepTrying);
    }
  }

  public List<Trouble> troubles() {
    return parts.stream().flatMap(part -> Stream.ofNullable(part.trouble)).toList();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    while (started.poll() instanceof Closeable part) {
      part.close();
    }
  }

  private final class Part {
    private final Trouble.Cause cause;
    private final Starter starter;
    private volatile @Nullable Trouble trouble;

    Part(Trouble.Cause cause, Starter starter) {
      this.cause = cause;
      this.starter = starter;
    }

    void keepTrying() {
      try {
        while (!closed && !tryOnce()) {
          Thread.sleep(gap);
        }
        if (closed) {
          close();
        }
      } catch (InterruptedException | IOException _) {
        // The node has stopped.
      }
    }

    boolean tryOnce() {
      Trouble last = trouble;
      try {
        started.add(starter.start());
        trouble = null;
        if (last != null) {
          info.accept("mended: " + last.text());
        }
        return true;
      } catch (IOException e) {
        Trouble now = new Trouble(cause, String.valueOf(e.getMessage()));
        trouble = now;
        if (!now.equals(last)) {
          warn.accept(now.text() + "; the node goes on, and keeps trying");
        }
        return false;
      }
    }
  }
}
