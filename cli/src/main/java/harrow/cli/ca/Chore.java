package harrow.cli.ca;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One step of a long command, done for many items, which says how far it has come. */
final class Chore {
  interface Step<T> {
    void take(T item) throws IOException;
  }

  /** Items between two lines of progress. Fewer take a second or two, and need none. */
  private static final int STRIDE = 500;

  /** The time goes to syncs, and a file system commits those that wait together as one. */
  private static final int WRITERS = 32;

  private final String what;
  private final int total;
  private final PrintWriter err;
  private int done;

  Chore(String what, int total, PrintWriter err) {
    this.what = what;
    this.total = total;
    this.err = err;
  }

  void advance() {
    done++;
    if (total >= STRIDE && (done % STRIDE == 0 || done == total)) {
      err.printf("%s: %d of %d%n", what, done, total).flush();
    }
  }

  /** Takes the step for several items at a time. None is under way once this returns or fails. */
  static <T> void write(String what, List<T> items, PrintWriter err, Step<T> step)
      throws IOException {
    Chore chore = new Chore(what, items.size(), err);
    try (ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
      List<Future<T>> steps =
          items.stream()
              .map(item ->
                  writers.submit(() -> {
                    step.take(item);
                    return item;
                  }))
              .toList();
      try {
        for (Future<T> each : steps) {
          each.get();
          chore.advance();
        }
      } finally {
        steps.forEach(each -> each.cancel(false));
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
