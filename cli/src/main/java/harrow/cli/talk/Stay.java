package harrow.cli.talk;

import harrow.cli.front.NodeOption;
import harrow.client.Event;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A command's time in a group. It ends with the command's input, or when the command is put out.
 */
final class Stay {
  /** What the command does meanwhile. */
  interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final CompletableFuture<Void> over = new CompletableFuture<>();

  /** Waits for a first join. If its node goes away instead, the library joins when it is back. */
  static void begin(CompletableFuture<?> join) throws IOException, InterruptedException {
    try {
      NodeOption.await(join);
    } catch (IOException e) {
      if (!new Event.Left("", String.valueOf(e.getMessage()), false).nodeWentAway()) {
        throw e;
      }
    }
  }

  void on(Event event) {
    if (event instanceof Event.Left left && !left.nodeWentAway() && !ExitHook.caused(left)) {
      over.completeExceptionally(putOut(left));
    }
  }

  static IOException putOut(Event.Left left) {
    String loss = left.reason().equals(Event.Left.SLOW) ? ", so later messages are missed" : "";
    return new IOException("put out of " + left.group() + ": " + left.reason() + loss);
  }

  boolean isOver() {
    return over.isDone();
  }

  /** The work has a thread of its own, since nothing interrupts a read of standard input. */
  void during(Work work) throws IOException, InterruptedException {
    Thread.ofPlatform()
        .daemon()
        .name("input")
        .start(() -> {
          try {
            work.run();
            over.complete(null);
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            over.completeExceptionally(e);
          }
        });
    NodeOption.await(over);
  }
}
