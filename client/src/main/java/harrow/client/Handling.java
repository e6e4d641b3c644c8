package harrow.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** Keeps a client from closing between a kept message's work and its acknowledgement. */
final class Handling {
  /** A listener may be waiting for the very thread that closes. Its message is then repeated. */
  private static final long PATIENCE_S = 5;

  private final ReentrantLock lock = new ReentrantLock(true);
  private Runnable afterwards = () -> {};

  /** Only the listener's thread calls it. */
  void run(Runnable work) {
    lock.lock();
    try {
      work.run();
    } finally {
      lock.unlock();
    }
    afterwards.run();
  }

  /** Runs the task once no work is under way. The work itself may ask for that. */
  void then(Runnable task) {
    if (lock.isHeldByCurrentThread()) {
      afterwards = task;
      return;
    }
    try {
      if (lock.tryLock(PATIENCE_S, TimeUnit.SECONDS)) {
        lock.unlock();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    task.run();
  }
}
