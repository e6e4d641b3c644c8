package harrow.node.clients;

import java.util.List;
import java.util.function.BiPredicate;

/** Bounds the clients times their groups. Each bound alone would let that fill the heap. */
final class Joins {
  /**
   * Each takes up to 3 kB, with its {@link Inbox}. It is enough for sixteen clients in every group,
   * or for every client in 64.
   */
  static final int MOST = 16 << 10;

  /** A client may always have so many, so the node's own clients and a command still get in. */
  static final int ASSURED = 4;

  static final String TOO_MANY = "this node's clients have " + MOST + " joins open in all";

  private final List<Session> sessions;
  private final BiPredicate<Session, String> holds;

  Joins(List<Session> sessions, BiPredicate<Session, String> holds) {
    this.sessions = sessions;
    this.holds = holds;
  }

  /** What the node remembers of the groups that clients have left gives way first. */
  boolean hasRoomFor(Session session, String group) {
    if (session.remembers(group) || count() < MOST) {
      return true;
    }
    sessions.forEach(each -> each.forgetLeft(left -> !holds.test(each, left)));
    return session.rememberedGroups() < ASSURED || count() < MOST;
  }

  private int count() {
    return sessions.stream().mapToInt(Session::rememberedGroups).sum();
  }
}
