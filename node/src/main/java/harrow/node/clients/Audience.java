package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The clients that hear one membership, and what a latecomer must be told to catch up. */
final class Audience {
  static final String SLOW = "slow";

  private static final long NEVER = Long.MAX_VALUE;

  /** Nodes that meet have one view within this time (promise 6). */
  private static final long MEETING_US = 10_000_000;

  private final String group;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Session> putOut = new ArrayList<>();

  /** Those that have yet to hear who was already away when they came, and whom each has seen go. */
  private final Map<Session, Set<String>> newcomers = new LinkedHashMap<>();

  private Event.@Nullable View view;
  private long nextSeq;
  private boolean rekeying;

  /** Whether nobody was known to be away when the present view, of this node alone, was told. */
  private boolean beganUnaware;

  /** When it has since heard of others. */
  private long metUs = NEVER;

  Audience(String group) {
    this.group = group;
  }

  boolean has(Session session) {
    return sessions.contains(session);
  }

  int size() {
    return sessions.size();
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
    newcomers.put(session, new HashSet<>());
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

  /**
   * Returns whether a client had to be put out instead.
   *
   * @param rejoining clients that have joined again, whose positions are for the next membership
   */
  boolean install(Event.View next, List<Session> rejoining) {
    List<Notice.Gap> gaps = view == null ? List.of() : Gaps.between(view, next);
    if (view != null && !newcomers.isEmpty()) {
      List<String> gone = Gaps.gone(view, next);
      newcomers.values().forEach(seenToGo -> seenToGo.addAll(gone));
    }
    view = next;
    beganUnaware = false;
    metUs = NEVER;
    nextSeq = 1;
    rekeying = false;
    boolean anyPutOut = offer(new Notice.View(next, nextSeq));
    sessions.stream()
        .filter(session -> !rejoining.contains(session))
        .forEach(session -> tellOfAbsence(session, next));
    gaps.forEach(this::tellAll);
    return anyPutOut;
  }

  boolean hasNewcomers() {
    return view != null && !newcomers.isEmpty();
  }

  /** Tells the newcomers who is away. Returns whether other members may yet name some. */
  boolean brief(Status.Absence absence, long nowUs) {
    if (!(view instanceof Event.View current)) {
      return false;
    }
    if (absence.missing().isEmpty()) {
      beganUnaware = current.members().size() == 1;
    } else if (beganUnaware) {
      // Only a peer that it is meeting can have named them. The next view shows who is really away.
      metUs = Math.min(metUs, nowUs);
      if (nowUs - metUs < MEETING_US) {
        return true;
      }
    }
    newcomers
        .entrySet()
        .removeIf(newcomer -> {
          Optional<Notice.Gap> gap =
              Gaps.onArrival(absence.missing(), newcomer.getValue(), current);
          gap.ifPresent(newcomer.getKey()::tell);
          return gap.isPresent() || absence.complete();
        });
    return !newcomers.isEmpty() && current.members().size() > 1;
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
    newcomers.remove(session);
    if (left.reason().equals(SLOW)) {
      session.positions.put(group, Position.LOST);
    }
    session.tell(left);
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
