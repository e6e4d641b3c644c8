package harrow.cli.demo;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One node process, and what its client has been told. */
final class Person {
  private static final long START_NS = 60_000_000_000L;
  private static final long DIAL_EVERY_MS = 20;

  final String name;

  private final Process process;
  private final Path socket;
  private final Path log;
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private volatile Event.@Nullable View view;
  private @Nullable Client client;

  Person(String name, List<String> node, Path directory, Path socket) throws IOException {
    this.name = name;
    this.socket = socket;
    log = directory.resolve(name + ".log");
    List<String> command = new ArrayList<>(node);
    command.addAll(List.of("--socket", socket.toString()));
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }

  /** Waits until the node accepts a client. */
  void attach() throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_NS;
    while (client == null) {
      try {
        client = Client.connect(socket, this::note);
      } catch (IOException notYet) {
        if (!process.isAlive() || System.nanoTime() > deadlineNs) {
          throw new IOException(name + "'s node did not start: " + Files.readString(log), notYet);
        }
        Thread.sleep(DIAL_EVERY_MS);
      }
    }
  }

  Client client() {
    return Objects.requireNonNull(client);
  }

  /** Empty during a rekey. */
  Optional<Event.View> view() {
    return Optional.ofNullable(view);
  }

  boolean hasHeard(String text) {
    return heard.contains(text);
  }

  void close() {
    if (client != null) {
      client.close();
    }
    process.destroyForcibly();
  }

  private void note(Event event) {
    switch (event) {
      case Event.View next -> view = next;
      case Event.Rekeying _ -> view = null;
      case Event.Message message when message.payload() instanceof Payload.Text(String text) ->
          heard.add(text);
      default -> {}
    }
  }
}
