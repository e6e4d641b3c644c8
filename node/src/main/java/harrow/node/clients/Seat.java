package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Send;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This node's place in one group. The first client to join takes it, and the last to go gives it
 * up; that one goes on hearing the group until the leave is over. Whoever joins meanwhile waits,
 * and then begins a new membership.
 */
final class Seat {
  private enum Phase {
    VACANT,
    TAKEN,
    LEAVING
  }

  private record Deferred(Session session, Notice.Left left) {}

  /** The last client, which has asked to leave while the node still has wills to send. */
  private record Parting(Session session, String reason, long untilUs) {}

  /** A leave is answered within this time (V10). */
  private static final long LEAVE_US = 5_000_000;

  static final String REQUESTED = "requested";

  /** Beyond it, a client that joins and leaves again and again during its own leave is refused. */
  private static final int MAX_DEFERRED = 64;

  private final String group;
  private final Protocol protocol;
  private final Sends sends;
  private final Audience audience;
  private final List<Session> waiting = new ArrayList<>();
  private final List<Deferred> deferred = new ArrayList<>();
  private final Map<Session, Notice.Belongs> awaitingView = new LinkedHashMap<>();
  private final Parked parked;
  private Phase phase = Phase.VACANT;
  private boolean standing;
  private @Nullable Parting parting;

  /** Of those that wait, the clients that are only passing. */
  private final Set<Session> passing = new HashSet<>();

  /** Whether this membership has made the device belong to the group. */
  private boolean belongs;

  private boolean throttled;

  Seat(String group, Protocol protocol, Sends sends) {
    this.group = group;
    this.protocol = protocol;
    this.sends = sends;
    this.audience = new Audience(group);
    this.parked = new Parked(group, sends);
  }

  /** Takes the seat, and keeps it while no client is attached. */
  void stand(long nowUs) {
    if (phase == Phase.VACANT) {
      take(nowUs, true);
    } else if (phase == Phase.LEAVING) {
      throw new IllegalArgumentException("the node is still leaving " + group + ", so try again");
    } else if (!belongs) {
      belongs = true;
      protocol.belong(nowUs, group);
    }
    standing = true;
  }

  /** Whether the node would stay in the group without that client. */
  boolean isWantedBesides(Session one) {
    return standing
        || !audience.allBut(one, _ -> false)
        || waiting.stream().anyMatch(each -> !each.equals(one));
  }

  boolean holds(Session session) {
    return (phase == Phase.TAKEN && audience.has(session) && !isParting(session))
        || waiting.contains(session);
  }

  /**
   * A client without room is waited for until its {@link Pace} puts it out, which ends in a leave.
   */
  boolean hasRoom() {
    return phase != Phase.TAKEN || audience.hasRoom();
  }

  boolean isAwaitedBy(Session session) {
    return waiting.contains(session);
  }

  boolean isIdle() {
    return phase == Phase.VACANT && waiting.isEmpty();
  }

  void join(long nowUs, Session session, boolean isPassing) {
    withdrawPutOut(nowUs);
    endParting();
    if (phase == Phase.TAKEN) {
      if (!isPassing) {
        belong(nowUs, session);
      }
      audience.attach(session);
      return;
    }
    if (audience.has(session) && deferred.size() >= MAX_DEFERRED) {
      session.tell(new Notice.Rejected("too many leaves are open; wait for left", group, null));
      return;
    }
    waiting.add(session);
    if (isPassing) {
      passing.add(session);
    }
    if (phase == Phase.VACANT) {
      admitWaiting(nowUs);
    }
  }

  /** A client that had seemed new may have been here before, and is owed a gap. */
  void tellOfReturn(Session session) {
    if (holds(session)) {
      session.positions.put(group, Position.UNSAID);
      if (!waiting.contains(session)) {
        audience.tellOfAbsence(session);
      }
    }
  }

  /** Like a join, it is answered once a view has shown the others that the device belongs. */
  void endVisit(long nowUs, Session session, Notice.Belongs answer) {
    // A device that belonged before this visit is listed so already, and no view will come for it.
    if (phase == Phase.TAKEN && (belongs || protocol.belongs(group)) && awaitingView.isEmpty()) {
      session.tell(answer);
    } else if (awaitingView.put(session, answer) instanceof Notice.Belongs earlier) {
      session.tell(earlier);
    }
    belong(nowUs, session);
  }

  private void answerVisitors() {
    awaitingView.forEach((session, yes) ->
        session.tell(
            belongs
                ? yes
                : new Notice.Rejected("the device has since resigned", group, yes.ref())));
    awaitingView.clear();
  }

  private void belong(long nowUs, Session session) {
    passing.remove(session);
    if (phase != Phase.TAKEN || !belongs) {
      belongs = true;
      protocol.belong(nowUs, group);
    }
  }

  /** Returns whether {@link #tend} is due. */
  boolean send(long nowUs, Send send) {
    if (phase == Phase.TAKEN) {
      protocol.send(nowUs, group, send);
      return false;
    }
    parked.add(nowUs, send);
    return true;
  }

  /** Does nothing for a client that does not hold this seat. */
  void leave(long nowUs, Session session, String reason) {
    if (waiting.remove(session)) {
      passing.remove(session);
      parked.refuseAllOf(session, "left the group before it had a view");
      Notice.Left left = new Notice.Left(group, reason, false);
      if (audience.has(session)) {
        // It is still hearing its last membership, whose end must be told first.
        deferred.add(new Deferred(session, left));
      } else {
        session.tell(left);
      }
    } else if (isParting(session)) {
      endParting();
    } else if (holds(session)) {
      part(nowUs, session, reason);
    }
  }

  private void part(long nowUs, Session session, String reason) {
    if (!standing && audience.allBut(session, this::isParting)) {
      giveUp(nowUs, parting == null ? reason : parting.reason);
      return;
    }
    protocol.withdraw(nowUs, group, session.id);
    if (!standing
        && reason.equals(REQUESTED)
        && audience.hasCompany()
        && audience.allBut(session, Session::sendsWills)) {
      parting = new Parting(session, reason, nowUs + LEAVE_US);
    } else {
      audience.detach(session, reason);
    }
  }

  private boolean isParting(Session session) {
    return parting != null && parting.session.equals(session);
  }

  /** The node stays after all, or for too long, so nothing is confirmed. */
  private void endParting() {
    if (parting != null && audience.has(parting.session)) {
      audience.detach(parting.session, parting.reason);
    }
    parting = null;
  }

  /** The device no longer belongs, so a membership that is more than a visit ends. */
  void resign(long nowUs) {
    if (belongs || !passing.containsAll(waiting)) {
      belongs = false;
      vacate(nowUs, "resigned");
    }
  }

  /** Leaves on behalf of every client. */
  void vacate(long nowUs, String reason) {
    standing = false;
    for (Session session : List.copyOf(waiting)) {
      leave(nowUs, session, reason);
    }
    if (phase == Phase.TAKEN) {
      giveUp(nowUs, reason);
    }
  }

  /** The protocol may not be called from here, so this returns whether {@link #tend} is due. */
  boolean hear(Event event) {
    switch (event) {
      case Event.Message message -> {
        return audience.deliver(message);
      }
      case Event.Outcome outcome -> sends.close(outcome);
      case Event.View view -> {
        audience.install(view, waiting);
        answerVisitors();
        return true;
      }
      case Event.Missing missing -> {
        audience.correct(missing);
        return true;
      }
      case Event.Unheard unheard -> audience.warn(unheard);
      case Event.Rekeying _ -> audience.rekey();
      case Event.Forgery forgery -> audience.warn(forgery);
      case Event.Left left -> {
        phase = Phase.VACANT;
        throttled = false;
        parting = null;
        answerVisitors();
        audience.dismiss(left);
        deferred.forEach(each -> each.session.tell(each.left));
        deferred.clear();
        return true;
      }
    }
    return false;
  }

  /** Brings the membership into line with its clients, and returns when to do so again. */
  long tend(long nowUs) {
    withdrawPutOut(nowUs);
    if (parting != null && nowUs >= parting.untilUs) {
      endParting();
    }
    if (phase == Phase.VACANT && !waiting.isEmpty()) {
      admitWaiting(nowUs);
    }
    if (phase == Phase.TAKEN && audience.size() == 0 && !standing) {
      giveUp(nowUs, Audience.SLOW);
    }
    if (phase == Phase.TAKEN) {
      throttle(nowUs, audience.holdingUp());
    }
    long dueUs = Math.min(parked.expire(nowUs), audience.brief(nowUs));
    return parting == null ? dueUs : Math.min(dueUs, parting.untilUs);
  }

  private void withdrawPutOut(long nowUs) {
    for (Session session : audience.takePutOut()) {
      protocol.withdraw(nowUs, group, session.id);
    }
  }

  private void admitWaiting(long nowUs) {
    try {
      take(nowUs, !passing.containsAll(waiting));
    } catch (IllegalArgumentException refusal) {
      String reason = String.valueOf(refusal.getMessage());
      for (Session session : takeWaiting()) {
        session.tell(new Notice.Rejected(reason, group, null));
        parked.refuseAllOf(session, reason);
      }
    }
  }

  private List<Session> takeWaiting() {
    List<Session> all = List.copyOf(waiting);
    waiting.clear();
    passing.clear();
    return all;
  }

  /** Whoever takes the seat takes it for all who wait, so nobody waits for a seat that is taken. */
  private void take(long nowUs, boolean toBelong) {
    if (toBelong) {
      protocol.join(nowUs, group);
    } else {
      protocol.visit(nowUs, group);
    }
    belongs = toBelong;
    phase = Phase.TAKEN;
    takeWaiting().forEach(audience::attach);
    for (Send send : parked.release(nowUs)) {
      protocol.send(nowUs, group, send);
    }
  }

  private void giveUp(long nowUs, String reason) {
    throttle(nowUs, false);
    phase = Phase.LEAVING;
    protocol.leave(nowUs, group, reason);
  }

  private void throttle(long nowUs, boolean on) {
    if (throttled != on) {
      throttled = on;
      protocol.throttle(nowUs, group, on);
    }
  }

  Held held() {
    return parked.held();
  }
}
