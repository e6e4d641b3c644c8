package harrow.web.talk;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.HarrowException;
import harrow.client.KeptEvent;
import harrow.client.Repeats;
import harrow.client.Status;
import harrow.crypto.Names;
import harrow.web.people.Person;
import harrow.web.talk.NodeState.Health;
import harrow.web.talk.Presence.Phase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The one client of the node, on behalf of all pages. Make and call it on its thread. */
public final class Desk implements AutoCloseable {
  /** What comes of a page's asking to go back into a group. */
  public enum Resumption {
    JOINING,
    OUTSIDE,
    NOT_NOW
  }

  /** Beyond this many, events wait in the node, which reports a gap if it has to drop us. */
  private static final int MOST_QUEUED_EVENTS = 256;

  private final Semaphore queue = new Semaphore(MOST_QUEUED_EVENTS);
  private final Map<String, Room> rooms = new TreeMap<>();
  private final Repeats repeats = new Repeats();
  private final List<String> only;
  private final Feed feed;
  private final ScheduledExecutorService thread;
  private final Consumer<String> log;
  private final NodeState state;
  private final Posts posts;
  private final Client client;
  private final Asker asker;
  private final Handover handover;
  private List<String> grants = List.of();

  /** Serves only the groups given, or if there are none, all that the node may be in. */
  public Desk(
      Path socket,
      List<String> only,
      Duration keep,
      Feed feed,
      ScheduledExecutorService thread,
      Consumer<String> log)
      throws IOException {
    this.only = only;
    this.feed = feed;
    this.thread = thread;
    this.log = log;
    client = Client.connect(socket, event -> pass(() -> on(event)));
    state = new NodeState(feed);
    posts = new Posts(feed);
    asker = new Asker(client, thread, this::onStatus, () -> state.become(Health.SILENT));
    handover = new Handover(client, keep, thread, InstantSource.system(), log);
    client.onAbsence(absence -> pass(() -> room(absence.group()).onAbsence(absence)));
    client
        .store()
        .listen(
            live -> pass(() -> room(live.value().group()).onValue(live.message(), live.value())));
    only.forEach(group -> join(room(group)));
  }

  public String node() {
    return client.node();
  }

  /**
   * Joins a group at a person's wish. Only the operator may name one that is not on offer.
   *
   * @throws IllegalArgumentException saying why not
   */
  public void join(Person person, String group) {
    if (person.isOperator() && only.isEmpty() && !rooms.containsKey(group)) {
      Names.checkGroup(group);
      if (!isGranted(group)) {
        throw new IllegalArgumentException(
            node() + " is granted only " + String.join(", ", grants));
      }
      join(room(group));
    } else if (roomFor(person, group) instanceof Room room && !room.presence.isMember()) {
      join(room);
    }
  }

  private boolean isGranted(String group) {
    return grants.stream().anyMatch(grant -> Names.matches(grant, group));
  }

  private void join(Room room) {
    if (!room.isListenedTo) {
      listen(room);
      follow(room);
    }
    room.presence.enter(Phase.JOINING, "");
    var _ =
        client
            .join(room.group)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                    Phase next =
                        state.health() == Health.DOWN
                                || HarrowException.PASSING.contains(
                                    String.valueOf(cause.getMessage()))
                            ? Phase.OFFERED
                            : Phase.CLOSED;
                    room.presence.enter(next, String.valueOf(cause.getMessage()));
                    log.accept("could not join " + room.group + ": " + cause.getMessage());
                  }
                },
                thread);
  }

  /** Goes back into a group that an earlier run was in, unless the device has left it since. */
  public void resume(Person person, String group, Consumer<Resumption> answer) {
    Names.checkGroup(group);
    if (!person.mayUse(group) || !(only.isEmpty() || only.contains(group))) {
      answer.accept(Resumption.OUTSIDE);
      return;
    }
    var _ =
        client
            .checkBelongs(group)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (grants.isEmpty() || state.health() != Health.UP) {
                    answer.accept(Resumption.NOT_NOW);
                  } else if (failure == null) {
                    joinIfOffered(group);
                    answer.accept(Resumption.JOINING);
                  } else {
                    answer.accept(Resumption.OUTSIDE);
                  }
                },
                thread);
  }

  /**
   * Takes a line, whose fate the feed then tells. Returns false if the page should try again later.
   *
   * @throws IllegalArgumentException if the person may not use its group
   */
  public boolean say(Person author, Typed typed) {
    if (posts.has(author, typed)) {
      return true;
    }
    Room room = roomFor(author, typed.group());
    if (state.health() != Health.UP
        || !room.presence.isMember()
        || !room.sending.hasRoomFor(author, typed.urgent())) {
      return false;
    }
    posts.take(author, typed).ifPresent(post -> handover.send(room, post, typed));
    return true;
  }

  /** Asks who has the lines that are still owed. The node forgets that when they expire. */
  public void gatherReceipts() {
    rooms.values().forEach(room -> room.tallies.ask());
  }

  /**
   * Returns the size of a line's file.
   *
   * @throws IllegalArgumentException if there is none that this person may have
   */
  public long fileBytes(Person person, String group, String id) {
    if (roomFor(person, group).transcript.find(id) instanceof Entry line
        && line.fields.has("file")) {
      return line.fields.path("file").path("bytes").asLong();
    }
    throw new IllegalArgumentException("the page holds no such file");
  }

  /**
   * Fails if the node lacks some of the file. It blocks, so unlike the rest it needs another
   * thread.
   */
  public byte[] readFile(String group, String id) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    var _ = client.keeping().getFile(group, id, file, Duration.ZERO, _ -> {});
    return file.toByteArray();
  }

  /** Takes no more lines. */
  public void stop() {
    state.become(Health.STOPPING);
  }

  /** Whether every line that was taken has its outcome in the feed. */
  public boolean isIdle() {
    return rooms.values().stream().allMatch(room -> room.sending.isIdle());
  }

  @Override
  public void close() {
    client.close();
  }

  /** From the start in every run, so no stop loses a line. Rooms and pages know each by its id. */
  private void follow(Room room) {
    room.isFollowed = true;
    var _ =
        client
            .keeping()
            .follow(room.group, "", event -> pass(() -> room.onKept(event, node())))
            .ended()
            .whenCompleteAsync((_, _) -> room.isFollowed = false, thread);
  }

  private void listen(Room room) {
    room.isListenedTo = true;
    client
        .keeping()
        .listen(
            room.group,
            "harrow web",
            event -> {
              if (event instanceof KeptEvent.Live) {
                pass(() -> room.onKept(event, node()));
              }
            });
  }

  /** Runs on the client's thread. */
  private void pass(Runnable handling) {
    queue.acquireUninterruptibly();
    try {
      thread.execute(() -> {
        queue.release();
        handling.run();
      });
    } catch (RejectedExecutionException _) {
      // The server has closed while this event was on its way.
      queue.release();
    }
  }

  private void on(Event event) {
    switch (event) {
      case Event.Connected _ -> asker.ask();
      case Event.Disconnected _ -> state.become(Health.DOWN);
      case Event.View view -> {
        room(view.group()).onView(view);
        asker.ask();
      }
      case Event.Gap gap -> {
        room(gap.group()).onGap(gap);
        asker.ask();
      }
      case Event.Rekeying(String group) -> room(group).presence.rekey();
      case Event.Message heard ->
          repeats.admit(heard).ifPresent(once -> room(once.group()).onMessage(once, node()));
      case Event.Forgery forgery -> room(forgery.group()).onForgery(forgery);
      case Event.Left left -> onLeft(room(left.group()), left);
      case Event.Problem(String reason) -> log.accept("the node says: " + reason);
    }
  }

  private void onLeft(Room room, Event.Left left) {
    if (left.reason().equals(Event.Left.SLOW)) {
      join(room);
    } else {
      room.presence.enter(left.nodeWentAway() ? Phase.JOINING : Phase.CLOSED, left.reason());
    }
  }

  private void onStatus(Status status) {
    grants = status.grants();
    state.become(status.selfRevoked() ? Health.REVOKED : Health.UP);
    only.forEach(this::joinIfOffered);
    if (only.isEmpty()) {
      discover(status);
    }
    List<String> revoked =
        status.revoked().stream().filter(name -> !status.reissued().containsKey(name)).toList();
    for (Status.Group group : status.groups()) {
      if (rooms.get(group.group()) instanceof Room room) {
        room.onStatus(group, revoked);
      }
    }
    for (Room room : rooms.values()) {
      room.presence.grant(isGranted(room.group));
      room.proofs.review(status.revokedUpTo());
      if (room.isListenedTo && !room.isFollowed) {
        follow(room);
      }
    }
  }

  /** A join makes the device belong, so unasked it joins only where the device belongs already. */
  private void discover(Status status) {
    for (Status.Group group : status.groups()) {
      if (group.phase().equals("open") && !group.passing().contains(status.node())) {
        joinIfOffered(group.group());
      }
    }
    // A pattern is no group, and a fleet group holds only what nodes say to each other.
    grants.stream().filter(grant -> !grant.matches(".*[*?].*|fleet\\..*")).forEach(this::room);
  }

  private void joinIfOffered(String group) {
    if (room(group).presence.phase() == Phase.OFFERED) {
      join(room(group));
    }
  }

  private Room roomFor(Person person, String group) {
    if (person.mayUse(group) && rooms.get(group) instanceof Room room) {
      return room;
    }
    throw new IllegalArgumentException("this page does not serve you that group");
  }

  private Room room(String group) {
    return rooms.computeIfAbsent(
        group, _ -> new Room(group, feed, posts, client.keeping(), thread));
  }
}
