package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Protocol;
import harrow.protocol.station.Promised;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Decides whether a client that does not say how far it had heard may be coming back. A node cannot
 * tell one program from another, so it may whenever such a client has been cut off from the group.
 * One that is only passing can be coming back only if it was passing before.
 *
 * <p>A disk may be old, emptied or have been full, so it never shows that an earlier run had no
 * such client. Any may be coming back if the device has been in a group before this run.
 */
final class Returns {
  /** Far more than a node can be in. After overflow any client may be coming back. */
  private static final int MAX_STAYS = 8192;

  /** The members are asked for as long as a heal takes, and an answer may take as long again. */
  private static final long ANSWER_US = 2 * Promised.HEAL_US;

  private static final long LOOK_US = 100 * MS;

  /** The clients that were given no gap, and of whose device the members may yet know better. */
  private record Doubt(Set<Session> sessions, long untilUs) {}

  private record Stay(String group, boolean passing) {}

  private final Protocol protocol;

  /** What each such client has joined, and not asked to leave. */
  private final Map<Session, Set<Stay>> unsaid = new HashMap<>();

  private final Set<Stay> cutOff = new HashSet<>();
  private final Map<String, Doubt> doubts = new HashMap<>();
  private boolean hasOverflowed;
  private boolean hasJoinedBefore;
  private long lookUs;

  Returns(Protocol protocol) {
    this.protocol = protocol;
  }

  void onEarlierJoin() {
    hasJoinedBefore = true;
  }

  /** The client has joined without a gap. Only the members know what a new disk has lost. */
  void doubt(long nowUs, Session session, String group) {
    Set<Session> sessions =
        doubts.get(group) instanceof Doubt open ? open.sessions : new HashSet<>();
    sessions.add(session);
    doubts.put(group, new Doubt(sessions, nowUs + ANSWER_US));
    protocol.askAboutEarlierRuns(nowUs, group);
  }

  /**
   * Tells of the clients that prove to be owed a gap after all, and returns when to look again. An
   * answer wakes the node anyway, so only a look that was put off needs a timer.
   */
  long advance(long nowUs, BiConsumer<Session, String> owed) {
    if (doubts.isEmpty()) {
      return NEVER;
    } else if (nowUs < lookUs) {
      return lookUs;
    }
    lookUs = nowUs + LOOK_US;
    doubts.forEach((group, doubt) -> {
      if (protocol.wasInEarlierRun(group, false)) {
        doubt.sessions.forEach(session -> owed.accept(session, group));
        doubt.sessions.clear();
      }
    });
    doubts.values().removeIf(doubt -> doubt.sessions.isEmpty() || nowUs >= doubt.untilUs);
    return NEVER;
  }

  boolean mayBeReturning(String group, boolean passing) {
    return hasJoinedBefore
        || wasCutOff(new Stay(group, true))
        || (!passing && wasCutOff(new Stay(group, false)));
  }

  private boolean wasCutOff(Stay stay) {
    // Nothing orders a join after the end of another connection, which may still wait to be read.
    return isUnended(stay, Session::hasHungUp)
        || protocol.wasInEarlierRun(stay.group, stay.passing);
  }

  private boolean isUnended(Stay stay, Predicate<Session> counts) {
    return hasOverflowed
        || cutOff.contains(stay)
        || unsaid.entrySet().stream()
            .anyMatch(each -> each.getValue().contains(stay) && counts.test(each.getKey()));
  }

  void onJoin(Session session, String group, boolean passing) {
    add(unsaid.computeIfAbsent(session, _ -> new HashSet<>()), new Stay(group, passing));
    if (passing) {
      protocol.expectVisitor(group, true);
    }
  }

  void onLeave(Session session, String group) {
    if (doubts.get(group) instanceof Doubt doubt) {
      doubt.sessions.remove(session);
    }
    if (unsaid.get(session) instanceof Set<Stay> stays) {
      stays.remove(new Stay(group, false));
      Stay visit = new Stay(group, true);
      if (stays.remove(visit)) {
        protocol.expectVisitor(group, isUnended(visit, _ -> true));
      }
    }
  }

  void onDisconnect(Session session) {
    doubts.values().forEach(doubt -> doubt.sessions.remove(session));
    if (unsaid.remove(session) instanceof Set<Stay> stays) {
      stays.forEach(stay -> add(cutOff, stay));
    }
  }

  private void add(Set<Stay> stays, Stay stay) {
    hasOverflowed |= stays.size() >= MAX_STAYS;
    if (!hasOverflowed) {
      stays.add(stay);
    }
  }
}
