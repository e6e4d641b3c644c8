package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Event;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.store.LiveRecord;
import harrow.protocol.store.Replica;
import harrow.protocol.store.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes the requests for one group's store through their steps, in order: they wait until the node
 * has the group's clock, go to the disk, and are answered. A put is then sent live.
 */
final class GroupStore {
  /**
   * If the other members' clocks take longer than this after a view, the node goes by its own (X2).
   */
  private static final long AWAIT_CLOCKS_US = 5 * SECOND;

  private record Waiting(Session session, Send send, long expiresUs, Runnable start) {}

  private record Lane(long client, Priority priority) {}

  final Wills wills;

  private final StoreDesk desk;
  private final String group;
  private final Map<Session, Watch> watches = new LinkedHashMap<>();

  /** {@link Sends} bounds these, since each is owed an answer. */
  private final List<Waiting> waiting = new ArrayList<>();

  /** How many requests each lane has under way. A send waits behind them. */
  private final Map<Lane, Integer> underWay = new HashMap<>();

  /** The tokens of the puts that are stored, and await the outcomes of their messages. */
  private final Set<Long> live = new HashSet<>();

  /** It is 0 while the node has no view of the group. */
  private long membership;

  private long clocksDueUs = NEVER;
  private boolean missedLive;

  /** The highest time of any record that was delivered, since the disk may not have taken it. */
  private long seenUs;

  GroupStore(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
    wills = new Wills(desk, group);
  }

  void onNeighbours(Bulk.View view, List<Neighbour> neighbours) {
    if (membership == 0) {
      long number = desk.nextMembership();
      membership = number;
      clocksDueUs = desk.nowUs() + AWAIT_CLOCKS_US;
      desk.tell(group, replica -> replica.beginMembership(number));
    }
    desk.tell(group, replica -> replica.onNeighbours(view, neighbours));
  }

  void onClocks(long ofMembership) {
    clocksDueUs = ofMembership == membership && membership != 0 ? 0 : clocksDueUs;
  }

  void onView() {
    if (membership != 0) {
      desk.tell(group, Replica::announce);
    }
  }

  void onLeft() {
    membership = 0;
    clocksDueUs = NEVER;
    desk.store.write(replicas -> replicas.leave(group), _ -> {});
  }

  void onLive(LiveRecord record) {
    seenUs = Math.max(seenUs, record.record().stamp().timeUs());
    missedLive |= !desk.offer(group, record.record().weight(), replica -> replica.onLive(record));
  }

  void onChanged() {
    watches.values().forEach(Watch::onChanged);
  }

  void watch(Session session) {
    if (watches.remove(session) instanceof Watch earlier) {
      earlier.end();
    }
    watches.put(session, new Watch(desk, group, session));
  }

  void put(Session session, Send send, StoreRequest.Put put) {
    long sinceUs = desk.nowUs();
    enqueue(
        session,
        send,
        () -> {
          long claim = wills.idOf(session, put.claim());
          long seen = seenUs;
          desk.write(
              group,
              replica -> {
                replica.onSeen(seen);
                return put.again() instanceof Stamp stamp
                    ? replica.repeat(put.draft(), claim, stamp)
                    : replica.put(put.draft(), claim);
              },
              answer ->
                  finish(
                      send,
                      answer,
                      record -> {
                        acknowledge(session, put.send().ref(), record.record().stamp());
                        live.add(send.token());
                        OptionalLong dateMs =
                            put.draft().expires()
                                ? OptionalLong.of(desk.nowUs() / MS)
                                : OptionalLong.empty();
                        dispatch(session, send.carrying(record.toPayload(), dateMs), sinceUs);
                      }));
        });
  }

  /** Runs a claim or a release. The send only stands for the answer that is owed. */
  void change(
      Session session, Send send, String ref, Consumer<Consumer<Store.Answer<Stamp>>> start) {
    enqueue(
        session,
        send,
        () ->
            start.accept(answer ->
                finish(
                    send,
                    answer,
                    stamp -> {
                      desk.sends.forget(send);
                      acknowledge(session, ref, stamp);
                    })));
  }

  /** Returns whether the send has been put behind its client's requests, lest it overtake them. */
  boolean delays(Session session, Send send) {
    if (underWay.isEmpty() || !underWay.containsKey(laneOf(send))) {
      return false;
    }
    long sinceUs = desk.nowUs();
    enqueue(
        session,
        send,
        () ->
            desk.write(
                group,
                _ -> true,
                _ -> {
                  leaveLane(send);
                  dispatch(session, send, sinceUs);
                }));
    return true;
  }

  private void enqueue(Session session, Send send, Runnable start) {
    underWay.merge(laneOf(send), 1, Integer::sum);
    if (waiting.isEmpty() && desk.nowUs() >= clocksDueUs) {
      start.run();
    } else {
      waiting.add(new Waiting(session, send, desk.nowUs() + send.holdMs() * MS, start));
    }
  }

  private <T> void finish(Send send, Store.Answer<T> answer, Consumer<T> stored) {
    leaveLane(send);
    answer.match(stored, reason -> desk.sends.refuse(group, send, reason));
  }

  private void acknowledge(Session session, String ref, Stamp stamp) {
    session.tell(new Notice.FromStore(group, new StoreNotice.Stored(ref, stamp)));
  }

  private void dispatch(Session session, Send send, long sinceUs) {
    long holdMs = Math.max(0, send.holdMs() - (desk.nowUs() - sinceUs) / MS);
    desk.dispatch(session, group, send.withHoldMs(holdMs));
  }

  /** A value that is stored will leave this node, so its message is never said to be refused. */
  Event.Outcome onOutcome(Event.Outcome outcome) {
    Result result = outcome.result();
    if (live.isEmpty() || !live.remove(outcome.token()) || result instanceof Result.Stable) {
      return outcome;
    }
    desk.tell(group, Replica::announce);
    return result instanceof Result.Refused
        ? new Event.Outcome(group, outcome.token(), new Result.Unknown("", false))
        : outcome;
  }

  /** Ends all that belongs to clients which are no longer in the group. */
  void dismiss(Predicate<Session> gone, String reason) {
    refuseWaiting(each -> gone.test(each.session), reason);
    List.copyOf(watches.keySet()).stream()
        .filter(gone)
        .forEach(session -> Objects.requireNonNull(watches.remove(session)).end());
    wills.endClaimsOf(gone);
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    if (membership == 0) {
      desk.open(group);
    }
    long nextUs = NEVER;
    if (!waiting.isEmpty() && nowUs >= clocksDueUs) {
      List<Waiting> released = List.copyOf(waiting);
      waiting.clear();
      released.forEach(each -> each.start.run());
    } else if (!waiting.isEmpty()) {
      refuseWaiting(
          each -> each.expiresUs <= nowUs,
          "hold_ms passed before the node had heard from the group");
      nextUs = waiting.stream().mapToLong(Waiting::expiresUs).reduce(clocksDueUs, Math::min);
    }
    if (missedLive && desk.isKeepingUp(group)) {
      missedLive = false;
      desk.tell(group, Replica::onMissed);
    }
    for (Watch watch : watches.values()) {
      nextUs = Math.min(nextUs, watch.advance(nowUs));
    }
    return Math.min(nextUs, wills.advance(nowUs));
  }

  boolean isIdle() {
    return membership == 0
        && !missedLive
        && underWay.isEmpty()
        && live.isEmpty()
        && watches.isEmpty()
        && wills.isIdle();
  }

  private void refuseWaiting(Predicate<Waiting> which, String reason) {
    List<Waiting> refused = waiting.stream().filter(which).toList();
    waiting.removeIf(which);
    for (Waiting each : refused) {
      leaveLane(each.send);
      desk.sends.refuse(group, each.send, reason);
    }
  }

  private void leaveLane(Send send) {
    underWay.computeIfPresent(laneOf(send), (_, count) -> count == 1 ? null : count - 1);
  }

  private static Lane laneOf(Send send) {
    return new Lane(send.client(), send.priority());
  }
}
