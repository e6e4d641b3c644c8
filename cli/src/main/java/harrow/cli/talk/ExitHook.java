package harrow.cli.talk;

import harrow.client.Client;
import harrow.client.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Has a command that a signal ends first leave its groups, and show what comes until it has. */
final class ExitHook {
  /** A leave takes longer only while it waits for members that are out of touch. */
  private static final long PATIENCE_S = 2;

  private ExitHook() {}

  static void install(Client client, List<String> groups) {
    install(client, groups, () -> {});
  }

  /** The same, with a task for after the leave. */
  static void install(Client client, List<String> groups, Runnable after) {
    Runnable hook =
        () -> {
          try (client) {

            leave(client, groups);
            after.run();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "termination"));
  }

  /** Whether the event only answers the hook's own leave. */
  static boolean caused(Event event) {
    return event instanceof Event.Left left && left.reason().equals("requested");
  }

  private static void leave(Client client, List<String> groups) {
    CompletableFuture.allOf(groups.stream().map(client::leave).toArray(CompletableFuture<?>[]::new))
        .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
        .handle((_, _) -> true)
        .join();
  }
}
