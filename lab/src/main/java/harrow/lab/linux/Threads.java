package harrow.lab.linux;

/**
 * The lab's helper threads. A run that has lost one would report falsehoods, so it ends at once.
 */
public final class Threads {
  private static final int EXIT_INTERNAL_ERROR = 70;

  /** A thread's task. */
  public interface Work {
    void run() throws Exception;
  }

  private Threads() {}

  public static Thread start(String name, Work work) {
    return Thread.ofPlatform().name(name).daemon().start(guarded(work));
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
