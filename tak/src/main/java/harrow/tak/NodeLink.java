package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.HarrowException;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.Stored;
import harrow.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's one client of the node. It passes all that it hears to the server's thread. */
final class NodeLink implements SharedMap.Group, AutoCloseable {
  /** It outlasts most changes of view. A position that has waited longer is not worth sending. */
  private static final Duration POSITION_HOLD = Duration.ofSeconds(2);

  /** Beyond it the node is not read. */
  private static final int MAX_QUEUED = 256;

  private static final Duration REJOIN = Duration.ofMillis(250);

  private final String group;
  private final Executor loop;
  private final Consumer<String> log;
  private final Consumer<String> fail;
  private final Semaphore room = new Semaphore(MAX_QUEUED);
  private volatile @Nullable Client client;

  NodeLink(String group, Executor loop, Consumer<String> log, Consumer<String> fail) {
    this.group = group;
    this.loop = loop;
    this.log = log;
    this.fail = fail;
  }

  /** Returns once it is in the group. It stays there, across restarts of the node. */
  void join(Path socket, SharedMap map) throws IOException, InterruptedException {
    Client opened = Client.connect(socket, event -> pass(() -> on(event, map)));
    client = opened;
    opened.store().watch(group, event -> pass(() -> map.on(event)));
    while (!tryToJoin(opened)) {
      Thread.sleep(REJOIN);
    }
    var _ =
        opened
            .keeping()
            .follow(group, "", event -> pass(() -> map.on(event)))
            .ended()
            .whenComplete((_, _) -> fail.accept("the node no longer gives it the chat"));
  }

  private boolean tryToJoin(Client opened) throws IOException {
    try {
      opened.join(group).join();
      return true;
    } catch (CompletionException e) {
      String reason = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
      if (!HarrowException.PASSING.contains(reason)) {
        throw new IOException(reason, e);
      }
      return false;
    }
  }

  private void pass(Runnable task) {
    room.acquireUninterruptibly();
    loop.execute(() -> {
      room.release();
      task.run();
    });
  }

  private void on(Event event, SharedMap map) {
    switch (event) {
      case Event.Message message -> map.on(message);
      case Event.View _ -> map.outbox.retryAll();
      case Event.Disconnected _ -> log.accept("the node is away, so markers and chat wait for it");
      case Event.Gap gap -> log.accept(wordsFor(gap));
      case Event.Left left when left.reason().equals(Event.Left.SLOW) -> {
        var _ = client().join(group);
      }
      case Event.Left left when !HarrowException.PASSING.contains(left.reason()) ->
          fail.accept("it is out of " + group + ": " + left.reason());
      default -> {}
    }
  }

  private String wordsFor(Event.Gap gap) {
    return switch (gap.reason()) {
      case Event.Gap.SPLIT -> "out of touch with " + String.join(", ", gap.devices());
      case Event.Gap.MERGE -> "in touch again with " + String.join(", ", gap.devices());
      default -> "back in " + group;
    };
  }

  @Override
  public String device() {
    return client().node();
  }

  /** At a priority of their own, positions neither wait for the disk nor crowd anything out. */
  @Override
  public CompletableFuture<?> send(String xml) {
    return onLoop(
        client()
            .trySend(Send.text(group, xml).holdingFor(POSITION_HOLD).withPriority(Priority.BULK)));
  }

  @Override
  public CompletableFuture<Stamp> put(String key, String xml, Duration left) {
    Put put = Put.of(group, key, new Payload.Text(xml)).expiringAfter(left);
    return onLoop(client().store().put(put).thenApply(Stored::stamp));
  }

  @Override
  public CompletableFuture<?> keep(String xml, Duration left) {
    String token =
        SharedMap.KEY_PREFIX
            + HexFormat.of().formatHex(Hash.of("harrow tak chat", xml.getBytes(UTF_8)));
    return onLoop(
        client()
            .keeping()
            .trySend(
                Send.text(group, xml).once(token),
                Duration.ofSeconds(Math.ceilDiv(left.toMillis(), 1000))));
  }

  private <T> CompletableFuture<T> onLoop(CompletableFuture<T> answer) {
    return answer.whenCompleteAsync((_, _) -> {}, loop);
  }

  private Client client() {
    return Objects.requireNonNull(client);
  }

  @Override
  public void close() {
    if (client instanceof Client open) {
      open.close();
    }
  }
}
