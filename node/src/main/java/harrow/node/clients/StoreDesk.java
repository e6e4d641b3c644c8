package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Authority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Event;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.kept.LivePost;
import harrow.protocol.store.Authors;
import harrow.protocol.store.Kept;
import harrow.protocol.store.LiveRecord;
import harrow.protocol.store.RecordKind;
import harrow.protocol.store.Replica;
import harrow.protocol.store.Replicas;
import harrow.protocol.store.Will;
import harrow.protocol.wire.MalformedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Connects the store to the clients and to the protocol, on the driving thread. A group in which
 * nobody uses the store has nothing here.
 */
final class StoreDesk implements Bulk.Listener, Replicas.Outputs {
  /**
   * For what members have sent and the disk has yet to take. One group may have half. The rest is
   * dropped, and fetched by the exchange, so a slow disk holds up no group.
   */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  /**
   * For all claims and their wills, which may have to be in memory at once. Beyond it they are
   * refused.
   */
  private static final long MAX_CLAIM_BYTES = 16 << 20;

  /** What a queued job takes besides its bytes. */
  private static final int JOB_BYTES = 256;

  private static final Payload NOTHING = new Payload(new byte[0], false);

  final WatchedStore store;
  final Sends sends;

  private final Switchboard switchboard;
  private final Bulk bulk;
  private final Authors authors;
  private final Entropy entropy;
  private final Map<String, GroupStore> groups = new LinkedHashMap<>();
  private final Map<String, Long> inboundByGroup = new HashMap<>();
  private final Map<String, Tenure> tenures = new HashMap<>();
  private final Map<String, Kept.Summary> summaries = new HashMap<>();
  private final Map<String, Long> valueBytes = new HashMap<>();
  private final Map<String, String> failures = new HashMap<>();

  /** The groups that have records on this disk, which are offered whenever the node is a member. */
  private final Set<String> stocked = new HashSet<>();

  private Map<String, Integer> revoked = Map.of();
  private long inboundBytes;
  private long claimBytes;
  private int openWrites;
  private int overdueWrites;
  private long memberships;
  private long nowUs;
  private long dueUs = NEVER;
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
    authors = new Authors(authority);
  }

  /** Begins to listen, and takes up what an earlier run has left on the disk. */
  void start() {
    bulk.listen(this);
    if (store.mayHoldRecords()) {
      followRevocations();
      // As a write, it comes before this run's first claim.
      store.write(
          Replicas::claimsByGroup,
          answer -> answer.match(found -> found.forEach(this::resume), _ -> {}));
    }
  }

  private void resume(String group, List<Long> claims) {
    stocked.add(group);
    bulk.open(group);
    if (!claims.isEmpty()) {
      engage(group).wills.inherit(claims);
      wake();
    }
  }

  void handle(long nowUs, Session session, StoreRequest request) {
    this.nowUs = nowUs;
    String group = request.group();
    switch (request) {
      case StoreRequest.Put put ->
          admit(session, put.send(), (at, send) -> at.put(session, send, put));
      case StoreRequest.Claim claim -> {
        Payload payload = claim.will() instanceof Will will ? will.draft().payload() : NOTHING;
        admit(
            session,
            new Request.Send(group, claim.ref(), payload),
            (at, send) -> at.claim(session, send, claim));
      }
      case StoreRequest.Release release ->
          admit(
              session,
              new Request.Send(group, release.ref(), NOTHING),
              (at, send) -> at.release(session, send, release));
      case KeptRequest.Keep keep ->
          admit(session, keep.send(), (at, send) -> at.keep(session, send, keep));
      case KeptRequest.Upload upload ->
          admit(session, upload.send(), (at, send) -> at.upload(session, send, upload));
      case KeptRequest.Log log -> engage(group).kept.inquire(new Inquiry.Log(this, session, log));
      case KeptRequest.Follow follow ->
          engage(group).kept.inquire(new Inquiry.Follow(this, session, follow));
      case KeptRequest.Receipts receipts ->
          engage(group).kept.inquire(new Inquiry.Tallies(this, session, receipts));
      case KeptRequest.Download download ->
          engage(group).kept.inquire(new Inquiry.Download(this, session, download));
      case KeptRequest.Cancel cancel -> engage(group).kept.cancel(session, cancel.ref());
      case StoreRequest.Watch _ -> {
        if (holds(session, group)) {
          engage(group).watch(session);
        } else {
          session.tell(
              new Notice.FromStore(
                  group, new StoreNotice.WatchFailed("join " + group + " before watching it")));
        }
      }
    }
    wake();
  }

  private void admit(Session session, Request.Send request, BiConsumer<GroupStore, Send> admitted) {
    if (switchboard.admit(session, request) instanceof Send send) {
      if (stopping) {
        sends.refuse(request.group(), send, Switchboard.STOPPING);
      } else {
        admitted.accept(engage(request.group()), send);
      }
    }
  }

  /** Returns whether a plain send must wait behind its client's puts, and has been taken. */
  boolean delays(long nowUs, Session session, String group, Send send) {
    this.nowUs = nowUs;
    return groups.get(group) instanceof GroupStore at && at.delays(session, send);
  }

  /** Returns the outcome as its client is to hear it, whichever part of the node decided it. */
  Event.Outcome onOutcome(Event.Outcome outcome) {
    return groups.get(outcome.group()) instanceof GroupStore at ? at.onOutcome(outcome) : outcome;
  }

  /** Returns the event as clients are to hear it. The protocol may not be called from here. */
  Event hear(Event event) {
    String group = event.group();
    if (event instanceof Event.Message message) {
      return message.payload().stored() ? onLive(message) : message;
    }
    noteTenure(event);
    GroupStore at = groups.get(group);
    switch (event) {
      case Event.View _ when at != null || stocked.contains(group) -> {
        engage(group).onView();
        wake();
      }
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
      case Event.Left _ -> tenures.remove(event.group());
      default -> {}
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
      require(
          authors.vouchFor(authors.check(record.credential()), message.group(), record.record()),
          "not its author's");
      LiveRecord aged = record.olderBy(nowUs / MS - message.dateMs().orElse(nowUs / MS));
      engage(message.group()).onLive(aged);
      return aged.ageMs() == record.ageMs() ? message : message.withPayload(aged.toPayload());
    } catch (MalformedException _) {
      return message.withPayload(new Payload(message.payload().bytes(), false));
    }
  }

  /** Ends all that belongs to clients which have left their groups. */
  void review(long nowUs) {
    this.nowUs = nowUs;
    groups.forEach(
        (group, at) -> at.dismiss(session -> !holds(session, group), "left the group first"));
    if (!groups.isEmpty()) {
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
    return openWrites == 0 && groups.values().stream().allMatch(at -> at.wills.isSettled());
  }

  void advance(long nowUs) {
    this.nowUs = nowUs;
    if (!groups.isEmpty() || !stocked.isEmpty()) {
      followRevocations();
    }
    boolean wasOverdue = isDiskOverdue();
    store.poll(this);
    store.look(nowUs);
    if (wasOverdue != isDiskOverdue()) {
      groups.values().forEach(wasOverdue ? at -> at.kept.onChanged() : GroupStore::onDiskOverdue);
      wake();
    }
    if (nowUs >= dueUs) {
      dueUs = NEVER;
      for (GroupStore at : List.copyOf(groups.values())) {
        long nextUs = at.advance(nowUs);
        dueUs = Math.min(dueUs, nextUs);
      }
      groups.values().removeIf(GroupStore::endIfIdle);
    }
  }

  long dueUs() {
    return Math.min(dueUs, store.dueUs(nowUs));
  }

  @SuppressWarnings("ReferenceEquality") // The list can be long, and is replaced when it changes.
  private void followRevocations() {
    Map<String, Integer> latest = bulk.revoked();
    if (latest != revoked) {
      revoked = latest;
      authors.revoke(latest);
      store.write(
          replicas -> {
            replicas.revoke(latest);
            return true;
          },
          _ -> {});
    }
  }

  private GroupStore engage(String group) {
    followRevocations();
    if (groups.get(group) instanceof GroupStore at) {
      return at;
    }
    GroupStore at = new GroupStore(this, group);
    groups.put(group, at);
    wake();
    return at;
  }

  @Override
  public void onNeighbours(String group, Bulk.View view, List<Neighbour> neighbours) {
    engage(group).onNeighbours(view, neighbours);
    wake();
  }

  @Override
  public void onPiece(String group, long neighbour, byte[] piece) {
    followRevocations();
    if (groups.get(group) instanceof GroupStore at) {
      at.kept.followBelonging();
      at.kept.reportMissed();
    }
    offer(group, piece.length, replica -> replica.onPiece(neighbour, piece));
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    bulk.send(group, neighbour, topic, pieces);
  }

  @Override
  public void detour(String group, Set<String> members) {
    bulk.detour(group, members);
  }

  @Override
  public void changed(String group) {
    stocked.add(group);
    if (groups.get(group) instanceof GroupStore at) {
      at.onChanged();
      wake();
    }
  }

  @Override
  public void kept(String group, Kept.Summary summary) {
    stocked.add(group);
    summaries.put(group, summary);
    engage(group).kept.onChanged();
    wake();
  }

  @Override
  public void sized(String group, long bytes) {
    valueBytes.put(group, bytes);
  }

  @Override
  public void failing(String group, @Nullable String reason) {
    failures.compute(group, (_, _) -> reason);
    if (groups.get(group) instanceof GroupStore at) {
      at.kept.onChanged();
      wake();
    }
  }

  @Override
  public void hasClocks(String group, long membership) {
    if (groups.get(group) instanceof GroupStore at) {
      at.onClocks(membership);
      at.onChanged();
      wake();
    }
  }

  @Override
  public void hasOthersClocks(String group, long membership) {
    if (groups.get(group) instanceof GroupStore at) {
      at.onOthersClocks(membership);
      wake();
    }
  }

  /**
   * Gives the store something that a member sent, unless too much is waiting. Returns whether it
   * did.
   */
  boolean offer(String group, int bytes, Consumer<Replica> work) {
    long weight = JOB_BYTES + (long) bytes;
    if (inboundBytes >= MAX_INBOUND_BYTES
        || inboundByGroup.getOrDefault(group, 0L) >= MAX_INBOUND_BYTES / 2) {
      return false;
    }
    inboundBytes += weight;
    inboundByGroup.merge(group, weight, Long::sum);
    store.write(
        replicas -> run(work, replicas.of(group)),
        _ -> {
          inboundBytes -= weight;
          if (inboundByGroup.merge(group, -weight, Long::sum) == 0) {
            inboundByGroup.remove(group);
            wake();
          }
        });
    return true;
  }

  boolean isKeepingUp(String group) {
    return !inboundByGroup.containsKey(group);
  }

  /** Has the store do something whose answer nobody awaits. */
  void tell(String group, Consumer<Replica> work) {
    store.write(replicas -> run(work, replicas.of(group)), _ -> {});
  }

  private static boolean run(Consumer<Replica> work, Replica replica) {
    work.accept(replica);
    return true;
  }

  /** Has the store do something whose answer a stopping node waits for. */
  <T> Store.Ticket write(String group, Function<Replica, T> work, Consumer<Store.Answer<T>> done) {
    openWrites++;
    return store.write(
        replicas -> work.apply(replicas.of(group)),
        answer -> {
          openWrites--;
          wake();
          done.accept(answer);
        });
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

  @Nullable String failureOf(String group) {
    return isDiskOverdue() ? StoreQueue.DISK_HANGS : failures.get(group);
  }

  /** Nobody uses the group's store any more, so its thread may forget it. */
  void forget(String group) {
    store.write(
        replicas -> replicas.leave(group),
        answer -> {
          if (Objects.equals(answer.value(), false)) {
            failures.remove(group);
          }
        });
  }

  List<StoreUsage> usage(Set<String> joined, ToLongFunction<String> keepChatS) {
    Set<String> named = new TreeSet<>(summaries.keySet());
    named.addAll(valueBytes.keySet());
    named.addAll(isDiskOverdue() ? groups.keySet() : failures.keySet());
    joined.stream().filter(group -> keepChatS.applyAsLong(group) > 0).forEach(named::add);
    return named.stream().map(group -> usage(group, keepChatS.applyAsLong(group))).toList();
  }

  private StoreUsage usage(String group, long keepChatS) {
    Kept.Summary kept = summary(group);
    return new StoreUsage(
        group,
        kept.messages(),
        kept.bytes(),
        valueBytes.getOrDefault(group, 0L),
        kept.soleHolder(),
        Objects.requireNonNullElse(failureOf(group), ""),
        keepChatS);
  }

  Kept.Summary summary(String group) {
    return summaries.getOrDefault(group, Kept.Summary.NONE);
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

  List<Session> hearersOfKept(String group) {
    return switchboard.hearersOfKept(group);
  }

  boolean reserveForClaim(int bytes) {
    boolean fits = claimBytes + bytes <= MAX_CLAIM_BYTES;
    claimBytes += fits ? bytes : 0;
    return fits;
  }

  void releaseFromClaim(int bytes) {
    claimBytes -= bytes;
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

  boolean holds(Session session, String group) {
    return switchboard.holds(session, group);
  }

  boolean awaitsMembership(Session session, String group) {
    return switchboard.awaitsMembership(session, group);
  }

  /** Sends what has waited for the store. */
  void dispatch(Session session, String group, Send send) {
    switchboard.dispatch(nowUs, session, group, send);
  }

  Session connect(Outlet outlet) {
    return switchboard.connect(outlet);
  }

  void ask(Session session, Request request) {
    switchboard.handle(nowUs, session, request);
  }

  void disconnect(Session session) {
    switchboard.disconnect(nowUs, session);
  }
}
