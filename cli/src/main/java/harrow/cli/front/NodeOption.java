package harrow.cli.front;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.NodeSocket;
import harrow.client.Subscription;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which node a verb talks to. */
public final class NodeOption {
  @Option(
      names = "--socket",
      paramLabel = "PATH",
      description = "The node's socket. Default: $HARROW_SOCKET, or the node on this machine.")
  private @Nullable Path socket;

  public Path socket() throws IOException {
    return socket == null ? NodeSocket.find() : socket;
  }

  /** Where the node is, if it runs, and then where else it could be. */
  public List<Path> places() {
    List<Path> places = new ArrayList<>(socket == null ? NodeSocket.places() : List.of());
    try {
      places.addFirst(socket());
    } catch (IOException noNode) {
      // It may yet start at any of them.
    }
    return places;
  }

  /** For a command that should end, even if the node freezes. */
  public Client connect(Consumer<Event> listener) throws IOException, InterruptedException {
    Path found = socket();
    Watchdog.watch(found, Duration.ZERO);
    return connect(found, listener);
  }

  /** For one that waits for the node however long that takes. */
  public Client attach(Consumer<Event> listener) throws IOException, InterruptedException {
    return connect(socket(), listener);
  }

  /** A node that has no room greets, objects and hangs up, so this waits for a first answer. */
  public static Client connect(Path socket, Consumer<Event> listener)
      throws IOException, InterruptedException {
    CompletableFuture<String> objection = new CompletableFuture<>();
    Client client =
        Client.connect(
            socket,
            event -> {
              if (event instanceof Event.Problem(String reason)) {
                objection.complete(reason);
              }
              listener.accept(event);
            });
    try {
      await(client.status());
      return client;
    } catch (IOException e) {
      client.close();
      throw new IOException(objection.getNow(e.getMessage()), e);
    }
  }

  /** Waits for the node's answer. A refusal comes out in the node's own words. */
  public static <T> T await(Future<T> answer) throws IOException, InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw new IOException((e.getCause() == null ? e : e.getCause()).getMessage(), e);
    }
  }

  /** Waits for what a subscription is to bring, or until the node refuses to go on with it. */
  public static <T> T await(CompletableFuture<T> result, Subscription source)
      throws IOException, InterruptedException {
    await(CompletableFuture.anyOf(result, source.ended()));
    return await(result);
  }
}
