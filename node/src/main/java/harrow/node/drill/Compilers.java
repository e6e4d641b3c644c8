package harrow.node.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The JVM's compiler threads, as Linux shows them. The JVM itself has no word for "all done". */
public final class Compilers {
  private static final long LOOK_NS = 20_000_000;

  /** They need a second of a processor, and this allows for a twentieth of one. */
  private static final int MAX_LOOKS = 1000;

  private Compilers() {}

  /** Returns once they have nothing left to do, or at once if that cannot be told. */
  public static void awaitIdle() {
    List<Path> compilers;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      compilers = threads.filter(thread -> stateOf(thread).contains("Compiler")).toList();
    } catch (IOException _) {
      return;
    }
    for (int look = 0; look < MAX_LOOKS && compilers.stream().anyMatch(Compilers::runs); look++) {
      LockSupport.parkNanos(LOOK_NS);
    }
  }

  /** One that waits for a processor counts too. */
  private static boolean runs(Path thread) {
    return stateOf(thread).contains(") R ");
  }

  /** Empty if the thread has ended. */
  private static String stateOf(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"));
    } catch (IOException _) {
      return "";
    }
  }
}
