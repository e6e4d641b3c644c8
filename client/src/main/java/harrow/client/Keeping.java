package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A {@link Client}'s way to kept messages, their receipts and files. Any thread may call it, and
 * its listeners run on the client's.
 *
 * <p>A future fails with a {@link HarrowException} if the node refuses, or goes away first. After a
 * refusal nothing was kept.
 */
public final class Keeping {
  static final String REF_PREFIX = "k";

  private static final String NOT_HELD = "this node holds no message ";

  /** Sends with more fields, within the client's window. */
  interface Sender {
    CompletableFuture<Saved> send(Send send, ObjectNode fields, boolean mayWait);
  }

  private final Supplier<Session> session;
  private final Sender sender;
  private final Path socket;
  private final Backlog backlog;
  private final Consumer<Runnable> callbacks;
  private final Replacements replacements = new Replacements();
  private final Handling handling = new Handling();
  private final FileTransfers files = new FileTransfers(this);
  private final AtomicLong lastRef = new AtomicLong();
  private final Map<String, KeptConsumer> consumers = new ConcurrentHashMap<>();
  private final Set<Standing> standing = ConcurrentHashMap.newKeySet();
  private final Set<Follower> followers = ConcurrentHashMap.newKeySet();
  private volatile Path lateAcks = LateAcks.usualDirectory();
  private volatile Consumer<KeptEvent.Live> hearer = _ -> {};
  private volatile boolean isConnected = true;

  Keeping(Path socket, Supplier<Session> session, Sender sender, Consumer<Runnable> callbacks) {
    backlog = new Backlog(socket, this::afterAnAnswer, this::tell);
    this.socket = socket;
    this.session = session;
    this.sender = sender;
    this.callbacks = callbacks;
  }

  /**
   * Sends like {@link Client#send}, and has the message kept for that long for every device that
   * belongs to the group. It is never sent again, so the send's resends do not count.
   *
   * @return once it is on the node's disk
   */
  public CompletableFuture<Saved> send(Send send, Duration keep) {
    return sender.send(send, keptFor(keep), true);
  }

  /** Sends like {@link #send(Send, Duration)}, but is refused rather than wait for room. */
  public CompletableFuture<Saved> trySend(Send send, Duration keep) {
    return sender.send(send, keptFor(keep), false);
  }

  /** Sends a kept message that replaces this device's last with the same key. */
  public CompletableFuture<Saved> send(Send send, Duration keep, String key) {
    return sender.send(send, keptFor(keep).put("key", key), true);
  }

  private static ObjectNode keptFor(Duration keep) {
    return JsonNodeFactory.instance.objectNode().put("keep_s", KeptWire.seconds(keep));
  }

  /**
   * Listens like {@link #listen(String, String, Consumer)}, as a consumer that is named after this
   * program's main class or jar.
   */
  public void listen(String group, Consumer<KeptEvent> listener) {
    listen(group, KeptConsumer.programName(), listener);
  }

  /**
   * Tells the listener of a group's kept messages as early as can be: live ones in their view, and
   * all others that this consumer has not had. Call it before joining. A live one may overtake
   * earlier ones that are still being fetched.
   *
   * <p>A message counts as had when the listener returns. If it throws, or the program is killed
   * first, the next run under that name is told again.
   */
  public void listen(String group, String consumer, Consumer<KeptEvent> listener) {
    consume(
        group,
        consumer,
        (event, acknowledge) -> {
          listener.accept(event);
          acknowledge.run();
        });
  }

  /**
   * Listens like {@link #listen(String, String, Consumer)}, for a program whose work goes on after
   * its listener has returned. Each event comes with a task that acknowledges it, which any thread
   * may run, in any order. This client is told of a message once, acknowledged or not.
   */
  public void consume(String group, String consumer, BiConsumer<KeptEvent, Runnable> listener) {
    consumers.put(
        group,
        new KeptConsumer(
            group,
            consumer,
            (event, acknowledge) ->
                handling.run(() -> callbacks.accept(() -> listener.accept(event, acknowledge))),
            request -> session.get().say(request),
            () -> !isConnected || backlog.hasNodeStopped(),
            new LateAcks(lateAcks, socket, group, consumer)));
  }

  /**
   * Says where acknowledgements wait while the node is away, so that a later run can deliver them.
   * Call it before listening. The default is {@code harrow-acks} in {@code $STATE_DIRECTORY},
   * {@code $XDG_STATE_HOME} or {@code ~/.local/state}.
   */
  public void keepAcknowledgementsIn(Path directory) {
    lateAcks = directory;
  }

  /** Undoes {@link #listen} or {@link #consume}. Call it only outside the group. */
  public void stopListening(String group) {
    consumers.remove(group);
  }

  /**
   * Tells the follower of every kept message after the cursor, once and in its author's order, and
   * then of each new one as it reaches the disk. The client's listener no longer gets the live
   * ones. Those that the disk cannot take go to the follower all the same, as they come.
   *
   * @param after the cursor of an earlier event, or empty for all that the node holds
   */
  public Subscription follow(String group, String after, Consumer<KeptEvent> listener) {
    Follower follower =
        new Follower(
            group,
            after,
            event -> handling.run(() -> callbacks.accept(() -> listener.accept(event))),
            (id, task) -> unlessOnDisk(group, id, task));
    followers.add(follower);
    Subscription subscription =
        subscribe(
            follower::request,
            answer -> {
              follower.onAnswer(answer);
              return KeptWire.failure(answer).isEmpty();
            });
    var _ =
        subscription
            .ended()
            .whenComplete((_, _) -> {
              followers.remove(follower);
              follower.end();
            });
    return subscription;
  }

  /**
   * Also tells the hearer of each kept message as it is delivered in its view, on the listener's
   * thread. Unlike a follower, it hears those that are replaced at once, and none that come late.
   */
  public void overhear(Consumer<KeptEvent.Live> hearer) {
    this.hearer = hearer;
  }

  /** It asks for a part that no file has, since that reads one row and sends nothing to others. */
  private void unlessOnDisk(String group, String id, Runnable task) {
    session
        .get()
        .inquire(
            nextRef(),
            KeptWire.request("download", group).put("id", id).put("part", Integer.MAX_VALUE),
            answer -> {
              if (answer != null && Wire.text(answer, "reason").startsWith(NOT_HELD)) {
                task.run();
              }
              return false;
            });
  }

  private Subscription subscribe(Supplier<ObjectNode> request, Predicate<JsonNode> wantsMore) {
    Standing subscription = new Standing(nextRef(), session, request, wantsMore);
    standing.add(subscription);
    var _ = subscription.ended().whenComplete((_, _) -> standing.remove(subscription));
    subscription.open();
    return subscription;
  }

  /** Gives every kept message that the node holds, by the time of sending. */
  public CompletableFuture<Void> log(String group, Consumer<KeptMessage> each) {
    return log(group, each, _ -> {});
  }

  /** The same, and then a gap for each reason for which the node lacks messages that it is owed. */
  public CompletableFuture<Void> log(
      String group, Consumer<KeptMessage> each, Consumer<KeptEvent.Expired> gaps) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    session
        .get()
        .inquire(
            nextRef(),
            KeptWire.request("log", group),
            answer -> {
              KeptWire.failure(answer).ifPresent(done::completeExceptionally);
              if (answer != null && answer.has("id")) {
                callbacks.accept(() -> each.accept(KeptWire.message(answer)));
                return true;
              }
              if (answer != null) {
                answer
                    .path("gaps")
                    .forEach(gap -> callbacks.accept(() -> gaps.accept(KeptWire.gap(group, gap))));
              }
              done.complete(true);
              return false;
            });
    return done.thenAccept(_ -> {});
  }

  /** Says who is known so far to have a message, and has the node ask the others. */
  public CompletableFuture<Receipts> receipts(String group, String id) {
    return ask(KeptWire.request("receipts", group).put("id", id)).thenApply(KeptWire::receipts);
  }

  /** Whether a request failed since the node lacks the message, and not since it could not look. */
  public static boolean isNotHeld(Throwable failure) {
    return failure.getCause() instanceof Throwable cause
        ? isNotHeld(cause)
        : String.valueOf(failure.getMessage()).startsWith(NOT_HELD);
  }

  /**
   * Says who has a message, at once and at each change, until all have it or the node no longer
   * does. {@link Subscription#ended} tells which.
   */
  public Subscription watchReceipts(String group, String id, Consumer<Receipts> watcher) {
    return subscribe(
        () -> KeptWire.request("receipts", group).put("id", id).put("follow", true),
        answer -> {
          if (KeptWire.failure(answer).isPresent()) {
            return false;
          }
          Receipts receipts = KeptWire.receipts(answer);
          callbacks.accept(() -> watcher.accept(receipts));
          return !receipts.waiting().isEmpty();
        });
  }

  /**
   * Hands the node a file of up to {@link KeptFile#MAX_BYTES}, and sends a kept message that stands
   * for it. It blocks, so no listener may call it.
   *
   * @throws IOException also if the node refuses
   */
  public Saved sendFile(
      Send caption, Duration keep, String name, InputStream in, LongConsumer bytesDone)
      throws IOException {
    String upload = nextRef();
    try {
      KeptFile file = files.upload(caption, keep, upload, name, in, bytesDone);
      return FileTransfers.await(
          sender.send(
              caption,
              keptFor(keep)
                  .put("upload", upload)
                  .put("name", name)
                  .put("bytes", file.bytes())
                  .put("sha256", file.sha256()),
              true));
    } catch (IOException | RuntimeException e) {
      session.get().cancel(caption.group(), upload);
      throw e;
    }
  }

  /**
   * Writes out the file of a message that the node holds, and checks its hash. It blocks, so no
   * listener may call it.
   *
   * @param patience how long to wait while parts are lacking and none comes
   * @throws IOException if what has been written is not the whole file
   */
  public KeptFile getFile(
      String group, String id, OutputStream out, Duration patience, LongConsumer bytesDone)
      throws IOException {
    return files.download(group, id, out, patience, bytesDone);
  }

  /** Makes a request that has one answer. */
  CompletableFuture<JsonNode> ask(ObjectNode request) {
    CompletableFuture<JsonNode> future = new CompletableFuture<>();
    session
        .get()
        .inquire(
            nextRef(),
            request,
            answer -> {
              KeptWire.failure(answer).ifPresent(future::completeExceptionally);
              if (answer != null) {
                future.complete(answer);
              }
              return false;
            });
    return future;
  }

  private String nextRef() {
    return REF_PREFIX + lastRef.incrementAndGet();
  }

  /** Adds to a request to join whether the client takes kept messages, and as which consumer. */
  ObjectNode joining(String group, ObjectNode request) {
    return consumers.get(group) instanceof KeptConsumer consumer
        ? consumer.joining(request)
        : request.put("kept", false);
  }

  /** Returns whether the client's listener is to do without this live kept message. */
  boolean takeLive(Event.Message delivery, JsonNode json) {
    KeptMessage message = KeptWire.message(json);
    callbacks.accept(() -> hearer.accept(new KeptEvent.Live(delivery, message)));
    List<Follower> following = followersOf(delivery.group());
    KeptConsumer consumer = consumers.get(delivery.group());
    if (consumer != null && replacements.isOutdated(json)) {
      consumer.skip(message);
    } else if (consumer != null) {
      consumer.tell(new KeptEvent.Live(delivery, message));
    }
    following.forEach(follower -> follower.onLive(message, KeptWire.order(json)));
    return consumer != null || !following.isEmpty();
  }

  /** Takes an event that answers no request. */
  void take(JsonNode json) {
    backlog.take(json);
  }

  private void afterAnAnswer(String group, Runnable task) {
    session
        .get()
        .inquire(
            nextRef(),
            KeptWire.request("belongs", group),
            answer -> {
              if (answer != null) {
                task.run();
              }
              return false;
            });
  }

  private void tell(JsonNode json) {
    if (consumers.get(Wire.text(json, "group")) instanceof KeptConsumer consumer) {
      if (replacements.isOutdated(json)) {
        consumer.skip(KeptWire.message(json));
      } else {
        consumer.take(json);
      }
    }
  }

  void onLeft(String group) {
    backlog.onLeft(group);
  }

  void onView(Event.View view) {
    replacements.onView(view.group());
    followersOf(view.group()).forEach(follower -> follower.onView(view));
  }

  private List<Follower> followersOf(String group) {
    return followers.stream().filter(follower -> follower.group.equals(group)).toList();
  }

  /** The node has gone away, and the client is not closed. */
  void onDisconnected() {
    isConnected = false;
    consumers.values().forEach(KeptConsumer::onDisconnected);
  }

  /** The client has a new connection. */
  void resume() {
    backlog.onReconnected();
    isConnected = true;
    followers.forEach(Follower::onReconnected);
    standing.forEach(Standing::open);
  }

  /** The client is closed. It disconnects once no kept message is half handled. */
  void close(Runnable disconnect) {
    handling.then(disconnect);
    standing.forEach(Standing::close);
  }
}
