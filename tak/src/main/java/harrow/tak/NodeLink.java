package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.HarrowException;
import harrow.client.KeptEvent;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stored;
import harrow.client.Subscription;
import harrow.crypto.Hash;
import harrow.serving.Uptime;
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
final class NodeLink implements Group, AutoCloseable {
  /**
   * Two steps of the clock. So no date is too early, and a change always beats one that had been
   * saved anywhere when it was made.
   */
  private static final long CLOCK_ERROR_MS = 20;

  /** Beyond it the node is not read. */
  private static final int MAX_QUEUED = 128;

  private static final Duration REJOIN = Duration.ofMillis(250);

  private final String group;
  private final Executor loop;
  private final Consumer<String> log;
  private final Consumer<String> fail;
  private final Semaphore room = new Semaphore(MAX_QUEUED);
  private volatile @Nullable Client client;
  private volatile @Nullable SharedMap map;

  NodeLink(String group, Executor loop, Consumer<String> log, Consumer<String> fail) {
    this.group = group;
    this.loop = loop;
    this.log = log;
    this.fail = fail;
  }

  void connect(Path socket) throws IOException {
    client = Client.connect(socket, event -> pass(() -> on(event)), Uptime::nowMs);
  }

  /** Returns once it is in the group. It stays there, across restarts of the node. */
  void join(SharedMap served) throws IOException, InterruptedException {
    map = served;
    watchAgain();
    while (!tryToJoin(client())) {
      Thread.sleep(REJOIN);
    }
  }

  @Override
  public void watchAgain() {
    client().store().watch(group, event -> pass(() -> Objects.requireNonNull(map).on(event)));
  }

  @Override
  public void catchUp() {
    client().store().catchUp(group);
  }

  @Override
  public Runnable follow(String cursor, Consumer<KeptEvent> listener) {
    Subscription following =
        client().keeping().follow(group, cursor, event -> pass(() -> listener.accept(event)));
    var _ =
        following
            .ended()
            .whenComplete((_, failure) -> {
              if (failure != null && cursor.isEmpty()) {
                fail.accept("the node no longer gives it the chat");
              } else if (failure != null) {
                // The bookmark may be damaged.
                var _ = follow("", listener);
              }
            });
    return following::close;
  }

  private boolean tryToJoin(Client opened) throws IOException {
    try {
      opened.join(group).join();
      return true;
    } catch (CompletionException e) {
      if (!isPassing(e)) {
        throw new IOException(reasonOf(e), e);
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

  private void on(Event event) {
    if (map instanceof SharedMap served) {
      if (event instanceof Event.Left) {
        served.onLeft();
      }
      on(event, served);
    }
  }

  private void on(Event event, SharedMap map) {
    switch (event) {
      case Event.Message message -> map.on(message);
      case Event.View _ -> map.outbox.retryAll();
      case Event.Disconnected _ -> log.accept("the node is away, so markers and chat wait for it");
      case Event.Gap gap -> {
        log.accept(wordsFor(gap));
        if (gap.reason().equals(Event.Gap.MERGE)) {
          map.onMerge();
        }
      }
      case Event.Left left when left.reason().equals(Event.Left.SLOW) -> rejoin();
      // The library does not go back into a group that it was put out of, or had yet to enter.
      case Event.Connected _ -> rejoin();
      case Event.Left left when !HarrowException.PASSING.contains(left.reason()) ->
          fail.accept("it is out of " + group + ": " + left.reason());
      default -> {}
    }
  }

  private void rejoin() {
    var _ =
        client()
            .join(group)
            .whenComplete((_, failure) -> {
              if (failure != null && !isPassing(failure)) {
                fail.accept("it cannot join " + group + ": " + reasonOf(failure));
              }
            });
  }

  private static String reasonOf(Throwable failure) {
    return String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  private static boolean isPassing(Throwable failure) {
    return HarrowException.PASSING.contains(reasonOf(failure));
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
  public CompletableFuture<Boolean> send(Xml position, Duration hold) {
    Send send = Send.text(group, position.toString()).holdingFor(hold).withPriority(Priority.BULK);
    return onLoop(
        client().trySend(send).thenApply(outcome -> !(outcome instanceof Outcome.Refused)));
  }

  @Override
  public CompletableFuture<Stored> put(Change change) {
    CompletableFuture<Stored> stored = put(change, change.text());
    if (change.kind() == Cot.Kind.DELETION && !change.text().isEmpty()) {
      // Other programs may have filled the store, which then still takes a clearing.
      stored =
          stored.exceptionallyCompose(failure ->
              isPassing(failure) ? CompletableFuture.failedFuture(failure) : put(change, ""));
    }
    return onLoop(stored.thenApply(each -> new Stored(each.stamp(), onLoop(each.outcome()))));
  }

  private CompletableFuture<Stored> put(Change change, String text) {
    Put put =
        Put.of(group, change.key(), new Payload.Text(text))
            .expiringAfter(change.left())
            .dated(change.date().atMs() + CLOCK_ERROR_MS, change.date().after())
            .withPriority(change.kind() == Cot.Kind.ALERT ? Priority.URGENT : Priority.NORMAL);
    put = change.mayQueue() ? put : put.holdingFor(Duration.ZERO).withPriority(Priority.BULK);
    return client().store().put(text.isEmpty() ? put.clearing() : put);
  }

  @Override
  public CompletableFuture<?> keep(Xml line, Duration left) {
    String xml = line.toString();
    String token =
        Mirror.KEY_PREFIX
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
