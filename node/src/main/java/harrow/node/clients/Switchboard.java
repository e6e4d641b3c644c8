package harrow.node.clients;

import harrow.crypto.Authority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Connects a node's clients to its protocol. One thread drives it: any number of requests, and of
 * datagrams to {@link #protocol}, then {@link #advance} in place of the protocol's own.
 */
public final class Switchboard {
  /** Where the protocol's events go, and whether a group's clients can take another. */
  public record Listeners(Consumer<Event> events, Predicate<String> hasRoom)
      implements Consumer<Event> {
    @Override
    public void accept(Event event) {
      events.accept(event);
    }
  }

  /** Where the protocol's memory goes. */
  public interface Disk {
    /** Says later, on the driving thread, whether all that was to be remembered has been saved. */
    void whenSaved(Consumer<Boolean> saved);
  }

  /** Where the node's credential comes from. */
  public interface Reloader {
    /** Says later, on the driving thread, what the node is now granted or why nothing changed. */
    void reload(Consumer<List<String>> granted, Consumer<String> failed);
  }

  static final String STOPPING = "the node is stopping";
  private static final String LOST = "this node's latest credential was not granted the group ";
  private static final String NOT_JOINED = "this client has not joined ";

  private final Map<String, Seat> seats = new LinkedHashMap<>();
  private final List<Session> sessions = new ArrayList<>();
  private final Sends sends = new Sends(this::review);
  private Predicate<String> isLost = _ -> false;
  private final NamedSeats named = new NamedSeats();
  private final Joins openJoins = new Joins(sessions, this::holds);
  private final Returns returns;
  private final Protocol protocol;
  private final Disk disk;
  private final Shutdown shutdown;
  private long lastSessionId;
  private @Nullable StoreDesk store;
  private ToLongFunction<String> keepChatS = _ -> 0;
  private Consumer<String> joins = _ -> {};
  private Reloader reloader = (_, failed) -> failed.accept("this node has no credential on disk");

  /** Seats are looked at only when something has changed for them, not on every cycle. */
  private long tendAtUs = Long.MAX_VALUE;

  /**
   * Starts a protocol and takes charge of it.
   *
   * @param start makes the protocol, given where its events must go
   */
  public Switchboard(Function<Listeners, Protocol> start) {
    this(start, saved -> saved.accept(true));
  }

  /** The same, for a node whose disk can be slow or fail. */
  public Switchboard(Function<Listeners, Protocol> start, Disk disk) {
    this.disk = disk;
    protocol = start.apply(new Listeners(this::hear, this::hasRoom));
    returns = new Returns(protocol);
    shutdown = new Shutdown(protocol, seats.values(), sessions);
  }

  /**
   * Gives the node a store. Call it before anything else; without one, its requests are rejected.
   */
  public void useStore(Store records, Authority authority, Entropy entropy) {
    store = new StoreDesk(this, sends, protocol.bulk(), records, authority, entropy);
    store.start();
  }

  /** The device has been in a group before this run, whatever its state directory shows. */
  public void onEarlierJoin() {
    returns.onEarlierJoin();
  }

  public void reloadWith(Reloader source) {
    reloader = source;
  }

  /** Tells the listener of each group that a client has joined. It may not call back. */
  public void whenJoined(Consumer<String> listener) {
    joins = listener;
  }

  /** Takes the operator's wish for each group, which clients learn from the status. */
  public void keepChats(ToLongFunction<String> seconds) {
    keepChatS = seconds;
  }

  /** The groups of which there is something to say, whether or not the node is in them. */
  public List<StoreUsage> stores() {
    return store == null ? List.of() : store.outputs.usage(seats.keySet(), keepChatS);
  }

  /** Adds the sends that wait in the node to those that the protocol holds. */
  public Status withHeld(Status status) {
    return Held.addTo(
        status,
        group ->
            (seats.get(group) instanceof Seat seat ? seat.held() : Held.NONE)
                .plus(store == null ? Held.NONE : store.held(group)));
  }

  public Protocol protocol() {
    return protocol;
  }

  /**
   * Joins a group, and stays in it while no client is attached.
   *
   * @throws IllegalArgumentException if the group is not granted, or cannot be joined just now
   */
  public void stayIn(long nowUs, String group) {
    if (shutdown.hasBegun()) {
      throw new IllegalArgumentException(STOPPING);
    } else if (isLost.test(group)) {
      throw new IllegalArgumentException(LOST + group);
    }
    tendSoon();
    seat(group).stand(nowUs);
    named.onStanding(group);
  }

  /**
   * The node stays in those groups again when a client's join has ended a leave.
   *
   * @param hasLeft is told of each request to leave a group, or to belong to one
   */
  public void stayAfterJoins(Predicate<String> isNamed, BiConsumer<String, Boolean> hasLeft) {
    named.name(isNamed, hasLeft);
  }

  /** G17: the node visits those groups only to leave them, or to hand over what it has saved. */
  public void windUp(Predicate<String> isNoLongerGranted) {
    isLost = isNoLongerGranted;
  }

  /** Why no client may speak in that group or read it, even on a visit; null if they may. */
  @Nullable String barTo(String group) {
    return isLost.test(group) ? LOST + group : null;
  }

  /** Ends the node's membership of a group, and puts its clients out. The device still belongs. */
  public void vacate(long nowUs, String group, String reason) {
    if (seats.get(group) instanceof Seat seat) {
      seat.vacate(nowUs, reason);
      tendSoon();
    }
  }

  public Session connect(Outlet outlet) {
    Session session = new Session(++lastSessionId, outlet);
    sessions.add(session);
    return session;
  }

  /** The client is gone, which leaves all its groups. */
  public void disconnect(long nowUs, Session session) {
    session.disconnect();
    returns.onDisconnect(session);
    sessions.remove(session);
    leaveAll(nowUs, session, "disconnected");
  }

  public void handle(long nowUs, Session session, Request request) {
    switch (request) {
      case Request.Send send -> send(nowUs, session, send);
      case Request.Join join -> join(nowUs, session, join);
      case Request.AskBelongs(String group, String ref) -> session.tell(belonging(group, ref));
      case Request.Belong belong -> belong(nowUs, session, belong);
      case Request.Leave leave -> leave(nowUs, session, leave.group());
      case Request.ForStore(StoreRequest asked) when store != null ->
          store.handle(nowUs, session, asked);
      case Request.ForStore _ ->
          session.tell(new Notice.Rejected("this node has no store", null, null));
      case Request.Resign resign -> resign(nowUs, session, resign);
      case Request.Status asked -> report(nowUs, session, asked);
      case Request.Revoke revoke -> revoke(nowUs, session, revoke.statement());
      case Request.Reload reload -> reload(session, reload.ref());
      case Request.Probe probe -> probe(nowUs, session, probe);
    }
  }

  /** Does all that is due, here and in the protocol, and returns when to be called next. */
  public long advance(long nowUs) {
    long nextUs = judgePaces(nowUs);
    if (store != null) {
      store.advance(nowUs);
    }
    if (tendAtUs <= nowUs) {
      tendSeats(nowUs);
    }
    nextUs = Math.min(nextUs, protocol.advance(nowUs));
    nextUs = Math.min(nextUs, returns.advance(nowUs, this::tellOfReturn));
    nextUs = Math.min(nextUs, shutdown.advance(nowUs));
    long ownUs = store == null ? tendAtUs : Math.min(tendAtUs, store.dueUs());
    return Math.min(nextUs, Math.max(nowUs, ownUs));
  }

  /** Leaves every group politely, and joins no more. Advance until {@link #hasStopped}. */
  public void stop(long nowUs) {
    shutdown.begin(nowUs, store);
    var _ = shutdown.advance(nowUs);
  }

  public boolean isStopping() {
    return shutdown.hasBegun();
  }

  /** Whether every group has said {@code left}, and every request has had its answer. */
  public boolean hasStopped() {
    return shutdown.isOver();
  }

  private void report(long nowUs, Session session, Request.Status asked) {
    Notice report =
        new Notice.Report(
            withHeld(protocol.status(nowUs, asked.withGroups(), asked.withPeers())), stores());
    String noRoom = "the node has no room for the status, since its clients have left much unread";
    session.tell(session.canHold(report) ? report : new Notice.Rejected(noRoom, null, null));
  }

  private void join(long nowUs, Session session, Request.Join request) {
    String group = request.group();
    if (store != null) {
      store.review(nowUs, group);
    }
    Seat seat = seat(group);
    if (shutdown.hasBegun() || seat.holds(session)) {
      String reason = shutdown.hasBegun() ? STOPPING : "this client has already joined " + group;
      session.tell(new Notice.Rejected(reason, group, null));
    } else if (isLost.test(group) && !(request.passing() && session.isWindingUp(group))) {
      session.tell(new Notice.Rejected(LOST + group, group, null));
    } else if (!openJoins.hasRoomFor(session, group)) {
      session.tell(new Notice.Rejected(Joins.TOO_MANY, group, null));
    } else {
      boolean wantsKept = request.kept() && !isLost.test(group);
      session.setDeaf(group, isLost.test(group));
      session.wantKept(group, wantsKept);
      boolean isUnsaid = request.after().equals(Optional.of(Position.UNSAID));
      boolean seemsNew = isUnsaid && !returns.mayBeReturning(group, request.passing());
      if (!seemsNew) {
        request.after().ifPresent(heard -> session.positions.put(group, heard));
      }
      seat.join(nowUs, session, request.passing());
      if (isUnsaid && seat.holds(session)) {
        returns.onJoin(session, group, request.passing());
      }
      if (seemsNew && seat.holds(session)) {
        returns.doubt(nowUs, session, group);
      }
      // A join that was refused must leave nothing behind.
      session.wantKept(group, wantsKept && seat.holds(session));
      if (store != null && wantsKept && seat.holds(session)) {
        store.onConsumer(session, request);
      }
      if (seat.holds(session)) {
        session.remember(group);
        joins.accept(group);
        if (!request.passing()) {
          named.onBelonging(group);
        }
      }
    }
    tendSoon();
  }

  private void tellOfReturn(Session session, String group) {
    if (seats.get(group) instanceof Seat seat) {
      seat.tellOfReturn(session);
    }
  }

  private Notice belonging(String group, String ref) {
    String reason =
        "this device %sdoes not belong to %s"
            .formatted(protocol.hasLeft(group) ? "has left, and " : "", group);
    return protocol.belongs(group)
        ? new Notice.Belongs(group, ref)
        : new Notice.Rejected(reason, group, ref);
  }

  private void belong(long nowUs, Session session, Request.Belong request) {
    String group = request.group();
    if (isLost.test(group)) {
      session.tell(new Notice.Rejected(LOST + group, group, request.ref()));
    } else if (seats.get(group) instanceof Seat seat && seat.holds(session)) {
      seat.endVisit(nowUs, session, new Notice.Belongs(group, request.ref()));
      named.onBelonging(group);
      tendSoon();
    } else {
      session.tell(new Notice.Rejected(NOT_JOINED + group, group, request.ref()));
    }
  }

  private void leave(long nowUs, Session session, String group) {
    Seat seat = seats.get(group);
    if (seat == null || !seat.holds(session)) {
      session.tell(new Notice.Rejected(NOT_JOINED + group, group, null));
    } else {
      returns.onLeave(session, group);
      seat.leave(nowUs, session, Seat.REQUESTED);
      tendSoon();
    }
  }

  private void send(long nowUs, Session session, Request.Send request) {
    if (admit(session, request) instanceof Send send
        && (store == null || !store.delays(nowUs, session, request.group(), send))) {
      dispatch(nowUs, session, request.group(), send);
    }
  }

  /** Opens the account of a request that is owed an outcome. Returns null if it has refused it. */
  @Nullable Send admit(Session session, Request.Send request) {
    return admit(session, request, false);
  }

  @Nullable Send admit(Session session, Request.Send request, boolean hasOwnRoom) {
    String group = request.group();
    boolean room = hasOwnRoom || sends.hasRoomFor(session, request.priority());
    Send send = sends.open(session, request);
    Seat seat = seats.get(group);
    int size = send.payload().bytes().length;
    if (seat == null || !seat.holds(session)) {
      sends.refuse(
          group, send, shutdown.hasBegun() ? STOPPING : "join " + group + " before sending to it");
    } else if (barTo(group) instanceof String bar) {
      sends.refuse(group, send, bar);
    } else if (sends.isBehindAFailure(send)) {
      sends.refuse(group, send, Chains.BROKEN);
    } else if (size > Payload.MAX_BYTES) {
      sends.refuse(
          group, send, "the payload is " + size + " bytes; the limit is " + Payload.MAX_BYTES);
    } else if (!room) {
      sends.refuse(group, send, "too many sends are open; wait for their outcomes");
    } else {
      return send;
    }
    return null;
  }

  void dispatch(long nowUs, Session session, String group, Send send) {
    if (!(seats.get(group) instanceof Seat seat) || !seat.holds(session)) {
      sends.refuse(group, send, "left the group first");
    } else if (sends.isBehindAFailure(send)) {
      sends.refuse(group, send, Chains.BROKEN);
    } else if (seat.send(nowUs, store == null ? send : store.nameClaims(group, send))) {
      tendSoon();
    }
  }

  List<Session> hearersOfKept(String group) {
    return sessions.stream().filter(session -> session.hearsKept(group)).toList();
  }

  /** Whether the node would stay in the group without that client. */
  public boolean isWantedBesides(Session session, String group) {
    return seats.get(group) instanceof Seat seat && seat.isWantedBesides(session);
  }

  boolean holds(Session session, String group) {
    return seats.get(group) instanceof Seat seat && seat.holds(session);
  }

  /** Whether the client has joined, and must wait for the node's last membership to end. */
  boolean awaitsMembership(Session session, String group) {
    return seats.get(group) instanceof Seat seat && seat.isAwaitedBy(session);
  }

  private Event.Outcome review(Event.Outcome outcome) {
    return store == null ? outcome : store.onOutcome(outcome);
  }

  private void resign(long nowUs, Session session, Request.Resign request) {
    String group = request.group();
    if (hasStopped()) {
      session.tell(new Notice.Rejected(STOPPING, group, request.ref()));
      return;
    }
    try {
      Notice resigned = new Notice.Resigned(group, request.ref(), protocol.resign(nowUs, group));
      session.resigned = group;
      named.onResigned(group);
      if (seats.get(group) instanceof Seat seat) {
        seat.resign(nowUs);
        tendSoon();
      }
      String unsaved = "the leave is spreading, but this node's disk could not save it";
      tellOnceSaved(session, resigned, new Notice.Rejected(unsaved, group, request.ref()));
    } catch (IllegalArgumentException refusal) {
      session.tell(new Notice.Rejected(String.valueOf(refusal.getMessage()), group, request.ref()));
    }
  }

  private void tellOnceSaved(Session session, Notice success, Notice failure) {
    Consumer<Notice> answer = session.awaitDisk(failure);
    disk.whenSaved(saved -> answer.accept(saved ? success : failure));
  }

  private void reload(Session session, @Nullable String ref) {
    Notice stopped = new Notice.Rejected(STOPPING, null, ref);
    if (hasStopped()) {
      session.tell(stopped);
      return;
    }
    Consumer<Notice> answer = session.awaitDisk(stopped);
    reloader.reload(
        grants -> answer.accept(new Notice.Reloaded(ref, grants)),
        reason -> answer.accept(new Notice.Rejected(reason, null, ref)));
  }

  private void revoke(long nowUs, Session session, byte[] statement) {
    if (hasStopped()) {
      // It could be neither saved nor passed on.
      session.tell(new Notice.Rejected(STOPPING, null, null));
      return;
    }
    try {
      protocol.revoke(nowUs, statement);
      String unsaved = "it is in force and spreading, but this node's disk could not save it";
      tellOnceSaved(session, new Notice.Revoked(), new Notice.Rejected(unsaved, null, null));
    } catch (IllegalArgumentException refusal) {
      session.tell(new Notice.Rejected(String.valueOf(refusal.getMessage()), null, null));
    }
  }

  private void probe(long nowUs, Session session, Request.Probe probe) {
    try {
      protocol.probe(nowUs, session.id, probe.address());
    } catch (IllegalArgumentException refusal) {
      session.tell(new Notice.Rejected(String.valueOf(refusal.getMessage()), null, null));
    }
  }

  private void hear(Event event) {
    Seat seat = seats.get(event.group());
    if (seat == null) {
      throw new IllegalStateException("an event for a group not joined: " + event.group());
    }
    if (seat.hear(store == null ? event : store.hear(event))) {
      tendSoon();
    }
  }

  private boolean hasRoom(String group) {
    Seat seat = seats.get(group);
    return seat == null || seat.hasRoom();
  }

  private long judgePaces(long nowUs) {
    long nextUs = Long.MAX_VALUE;
    for (Session session : sessions) {
      boolean wasHoldingUp = session.pace.holdingUp();
      switch (session.pace.judge(nowUs, session.backlogBytes(), session.allowanceBytes())) {
        case KEEPING_UP -> {}
        case HOLDING_UP -> nextUs = Math.min(nextUs, session.pace.patienceEndsUs());
        case TOO_SLOW -> leaveAll(nowUs, session, Audience.SLOW);
      }
      if (wasHoldingUp != session.pace.holdingUp()) {
        tendSoon();
      }
    }
    return nextUs;
  }

  private void leaveAll(long nowUs, Session session, String reason) {
    for (Seat seat : seats.values()) {
      seat.leave(nowUs, session, reason);
    }
    tendSoon();
  }

  private void tendSeats(long nowUs) {
    if (store != null) {
      store.review(nowUs);
    }
    tendAtUs = Long.MAX_VALUE;
    for (Seat seat : seats.values()) {
      long nextUs = seat.tend(nowUs);
      tendAtUs = Math.min(tendAtUs, nextUs);
    }
    if (!shutdown.hasBegun()) {
      named.tend(nowUs, seats);
    }
    seats.values().removeIf(Seat::isIdle);
  }

  private void tendSoon() {
    tendAtUs = Long.MIN_VALUE;
  }

  private Seat seat(String group) {
    return seats.computeIfAbsent(group, name -> new Seat(name, protocol, sends));
  }
}
