package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Event;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Backdating;
import harrow.store.HungDisk;
import harrow.store.LiveRecord;
import harrow.store.Origin;
import harrow.store.Replica;
import harrow.store.Stamp;
import harrow.store.Will;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes the requests for one group's store through their steps, in order: they wait until the node
 * has the group's clock, go to the disk, and are answered. A put is then sent live.
 */
final class GroupStore {
  /**
   * If the other members' clocks take longer than this after a view, the node goes by its own (X2).
   */
  private static final long AWAIT_CLOCKS_US = 5 * SECOND;

  final Wills wills;
  final GroupKept kept;

  private final StoreDesk desk;
  private final String group;
  private final Map<Session, Watch> watches = new LinkedHashMap<>();
  private final StoreQueue queue;
  private final HungDisk hungDisk;

  /** The tokens of the puts that are stored, and await the outcomes of their messages. */
  private final Set<Long> live = new HashSet<>();

  /** It is 0 while the node has no view of the group. */
  private long membership;

  private long clocksDueUs = NEVER;
  private boolean missedLive;
  private boolean knowsAll;
  private boolean hasAskedSince;

  /** The highest time of any record that was delivered, since the disk may not have taken it. */
  private long seenUs;

  GroupStore(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
    wills = new Wills(desk, group);
    queue = new StoreQueue(desk, group);
    hungDisk = new HungDisk(group, desk.outputs);
    kept = new GroupKept(desk, group);
  }

  void onNeighbours(Bulk.View view, List<Neighbour> neighbours) {
    if (membership == 0) {
      long number = desk.nextMembership();
      membership = number;
      clocksDueUs = desk.nowUs() + AWAIT_CLOCKS_US;
      desk.jobs.tell(group, replica -> replica.beginMembership(number));
    }
    kept.followBelonging();
    desk.jobs.tell(group, replica -> replica.onNeighbours(view, neighbours));
    hungDisk.onView(view);
    hungDisk.onNeighbours(neighbours);
  }

  /** The piece is about to be handed to the store. */
  void onPiece(long neighbour, byte[] piece) {
    kept.followBelonging();
    kept.reportMissed();
    // A live copy needs no disk, so members must go on waiting for one that is on its way.
    if (desk.isDiskOverdue()
        && !kept.sends.haveLiveCopies()
        && desk.openView(group) instanceof Event.View open) {
      hungDisk.declineListing(GroupKept.nameOf(open.me()), neighbour, piece);
      desk.wake();
    }
  }

  void onClocks(long ofMembership) {
    clocksDueUs = ofMembership == membership && membership != 0 ? 0 : clocksDueUs;
  }

  void onOthersClocks(long ofMembership) {
    if (ofMembership == membership && desk.tenure(group) instanceof Tenure tenure) {
      tenure.hasOthersClocks = true;
    }
  }

  void onView() {
    kept.reportMissed();
    desk.jobs.tell(group, Replica::onView);
    watches.values().forEach(Watch::onView);
  }

  void onLeft() {
    kept.onLeft();
    membership = 0;
    clocksDueUs = NEVER;
    desk.outputs.forget(group);
  }

  void onLive(LiveRecord record) {
    seenUs = Math.max(seenUs, record.record().stamp().timeUs());
    wills.onLive(record);
    missedLive |=
        !desk.jobs.offer(group, record.record().weight(), replica -> replica.onLive(record));
  }

  void onChanged() {
    watches.values().forEach(Watch::onChanged);
  }

  void watch(Session session, boolean again) {
    if (again && watches.get(session) instanceof Watch running) {
      running.catchUpAgain();
      return;
    }
    if (watches.remove(session) instanceof Watch earlier) {
      earlier.end();
    }
    watches.put(session, new Watch(desk, group, session));
  }

  void put(Session session, Send send, StoreRequest.Put put) {
    long readMs = desk.nowUs() / MS;
    long writtenFromMs = desk.backlogs.sinceUs(session) / MS;
    long dateMs = put.date() == null ? readMs : Math.min(put.date().atMs(), readMs);
    var origin =
        new Origin(session.id, writtenFromMs, put.date() == null ? writtenFromMs : dateMs, dateMs);
    enqueue(
        session,
        send,
        new Stamped<LiveRecord>() {
          private Store.Ticket ticket = () -> true;

          @Override
          public void start(Consumer<Store.Answer<LiveRecord>> done) {
            long claim = wills.idOf(session, put.claim());
            long seen = seenUs;
            Backdating made = put.date() == null ? null : put.date().seenFrom(desk.nowUs());
            ticket =
                desk.sends.write(
                    desk.jobs,
                    group,
                    send,
                    replica -> {
                      replica.onSeen(seen);
                      return put.again() instanceof Stamp stamp
                          ? replica.repeat(put.draft(), claim, stamp)
                          : replica.put(put.draft(), claim, origin, made);
                    },
                    done);
          }

          @Override
          public Send onStored(LiveRecord record, Send rest) {
            acknowledge(session, put.send().ref(), record.record().stamp());
            live.add(rest.token());
            OptionalLong dateMs =
                put.draft().expires() ? OptionalLong.of(desk.nowUs() / MS) : OptionalLong.empty();
            return rest.carrying(record.toPayload(), dateMs);
          }

          @Override
          public boolean abandon(boolean started) {
            return ticket.cancel();
          }
        });
  }

  void claim(Session session, Send send, StoreRequest.Claim claim) {
    wills.onQueued(session, claim);
    enqueue(
        session,
        send,
        new Change(session, claim.ref()) {
          private long id;

          @Override
          public void start(Consumer<Store.Answer<Stamp>> done) {
            wills.onDequeued(session, claim);
            wills.claim(session, claim, done);
            id = wills.idOf(session, claim.name());
          }

          /** Its client would never release it, so its will must not be left to fire. */
          @Override
          public boolean abandon(boolean started) {
            wills.onDequeued(session, claim);
            if (started && id == wills.idOf(session, claim.name())) {
              wills.withdraw(session, claim.name());
            }
            return !started;
          }
        });
  }

  void release(Session session, Send send, StoreRequest.Release release) {
    enqueue(
        session,
        send,
        new Change(session, release.ref()) {
          private final Turn turn = new Turn(session);

          @Override
          public void start(Consumer<Store.Answer<Stamp>> done) {
            wills.release(turn, release, done);
          }

          @Override
          public @Nullable Priority firedPriority() {
            return wills.firedBy(session, release) instanceof Will will ? will.priority() : null;
          }

          @Override
          public @Nullable Send takeWill() {
            return turn.takeWill();
          }

          @Override
          public boolean isRetracted() {
            return turn.isVoid.getAsBoolean();
          }

          /** It is done all the same, or a will that its client has withdrawn would fire. */
          @Override
          public boolean abandon(boolean started) {
            if (started) {
              turn.onGivenUp.run();
              return false;
            }
            boolean held = wills.idOf(session, release.name()) != 0;
            start(_ -> {});
            return !held;
          }
        });
  }

  void keep(Session session, Send send, KeptRequest.Keep request) {
    enqueue(session, send, kept.sends.keep(session, send, request));
  }

  void upload(Session session, Send send, KeptRequest.Upload request) {
    enqueue(session, send, kept.sends.upload(session, request));
  }

  /** A write that needs the group's clock. */
  private abstract class Stamped<T> implements StoreQueue.Write<T> {
    @Override
    public @Nullable String obstacle() {
      return desk.nowUs() >= clocksDueUs ? null : "the node had heard from the group";
    }
  }

  /** A claim or a release. Its send only stands for the answer that is owed. */
  private abstract class Change extends Stamped<Stamp> {
    private final Session client;
    private final String ref;

    Change(Session client, String ref) {
      this.client = client;
      this.ref = ref;
    }

    @Override
    public @Nullable Send onStored(Stamp stamp, Send send) {
      desk.sends.forget(send);
      acknowledge(client, ref, stamp);
      return null;
    }
  }

  /** See {@link StoreQueue#delays}. */
  boolean delays(Session session, Send send) {
    return queue.delays(session, send);
  }

  Held held() {
    return queue.held();
  }

  private void enqueue(Session session, Send send, StoreQueue.Write<?> write) {
    queue.add(session, send, write);
    queue.startIfAlone();
  }

  private void acknowledge(Session session, String ref, Stamp stamp) {
    session.tell(new Notice.FromStore(group, new StoreNotice.Stored(ref, stamp)));
  }

  void onDiskOverdue() {
    kept.onDiskOverdue();
    watches.values().forEach(watch -> watch.onFailure(desk.whyOverdue()));
    onChanged();
  }

  Event.Outcome onOutcome(Event.Outcome outcome) {
    wills.newClaims.onOutcome(outcome);
    Result result = outcome.result();
    if (live.isEmpty() || !live.remove(outcome.token()) || result instanceof Result.Stable) {
      return kept.sends.onOutcome(outcome);
    }
    desk.jobs.tell(group, Replica::announce);
    return ofStored(outcome);
  }

  /** What is on the disk spreads anyway, so it is neither refused nor proved to reach nobody. */
  static Event.Outcome ofStored(Event.Outcome outcome) {
    Result result =
        switch (outcome.result()) {
          case Result.Refused _ -> new Result.Unknown("", false);
          case Result.Unknown unknown ->
              new Result.Unknown(unknown.view(), false, unknown.reason());
          case Result other -> other;
        };
    return new Event.Outcome(outcome.group(), outcome.token(), result);
  }

  /** Ends all that belongs to clients which are no longer in the group. */
  void dismiss(Predicate<Session> gone, String reason) {
    queue.dismiss(gone, reason);
    List.copyOf(watches.keySet()).stream()
        .filter(gone)
        .forEach(session -> Objects.requireNonNull(watches.remove(session)).end());
    wills.endClaimsOf(gone);
    kept.sends.dismiss(gone);
  }

  /** The node waits no longer for its disk, so whatever is still open is answered now. */
  void giveUp() {
    queue.giveUpAll(Switchboard.STOPPING);
    kept.giveUp();
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    if (membership == 0) {
      desk.open(group);
    }
    if (!hasAskedSince && membership != 0) {
      hasAskedSince = true;
      askSince(nowUs);
    }
    if (!knowsAll && desk.tenure(group) instanceof Tenure tenure && tenure.knowsWhoBelongs) {
      knowsAll = true;
      var _ = kept.followBelonging();
      desk.jobs.tell(group, replica -> replica.kept().onKnowsAll());
    }
    queue.startAll();
    queue.drainAll();
    long nextUs = Math.min(queue.expire(nowUs), hungDisk.advance(nowUs, desk.isDiskOverdue()));
    if (desk.store.isSlow() && !desk.isDiskOverdue()) {
      nextUs = Math.min(nextUs, hungDisk.warnOfSlowness(nowUs));
    }
    if (nowUs < clocksDueUs && !queue.isEmpty()) {
      nextUs = Math.min(nextUs, clocksDueUs);
    }
    if (missedLive && desk.jobs.isKeepingUp(group)) {
      missedLive = false;
      desk.jobs.tell(group, Replica::onMissed);
    }
    for (Watch watch : watches.values()) {
      nextUs = Math.min(nextUs, watch.advance(nowUs));
    }
    return Math.min(Math.min(nextUs, kept.advance(nowUs)), wills.advance(nowUs));
  }

  /** An emptied disk would take messages that leave it out for older than the device (H11). */
  private void askSince(long nowUs) {
    Protocol protocol = desk.switchboard.protocol();
    if (!protocol.wasInEarlierRun(group, false)) {
      protocol.askAboutEarlierRuns(nowUs, group);
    }
  }

  /** Returns whether it has nothing more to do. */
  boolean endIfIdle() {
    if (isIdle() && kept.wasAsked()) {
      desk.outputs.forget(group);
    }
    return isIdle();
  }

  /** A membership's first view, and messages in it, come before its first neighbours. */
  private boolean isIdle() {
    return membership == 0
        && desk.tenure(group) == null
        && !missedLive
        && queue.isEmpty()
        && live.isEmpty()
        && watches.isEmpty()
        && kept.isIdle()
        && wills.isIdle();
  }
}
