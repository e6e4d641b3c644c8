package harrow.node.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The JVM's compiler threads, as Linux shows them. The JVM itself has no word for "all done". */
public final class Compilers {
  private static final long LOOK_NS = 20_000_000;

  private Compilers() {}

  /** Returns once they have nothing left to do or time is up, or at once if that cannot be told. */
  public static void awaitIdle(BooleanSupplier hasTime) {
    List<Path> compilers;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      compilers = threads.filter(thread -> stateOf(thread).contains("Compiler")).toList();
    } catch (IOException _) {
      return;
    }
    while (hasTime.getAsBoolean() && compilers.stream().anyMatch(Compilers::runs)) {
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
