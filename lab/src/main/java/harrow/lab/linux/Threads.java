package harrow.lab.linux;

import java.io.File;
import java.util.Objects;

/**
 * The lab's helper threads. A run that has lost one would report falsehoods, so it ends at once.
 */
public final class Threads {
  private static final int EXIT_INTERNAL_ERROR = 70;
  private static final int AHEAD = -10;

  /** A thread's task. */
  public interface Work {
    void run() throws Exception;
  }

  private Threads() {}

  public static Thread start(String name, Work work) {
    return Thread.ofPlatform().name(name).daemon().start(guarded(work));
  }

  /**
   * Puts every thread of the lab, and all that they start, ahead of the nodes: a busy machine
   * should slow those, not the clock that they are measured by. Only root may; for others nothing
   * changes.
   */
  public static void takePrecedence() {
    for (String thread : Objects.requireNonNull(new File("/proc/self/task").list())) {
      Libc.setpriority(Integer.parseInt(thread), AHEAD);
    }
  }

  /** For the thread that starts nodes, which inherit its priority. */
  public static void yieldPrecedence() {
    Libc.setpriority(0, 0);
  }

  public static Runnable guarded(Work work) {
    return () -> {
      try {
        work.run();
      } catch (Throwable failure) {
        System.err.println("harrow lab: thread " + Thread.currentThread().getName() + " failed");
        failure.printStackTrace(System.err);
        Runtime.getRuntime().halt(EXIT_INTERNAL_ERROR);
      }
    };
  }
}
