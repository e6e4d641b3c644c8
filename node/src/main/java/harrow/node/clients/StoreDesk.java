package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Event;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.wire.MalformedException;
import harrow.store.Authors;
import harrow.store.Claimed;
import harrow.store.LiveRecord;
import harrow.store.RecordKind;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connects the store to the clients and to the protocol, on the driving thread. A group in which
 * nobody uses the store has nothing here.
 */
final class StoreDesk implements Bulk.Listener {
  /**
   * A round looks at every group, so the next waits a millisecond for each so many of them. Rounds
   * then take a tenth of the thread at most.
   */
  private static final int GROUPS_FOR_MS = 64;

  final WatchedStore store;
  final Sends sends;
  final Switchboard switchboard;
  final StoreJobs jobs;
  final StoreOutputs outputs;
  final ClaimBudget claims = new ClaimBudget();
  final Pages pages = new Pages(this);

  private final StoreRequests requests = new StoreRequests(this);
  final Inheritance inheritance = new Inheritance(this);
  private final Bulk bulk;
  private final IdleClocks idleClocks;
  private final Authors authors;
  private final Entropy entropy;
  private final Map<String, GroupStore> groups = new LinkedHashMap<>();

  private final Map<String, Tenure> tenures = new HashMap<>();
  private @Nullable Map<String, Integer> revoked;
  private int overdueWrites;
  private long memberships;
  final Backlogs backlogs = new Backlogs();
  private long nowUs;
  private long dueUs = NEVER;
  private long restsUntilUs = Long.MIN_VALUE;
  private boolean stopping;

  StoreDesk(
      Switchboard switchboard,
      Sends sends,
      Bulk bulk,
      Store store,
      Authority authority,
      Entropy entropy) {
    this.switchboard = switchboard;
    this.sends = sends;
    this.bulk = bulk;
    this.store = new WatchedStore(store);
    this.entropy = entropy;
    idleClocks = new IdleClocks(this, bulk);
    authors = new Authors(authority);
    jobs = new StoreJobs(this.store, this::wake);
    outputs = new StoreOutputs(this, bulk);
  }

  /** Begins to listen, and takes up what an earlier run has left on the disk. */
  void start() {
    bulk.listen(this);
    if (store.mayHoldRecords()) {
      followRevocations();
      inheritance.read();
    }
  }

  void handle(long nowUs, Session session, StoreRequest request) {
    this.nowUs = nowUs;
    requests.handle(session, request);
    wake();
  }

  /** A client that takes kept messages has joined. A disk without any need not be asked. */
  void onConsumer(Session session, Request.Join join) {
    session.consume(join);
    wake();
    if (!join.consumer().isEmpty()
        && !inheritance.isPending()
        && !outputs.hasRecordsOf(join.group())) {
      KeptNotice nothingYet = new KeptNotice(null, new KeptNotice.End(Cursor.START));
      session.tell(new Notice.FromStore(join.group(), nothingYet));
    }
  }

  /** Returns whether a plain send must wait behind its client's puts, and has been taken. */
  boolean delays(long nowUs, Session session, String group, Send send) {
    this.nowUs = nowUs;
    return groups.get(group) instanceof GroupStore at && at.delays(session, send);
  }

  /** Returns the send as it is to go out. */
  Send nameClaims(String group, Send send) {
    return groups.get(group) instanceof GroupStore at ? at.wills.newClaims.name(send) : send;
  }

  /** Returns the outcome as its client is to hear it, whichever part of the node decided it. */
  Event.Outcome onOutcome(Event.Outcome outcome) {
    return groups.get(outcome.group()) instanceof GroupStore at ? at.onOutcome(outcome) : outcome;
  }

  /** Returns the event as clients are to hear it. The protocol may not be called from here. */
  Event hear(Event event) {
    nowUs = Math.max(nowUs, bulk.nowUs());
    String group = event.group();
    if (event instanceof Event.Message message) {
      Event.Message inner = Claimed.isIn(message.payload()) ? takeClaims(message) : message;
      return inner.payload().stored() ? onLive(inner) : inner;
    }
    noteTenure(event);
    GroupStore at = groups.get(group);
    switch (event) {
      case Event.View _ when at != null || outputs.hasRecordsOf(group) -> {
        engage(group).onView();
        wake();
      }
      case Event.View _ -> idleClocks.onView(group);
      case Event.Left _ when at != null -> {
        at.onLeft();
        wake();
      }
      default -> {}
    }
    return event;
  }

  private void noteTenure(Event event) {
    switch (event) {
      case Event.View view ->
          tenures.computeIfAbsent(view.group(), _ -> new Tenure(nowUs)).install(nowUs, view);
      case Event.Rekeying _ when tenures.get(event.group()) instanceof Tenure tenure ->
          tenure.open = null;
      case Event.Missing missing when tenures.get(event.group()) instanceof Tenure tenure -> {
        if (!tenure.knowsWhoBelongs && missing.absence().complete()) {
          tenure.knowsWhoBelongs = true;
          wake();
        }
      }
      case Event.Left _ -> tenures.remove(event.group());
      default -> {}
    }
  }

  /** Returns the message without them. One that is malformed stays as it is, and fails later. */
  private Event.Message takeClaims(Event.Message message) {
    try {
      Claimed claimed = Claimed.of(message.payload());
      if (groups.get(message.group()) instanceof GroupStore at) {
        claimed.names().forEach(at.wills::onClaimed);
      }
      return message.withPayload(claimed.payload());
    } catch (MalformedException _) {
      return message;
    }
  }

  /**
   * A record that fails its checks is delivered as mere bytes, which its sender could have sent
   * anyway.
   */
  private Event.Message onLive(Event.Message message) {
    followRevocations();
    try {
      if (LivePost.isIn(message.payload())) {
        return engage(message.group()).kept.onLive(message, authors::isRevoked);
      }
      LiveRecord record = LiveRecord.of(message.payload());
      require(record.record().content().kind() == RecordKind.VALUE, "not a value");
      Credential author = authors.check(record.credential());
      require(Authors.hasSigned(author, message.group(), record.record()), "not its author's");
      if (authors.isRevoked(author)) {
        return message.withPayload(record.record().draft().payload());
      }
      LiveRecord aged =
          record.olderBy(
              nowUs / MS - message.dateMs().orElse(nowUs / MS), message.oldestMs(nowUs / MS));
      engage(message.group()).onLive(aged);
      return aged.ageMs() == record.ageMs() && aged.freshMs() == record.freshMs()
          ? message
          : message.withPayload(aged.toPayload());
    } catch (MalformedException _) {
      return message.withPayload(new Payload(message.payload().bytes(), false));
    }
  }

  /** Ends all that belongs to clients which have left their groups. */
  void review(long nowUs) {
    this.nowUs = nowUs;
    groups.keySet().forEach(group -> review(nowUs, group));
  }

  /** The same for one group. */
  void review(long nowUs, String group) {
    this.nowUs = nowUs;
    if (groups.get(group) instanceof GroupStore at) {
      at.dismiss(session -> !switchboard.holds(session, group), "left the group first");
      wake();
    }
  }

  /** Fires every will, and takes no more requests. */
  void stop(long nowUs) {
    this.nowUs = nowUs;
    stopping = true;
    groups.values().forEach(at -> at.dismiss(_ -> true, Switchboard.STOPPING));
    wake();
  }

  /** Whether the node can leave its groups without losing a will or an answer. */
  boolean isSettled() {
    return !jobs.hasOpenWrites() && groups.values().stream().allMatch(at -> at.wills.isSettled());
  }

  void advance(long nowUs) {
    this.nowUs = nowUs;
    backlogs.endCycle(nowUs);
    if (!groups.isEmpty() || outputs.hasRecords()) {
      followRevocations();
    }
    idleClocks.advance();
    boolean wasOverdue = isDiskOverdue();
    store.poll(outputs);
    store.look(nowUs);
    if (wasOverdue != isDiskOverdue()) {
      groups.values().forEach(wasOverdue ? at -> at.kept.onChanged() : GroupStore::onDiskOverdue);
      wake();
    }
    if (nowUs >= Math.max(dueUs, restsUntilUs)) {
      restsUntilUs = nowUs + groups.size() / GROUPS_FOR_MS * MS;
      dueUs = inheritance.advance(nowUs);
      for (GroupStore at : List.copyOf(groups.values())) {
        long nextUs = at.advance(nowUs);
        dueUs = Math.min(dueUs, nextUs);
      }
      pages.serve();
      if (groups.values().removeIf(GroupStore::endIfIdle)) {
        store.releaseAllBut(groups.keySet());
      }
    }
  }

  long dueUs() {
    return Math.min(Math.max(dueUs, restsUntilUs), store.dueUs(nowUs));
  }

  @SuppressWarnings("ReferenceEquality") // The list can be long, and is replaced when it changes.
  private void followRevocations() {
    Map<String, Integer> latest = bulk.revoked();
    if (latest != revoked) {
      revoked = latest;
      authors.revoke(latest);
      Map<String, Integer> lost = bulk.lost();
      var sparing = bulk.sparing();
      store.write(
          replicas -> {
            replicas.lose(lost);
            replicas.spare(sparing);
            replicas.revoke(latest);
            return true;
          },
          _ -> {});
    }
  }

  @Nullable GroupStore find(String group) {
    return groups.get(group);
  }

  Held held(String group) {
    return groups.get(group) instanceof GroupStore at ? at.held() : Held.NONE;
  }

  Set<String> groups() {
    return groups.keySet();
  }

  void engageAll() {
    tenures.keySet().forEach(this::engage);
  }

  GroupStore engage(String group) {
    followRevocations();
    if (groups.get(group) instanceof GroupStore at) {
      return at;
    }
    GroupStore at = new GroupStore(this, group);
    groups.put(group, at);
    store.hold(group);
    wake();
    return at;
  }

  @Override
  public void onNeighbours(String group, Bulk.View view, List<Neighbour> neighbours) {
    engage(group).onNeighbours(view, neighbours);
    wake();
  }

  @Override
  public long wallUs() {
    return store.wallUs();
  }

  /** A member refills from the others, but an author that has left must come back for that. */
  @Override
  public void onRestarted(String device) {
    outputs.groupsWithMessages().stream()
        .filter(group -> !tenures.containsKey(group))
        .forEach(group -> jobs.offer(group, 0, replica -> replica.kept().onRestarted(device)));
  }

  @Override
  public void onOutsiders(String group, boolean isMember, List<Bulk.Outsider> outsiders) {
    followRevocations();
    if (isMember) {
      jobs.tell(group, replica -> replica.kept().onOutsiders(true, outsiders));
    } else {
      jobs.offer(group, 0, replica -> replica.kept().onOutsiders(false, outsiders));
    }
  }

  @Override
  public void onPiece(String group, long neighbour, byte[] piece) {
    followRevocations();
    if (groups.get(group) instanceof GroupStore at) {
      at.onPiece(neighbour, piece);
    }
    jobs.offer(group, piece.length, replica -> replica.onPiece(neighbour, piece));
  }

  /** Counts the writes that the disk still has, and whose clients have stopped waiting. */
  void countOverdue(int change) {
    if (!isDiskOverdue()) {
      groups.values().forEach(GroupStore::onDiskOverdue);
    }
    overdueWrites += change;
    wake();
  }

  boolean isDiskOverdue() {
    return overdueWrites > 0 || store.hangs();
  }

  String whyOverdue() {
    return StoreQueue.DISK_HANGS
        + (store.isChecking() ? " yet, since a start reads the whole store to check it" : "");
  }

  @Nullable Tenure tenure(String group) {
    return tenures.get(group);
  }

  Event.@Nullable View openView(String group) {
    return tenures.get(group) instanceof Tenure tenure ? tenure.open : null;
  }

  Belonging belonging(String group) {
    return bulk.belonging(group);
  }

  Status.Absence absence(String group) {
    return switchboard.protocol().absence(group);
  }

  long drawId() {
    return entropy.nextLong() | 1;
  }

  long nextMembership() {
    return ++memberships;
  }

  void open(String group) {
    bulk.open(group);
  }

  void wake() {
    dueUs = Long.MIN_VALUE;
  }

  long nowUs() {
    return nowUs;
  }

  boolean isStopping() {
    return stopping;
  }

  /** Sends what has waited for the store. */
  void dispatch(Session session, String group, Send send) {
    switchboard.dispatch(nowUs, session, group, send);
  }

  void retract(String group, long token) {
    switchboard.protocol().retract(nowUs, group, token);
  }

  void ask(Session session, Request request) {
    switchboard.handle(nowUs, session, request);
  }

  void disconnect(Session session) {
    switchboard.disconnect(nowUs, session);
  }
}
