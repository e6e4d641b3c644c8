package harrow.lab.hosts;

import harrow.lab.linux.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Undoes a change to the machine when it is closed, or when the process is told to end. */
final class Tidying implements Closeable {
  private final Closeable undo;
  private final AtomicBoolean done = new AtomicBoolean();

  Tidying(Closeable undo) {
    this.undo = undo;
    Runtime.getRuntime().addShutdownHook(new Thread(Threads.guarded(this::close)));
  }

  @Override
  public void close() throws IOException {
    if (!done.getAndSet(true)) {
      undo.close();
    }
  }
}
