package harrow.node.clients;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The clients that hear one membership, and what a latecomer must be told to catch up. */
final class Audience {
  static final String SLOW = "slow";

  private static final long NEVER = Long.MAX_VALUE;

  private final String group;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Session> putOut = new ArrayList<>();

  private final Map<Session, Warned> warned = new LinkedHashMap<>();

  private Event.@Nullable View view;
  private long nextSeq;
  private boolean rekeying;

  Audience(String group) {
    this.group = group;
  }

  boolean has(Session session) {
    return sessions.contains(session);
  }

  int size() {
    return sessions.size();
  }

  boolean allBut(Session one, Predicate<Session> test) {
    return sessions.stream().allMatch(session -> session.equals(one) || test.test(session));
  }

  boolean hasCompany() {
    return view != null && view.members().size() > 1;
  }

  boolean holdingUp() {
    return sessions.stream().anyMatch(session -> session.pace.holdingUp());
  }

  boolean hasRoom() {
    for (int i = 0; i < sessions.size(); i++) {
      // A view change does not wait for a client's convenience.
      if (!sessions.get(i).hasRoom() || (!rekeying && sessions.get(i).isSated())) {
        return false;
      }
    }
    return true;
  }

  void attach(Session session) {
    sessions.add(session);
    warned.put(session, new Warned());
    if (view != null) {
      session.tell(new Notice.View(view, nextSeq));
      tellOfAbsence(session, view);
      if (rekeying) {
        session.tell(new Notice.Rekeying(group));
      }
    }
  }

  /** The node is still a member, so nobody has stopped sending, and nothing is confirmed. */
  void detach(Session session, String reason) {
    sessions.remove(session);
    seeOut(session, new Notice.Left(group, reason, false));
  }

  /** The rejoining are clients whose positions are for the next membership. */
  void install(Event.View next, List<Session> rejoining) {
    List<Notice.Gap> gaps = view == null ? List.of() : Gaps.between(view, next);
    if (view != null) {
      List<String> gone = Gaps.gone(view, next);
      warned.values().forEach(each -> each.add(gone));
    }
    view = next;

    nextSeq = 1;
    rekeying = false;
    var _ = offer(new Notice.View(next, nextSeq));
    sessions.stream()
        .filter(session -> !rejoining.contains(session))
        .forEach(session -> tellOfAbsence(session, next));
    gaps.forEach(this::tellAll);
  }

  void correct(Event.Missing missing) {
    if (view != null) {
      view = view.withAbsence(missing.absence());
      tellAll(new Notice.Missing(missing));
    }
  }

  /** Tells each client of the absent that it does not know of, and returns when to do so again. */
  long brief(long nowUs) {
    long dueUs = NEVER;
    if (view instanceof Event.View current) {
      for (Map.Entry<Session, Warned> client : warned.entrySet()) {
        List<String> away = client.getValue().review(current, nowUs);
        if (!away.isEmpty()) {
          client.getKey().tell(Gaps.ofAbsent(current, away));
        }
        dueUs = Math.min(dueUs, client.getValue().dueUs());
      }
    }
    return dueUs;
  }

  void warn(Event.Unheard unheard) {
    if (view != null) {
      tellAll(Gaps.ofAbsent(view, unheard.devices()));
    }
  }

  void warn(Event.Forgery forgery) {
    tellAll(new Notice.Forgery(forgery));
  }

  void rekey() {
    rekeying = true;
    tellAll(new Notice.Rekeying(group));
  }

  /** Returns whether a client had to be put out instead. */
  boolean deliver(Event.Message message) {
    nextSeq = message.seq() + 1;
    return offer(new Notice.Message(message));
  }

  /** The clients that had to be put out since this was last asked. */
  List<Session> takePutOut() {
    List<Session> taken = List.copyOf(putOut);
    putOut.clear();
    return taken;
  }

  void dismiss(Event.Left left) {
    Notice.Left notice = new Notice.Left(group, left.reason(), left.confirmed());
    sessions.forEach(session -> seeOut(session, notice));
    sessions.clear();
    view = null;
  }

  private void seeOut(Session session, Notice.Left left) {
    warned.remove(session);
    if (left.reason().equals(SLOW)) {
      session.positions.put(group, Position.LOST);
    }
    session.tell(left);
  }

  /** Without a view, it is told with the first. */
  void tellOfAbsence(Session session) {
    if (view != null) {
      tellOfAbsence(session, view);
    }
  }

  private void tellOfAbsence(Session session, Event.View current) {
    session
        .positions
        .take(group)
        .flatMap(heard -> Gaps.since(heard, current, nextSeq))
        .ifPresent(session::tell);
  }

  private boolean offer(Notice notice) {
    int before = sessions.size();
    for (int i = before - 1; i >= 0; i--) {
      if (!sessions.get(i).hasRoom()) {
        putOut.add(sessions.get(i));
        detach(sessions.get(i), SLOW);
      }
    }
    tellAll(notice);
    return sessions.size() < before;
  }

  private void tellAll(Notice notice) {
    for (Session session : sessions) {
      session.tell(notice);
    }
  }
}
