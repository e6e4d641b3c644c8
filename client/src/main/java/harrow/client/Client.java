package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A program's connection to its node. Any thread may call it.
 *
 * {@snippet :
 * try (Client client = Client.connect(System.out::println)) {
 *   client.join("ops").join();
 *   Outcome outcome = client.send(Send.text("ops", "the bridge is out")).join();
 * }
 * }
 *
 * <p><b>Threads.</b> One thread calls the listener and completes the futures, in the node's order.
 * Code that runs on it must not wait for one of this client's futures.
 *
 * <p><b>Back-pressure.</b> While the listener runs, nothing more is read. One that falls too far
 * behind gets all that the node buffered and then {@link Event.Left}, never a silent gap. In the
 * other direction, {@link #send} waits while {@value #WINDOW} sends of the same priority have no
 * outcome, or while more of their bytes would be more than the node holds.
 *
 * <p><b>Reconnection.</b> If the node goes away, politely or not, open sends end {@link
 * Outcome.Unknown} and each group ends with {@link Event.Left}. When the node is back the client
 * joins those groups again, as a new member, and an {@link Event.Gap} says that it may have missed
 * messages.
 */
public final class Client implements AutoCloseable {
  /** How many sends of each priority may be waiting for their outcomes. */
  public static final int WINDOW = 512;

  private static final Duration REDIAL = Duration.ofMillis(250);

  /** Takes a send that has found room to the node. */
  private interface Route {
    CompletableFuture<Outcome> take(Send send);
  }

  private final Path socket;
  private final Consumer<Event> listener;
  private final LongSupplier clock;
  private final Map<Priority, Semaphore> windows = new ConcurrentHashMap<>();
  private final Map<Priority, Room> rooms = new ConcurrentHashMap<>();
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();
  private final Positions positions = new Positions();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread reader =
      Thread.ofPlatform().daemon().name("harrow-client").unstarted(this::serve);
  private volatile Session session;
  private volatile Runnable afterBatch = () -> {};
  private volatile Consumer<Absence> absences = _ -> {};
  private final Store store = new Store(this::session, this::call);
  private final Keeping keeping;

  private Client(Path socket, Consumer<Event> listener, LongSupplier clock) throws IOException {
    this.clock = clock;
    this.socket = socket;
    this.listener = listener;
    keeping = new Keeping(socket, this::session, this::keep, this::call);
    this.session =
        new Session(
            Connection.open(socket, clock),
            this::tell,
            this::tellAbsence,
            wanted,
            positions,
            store,
            keeping);
  }

  /** Connects to the node that {@link NodeSocket#find} finds. */
  public static Client connect(Consumer<Event> listener) throws IOException {
    return connect(NodeSocket.find(), listener);
  }

  /**
   * Connects to the node at this socket.
   *
   * @throws IOException if there is none, with a message that says what to do
   */
  public static Client connect(Path socket, Consumer<Event> listener) throws IOException {
    return connect(socket, listener, () -> System.nanoTime() / 1_000_000);
  }

  /**
   * Connects with a clock for {@linkplain Send#dated dates}, in place of {@link System#nanoTime}'s
   * milliseconds. Like the node's, it should run on while the machine is suspended.
   */
  public static Client connect(Path socket, Consumer<Event> listener, LongSupplier clockMs)
      throws IOException {
    Client client = new Client(socket, listener, clockMs);
    client.reader.start();
    return client;
  }

  /** Returns the node's name. */
  public String node() {
    return session.node();
  }

  /**
   * Returns whether the node has been given a peer, or has met a member in an earlier run. If such
   * a node is alone in a group and misses nobody, it may be new or emptied, and what it keeps then
   * reaches none of the members that it has yet to learn of.
   */
  public boolean expectsOthers() {
    return session.expectsOthers();
  }

  /**
   * Has the listener's thread run a task whenever it has handled all that it has read, before it
   * waits for more. It is the place to flush what the listener and the outcomes have buffered.
   */
  public void afterEachBatch(Runnable task) {
    afterBatch = task;
  }

  /**
   * Has the listener's thread say who is missing from each view, just before its {@link
   * Event.View}, and again whenever the node corrects that. Call it before joining. Read an outcome
   * with the latest for its own view: {@link #status} may already speak of a later one.
   */
  public void onAbsence(Consumer<Absence> hearer) {
    absences = absence -> call(() -> hearer.accept(absence));
  }

  private void tellAbsence(Absence absence) {
    absences.accept(absence);
  }

  /**
   * Joins a group, unless this client is already in it. The device then belongs to the group: the
   * others miss it whenever it is away, until it {@linkplain #resign resigns}.
   *
   * @return the membership's first view, or a {@link HarrowException} if the node refuses
   */
  public CompletableFuture<Event.View> join(String group) {
    return session.join(group, false);
  }

  /** Joins like {@link #join}, but only in passing, which does not make the device belong. */
  public CompletableFuture<Event.View> visit(String group) {
    return session.join(group, true);
  }

  /**
   * Ends the device's belonging to a group, and puts the node's clients out of it unless all are
   * visitors. It may be called again, to learn who has noted it since.
   *
   * @return once it is on the node's disk, some members that have noted it so far
   */
  public CompletableFuture<List<String>> resign(String group) {
    return session.resign(group);
  }

  /**
   * Fails unless the node says that the device belongs to the group. A program that joins again by
   * itself should ask this first, so that it undoes no {@linkplain #resign resignation}.
   */
  public CompletableFuture<Void> checkBelongs(String group) {
    return session.checkBelongs(group);
  }

  /**
   * Has the node read its credential again, and take it if it is a wider one.
   *
   * @return what the node is now granted, or a {@link HarrowException} if it refuses the credential
   */
  public CompletableFuture<List<String>> reload() {
    return session.reload();
  }

  /** Leaves a group politely. The node itself stays a member while any of its clients is one. */
  public synchronized CompletableFuture<Event.Left> leave(String group) {
    positions.forget(group);
    return session.leave(group);
  }

  /**
   * Sends to a joined group, first waiting for room in the window. Called from the listener, which
   * must never wait for that, it behaves as {@link #trySend}.
   *
   * @return the outcome; the future never fails
   */
  public CompletableFuture<Outcome> send(Send send) {
    return send(send, this::attempt);
  }

  private CompletableFuture<Saved> keep(Send send, ObjectNode fields, boolean mayWait) {
    CompletableFuture<Saved> saved = new CompletableFuture<>();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Consumer<JsonNode> onSaved =
        json ->
            saved.complete(
                new Saved(
                    Wire.text(json, "id"),
                    KeptWire.sent(json),
                    outcome,
                    json.path("repeat").asBoolean(),
                    json.path("may_repeat").asBoolean(),
                    json.path("may_have_lapsed").asBoolean(),
                    json.path("for_nobody").asBoolean()));
    Route route = checked -> session.send(checked, fields, onSaved);
    var _ =
        (mayWait ? send(send.resending(0), route) : trySend(send.resending(0), route))
            .thenAccept(result -> {
              if (!saved.isDone()) {
                saved.completeExceptionally(
                    result instanceof Outcome.Refused(String reason)
                        ? new HarrowException(reason, true)
                        : new HarrowException(
                            "the node went away or its disk failed, and it may or may not have kept it"));
              }
              outcome.complete(result);
            });
    return saved;
  }

  private CompletableFuture<Outcome> send(Send send, Route route) {
    if (Thread.currentThread().equals(reader)) {
      return trySend(send, route);
    }
    Room room = rooms.computeIfAbsent(send.priority(), Room::new);
    int bytes = Room.bytesOf(send);
    try {
      room.take(send.group(), bytes);
    } catch (InterruptedException e) {
      return interrupted();
    }
    return inWindow(send, route).whenComplete((_, _) -> room.release(send.group(), bytes)).copy();
  }

  private CompletableFuture<Outcome> inWindow(Send send, Route route) {
    try {
      window(send).acquire();
    } catch (InterruptedException e) {
      return interrupted();
    }
    return start(send, route);
  }

  private static CompletableFuture<Outcome> interrupted() {
    Thread.currentThread().interrupt();
    return refused("interrupted while waiting to send");
  }

  /** Sends like {@link #send}, but ends {@link Outcome.Refused} rather than wait for room. */
  public CompletableFuture<Outcome> trySend(Send send) {
    return trySend(send, this::attempt);
  }

  private CompletableFuture<Outcome> trySend(Send send, Route route) {
    return window(send).tryAcquire()
        ? start(send, route)
        : refused(WINDOW + " sends are already waiting");
  }

  /** Returns the way to the values, claims and wills of this client's groups. */
  public Store store() {
    return store;
  }

  /** Returns the way to kept messages, their receipts and files. */
  public Keeping keeping() {
    return keeping;
  }

  /** Asks the node for its groups, peers and counters. */
  public CompletableFuture<Status> status() {
    return session.status();
  }

  /** Has the node try {@code IP:PORT} for a few seconds. The result shows in {@link #status}. */
  public void probe(String address) {
    session.probe(address);
  }

  /**
   * Hands the node a statement from {@code harrow ca revoke}. Once taken it shows in {@link
   * #status}; one that the node rejects comes back as an {@link Event.Problem}.
   */
  public void revoke(byte[] statement) {
    session.revoke(statement);
  }

  /**
   * Disconnects for good. Open sends end unknown, and the listener is told nothing further. A kept
   * message that is being handled gets a few seconds to be acknowledged.
   */
  @Override
  public void close() {
    closed.countDown();
    keeping.close(() -> session.close());
  }

  private Semaphore window(Send send) {
    return windows.computeIfAbsent(send.priority(), _ -> new Semaphore(WINDOW, true));
  }

  private CompletableFuture<Outcome> start(Send send, Route route) {
    Payload payload = send.resends() > 0 ? Repeats.mark(send.payload()) : send.payload();
    int bytes = payload.bytes().length;
    CompletableFuture<Outcome> outcome =
        bytes > Payload.MAX_BYTES
            ? refused(bytes + " bytes is over the limit of " + Payload.MAX_BYTES + ": split it up")
            : send.resends() == 0 && Repeats.isMarked(payload)
                ? refused(
                    "receivers would take its beginning for a resend's mark: send it with resends")
                : route.take(send.withPayload(payload));
    // A copy, so that a caller who cancels it cannot skip the release.
    return outcome.whenComplete((_, _) -> window(send).release()).copy();
  }

  private CompletableFuture<Outcome> attempt(Send send) {
    return session
        .send(send)
        .thenCompose(outcome ->
            outcome instanceof Outcome.Unknown earlier && send.resends() > 0
                ? resend(send, earlier)
                : CompletableFuture.completedFuture(outcome));
  }

  private CompletableFuture<Outcome> resend(Send send, Outcome.Unknown earlier) {
    // An earlier copy did leave the node, so "refused" would no longer be true.
    return attempt(send.resending(send.resends() - 1))
        .thenApply(outcome ->
            switch (outcome) {
              case Outcome.Refused _ -> earlier;
              case Outcome.Unknown(boolean proved) ->
                  new Outcome.Unknown(proved && earlier.proved());
              case Outcome.Confirmed _ -> outcome;
            });
  }

  private static CompletableFuture<Outcome> refused(String reason) {
    return CompletableFuture.completedFuture(new Outcome.Refused(reason));
  }

  private void serve() {
    do {
      session.run(() -> call(afterBatch));
    } while (redial());
  }

  private boolean redial() {
    while (!closedWithin(REDIAL)) {
      try {
        resume(Connection.open(socket, clock));
        return true;
      } catch (IOException stillDown) {
        // Until the client is closed.
      }
    }
    return false;
  }

  /** Under the lock, so that a group which is being left is not joined again. */
  private synchronized void resume(Connection connection) {
    session =
        new Session(connection, this::tell, this::tellAbsence, wanted, positions, store, keeping);
    if (isClosed()) {
      session.close();
    }
    for (String group : wanted) {
      var _ = session.join(group);
    }
    keeping.resume();
  }

  private Session session() {
    return session;
  }

  private void tell(Event event) {
    positions.note(event);
    if (event instanceof Event.Left left) {
      keeping.onLeft(left.group());
    } else if (event instanceof Event.Disconnected && !isClosed()) {
      keeping.onDisconnected();
    }
    call(() -> listener.accept(event));
  }

  private void call(Runnable callback) {
    if (isClosed()) {
      return;
    }
    try {
      callback.run();
    } catch (Throwable e) {
      // A listener's bug is reported, but must not strand the futures that this thread completes.
      reader.getUncaughtExceptionHandler().uncaughtException(reader, e);
    }
  }

  private boolean isClosed() {
    return closed.getCount() == 0;
  }

  private boolean closedWithin(Duration wait) {
    try {
      return closed.await(wait.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      // Only a callback interrupts this thread, and only closing ends it.
      return isClosed();
    }
  }
}
