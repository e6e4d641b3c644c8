package harrow.cli.talk;

import harrow.client.Client;
import harrow.client.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Has a command that a signal ends first leave its groups, and show what comes until it has. The
 * node gives no later client a kept message that it has written to this one's socket.
 */
final class ExitHook {
  /** A leave takes longer only while it waits for members that are out of touch. */
  private static final long PATIENCE_S = 2;

  private ExitHook() {}

  static void install(Client client, List<String> groups) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(client, groups), "termination"));
  }

  /** Whether the event only answers the hook's own leave. */
  static boolean caused(Event event) {
    return event instanceof Event.Left left && left.reason().equals("requested");
  }

  private static void leave(Client client, List<String> groups) {
    try (client) {
      CompletableFuture.allOf(
              groups.stream().map(client::leave).toArray(CompletableFuture<?>[]::new))
          .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
          .handle((_, _) -> true)
          .join();
    }
  }
}
