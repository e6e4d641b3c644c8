package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Client}'s way to kept messages, their receipts and files. Any thread may call it, and
 * its listeners run on the client's.
 *
 * <p>A future fails with a {@link HarrowException} if the node refuses, or goes away first. After a
 * refusal nothing was kept.
 */
public final class Keeping {
  static final String REF_PREFIX = "k";

  /** A node that is killed may tell the last few messages again, and so many ids are remembered. */
  private static final int REMEMBERED = 16 << 10;

  /** Sends with more fields, within the client's window. */
  interface Sender {
    CompletableFuture<Saved> send(Send send, ObjectNode fields, boolean mayWait);
  }

  private final Supplier<Session> session;
  private final Sender sender;
  private final Consumer<Runnable> callbacks;
  private final AtomicLong lastRef = new AtomicLong();
  private final Map<String, Consumer<KeptEvent>> listeners = new ConcurrentHashMap<>();
  private final Set<Standing> standing = ConcurrentHashMap.newKeySet();
  private final Map<Standing, String> followed = new ConcurrentHashMap<>();

  /** Only the listener's thread uses it. */
  private final SequencedSet<String> heard = new LinkedHashSet<>();

  Keeping(Supplier<Session> session, Sender sender, Consumer<Runnable> callbacks) {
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
   * Tells the listener of a group's kept messages as early as can be: live ones in their view, and
   * those that no client of this node has had. Call it before joining. A live one may overtake
   * earlier ones that are still being fetched.
   */
  public void listen(String group, Consumer<KeptEvent> listener) {
    listeners.put(group, listener);
  }

  /** Undoes {@link #listen}. Call it only outside the group. */
  public void stopListening(String group) {
    listeners.remove(group);
  }

  /**
   * Tells the follower of every kept message after the cursor, once and in its author's order, and
   * then of each new one as it reaches the disk. The client's listener no longer gets the live
   * ones.
   *
   * @param after the cursor of an earlier event, or empty for all that the node holds
   */
  public Subscription follow(String group, String after, Consumer<KeptEvent> follower) {
    AtomicReference<String> cursor = new AtomicReference<>(after);
    Standing subscription =
        new Standing(
            () ->
                KeptWire.request("follow", group)
                    .put("after", "".equals(cursor.get()) ? null : cursor.get()),
            answer -> {
              cursor.set(answer.path("cursor").asText(cursor.get()));
              KeptWire.event(answer)
                  .ifPresent(event -> callbacks.accept(() -> follower.accept(event)));
              return KeptWire.failure(answer).isEmpty();
            });
    followed.put(subscription, group);
    return subscription.begin();
  }

  /** Gives every kept message that the node holds, by the time of sending. */
  public CompletableFuture<Void> log(String group, Consumer<KeptMessage> each) {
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
              done.complete(true);
              return false;
            });
    return done.thenAccept(_ -> {});
  }

  /** Says who is known so far to have a message, and has the node ask the others. */
  public CompletableFuture<Receipts> receipts(String group, String id) {
    return ask(KeptWire.request("receipts", group).put("id", id)).thenApply(KeptWire::receipts);
  }

  /**
   * Says who has a message, at once and at each change, until all have it or the node no longer
   * does.
   */
  public Subscription watchReceipts(String group, String id, Consumer<Receipts> watcher) {
    return new Standing(
            () -> KeptWire.request("receipts", group).put("id", id).put("follow", true),
            answer -> {
              if (KeptWire.failure(answer).isPresent()) {
                return false;
              }
              Receipts receipts = KeptWire.receipts(answer);
              callbacks.accept(() -> watcher.accept(receipts));
              return !receipts.waiting().isEmpty();
            })
        .begin();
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
      KeptFile file = new FileTransfers(this).upload(caption, keep, upload, name, in, bytesDone);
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
    return new FileTransfers(this).download(group, id, out, patience, bytesDone);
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

  boolean listensTo(String group) {
    return listeners.containsKey(group);
  }

  /** Returns whether the client's listener is to do without this live kept message. */
  boolean takeLive(Event.Message delivery, JsonNode json) {
    tell(delivery.group(), new KeptEvent.Live(delivery, KeptWire.message(json)), json);
    return listensTo(delivery.group()) || followed.containsValue(delivery.group());
  }

  /** Takes an event that answers no request. */
  void take(JsonNode json) {
    KeptWire.event(json).ifPresent(event -> tell(Wire.text(json, "group"), event, json));
  }

  private void tell(String group, KeptEvent event, JsonNode json) {
    if (!(listeners.get(group) instanceof Consumer<KeptEvent> listener)
        || heard.contains(Wire.text(json, "id"))) {
      return;
    }
    // An id that is not proved may be another member's way to silence the true message.
    if (json.path("proved").asBoolean()
        && heard.add(Wire.text(json, "id"))
        && heard.size() > REMEMBERED) {
      heard.removeFirst();
    }
    callbacks.accept(() -> listener.accept(event));
  }

  /** The client has a new connection. */
  void resume() {
    standing.forEach(Standing::open);
  }

  /** A request that is made again on each connection. */
  private final class Standing implements Subscription {
    private final String ref = nextRef();
    private final Supplier<ObjectNode> request;
    private final Predicate<JsonNode> wantsMore;
    private @Nullable Session openAt;

    Standing(Supplier<ObjectNode> request, Predicate<JsonNode> wantsMore) {
      this.request = request;
      this.wantsMore = wantsMore;
    }

    Standing begin() {
      standing.add(this);
      open();
      return this;
    }

    synchronized void open() {
      Session current = session.get();
      if (!current.equals(openAt) && standing.contains(this)) {
        openAt = current;
        current.inquire(
            ref,
            request.get(),
            answer -> {
              if (answer != null && !wantsMore.test(answer)) {
                forget();
              }
              return standing.contains(this);
            });
      }
    }

    private void forget() {
      standing.remove(this);
      followed.remove(this);
    }

    @Override
    public synchronized void close() {
      if (standing.contains(this) && openAt != null) {
        openAt.cancel(Wire.text(request.get(), "group"), ref);
      }
      forget();
    }
  }
}
