package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * The wait of one who will conclude that nobody within reach has some record (X15). One {@link
 * Barrier} would do, but a heal may come before it has passed. So if anything has come since, one
 * more is set, and no more than one. An answer is for use at once: asked again, it looks again.
 */
final class Search {
  /** So long an answer stands, in which a reader that is attached can act on it. */
  private static final long ANSWER_US = SECOND;

  /**
   * The last resort against a member that is in the view and gives nothing. It outlasts several
   * retries of an ask, and the wait for a detour.
   */
  static final long STUCK_US = 180 * SECOND;

  private final Reach reach;
  private Barrier barrier;
  private long barriers;
  private boolean isLast;
  private long answerEndsUs = NEVER;

  /** When it last had an answer, or else when it began. */
  private long sinceUs;

  Search(Reach reach) {
    this.reach = reach;
    barrier = reach.barrier();
    sinceUs = reach.nowUs();
  }

  /** Whether this node has all that those within reach held when the latest barrier was set. */
  boolean isOver() {
    Barrier fresh = reach.barrier();
    if (fresh.hasPassed()) {
      moveTo(fresh, false);
      return true;
    }
    if (!barrier.hasPassed()) {
      return false;
    }
    if (isLast) {
      answerEndsUs = Math.min(answerEndsUs, reach.nowUs() + ANSWER_US);
      if (reach.nowUs() < answerEndsUs) {
        reach.lookAgainAt(answerEndsUs);
        return true;
      }
    }
    moveTo(fresh, true);
    return false;
  }

  /** The same for one author, none of whose messages may have been refused, or the last resort. */
  boolean hasAllOf(String author) {
    if (isOver() && !reach.hasRefused(author)) {
      sinceUs = reach.nowUs();
      return true;
    }
    long stuckUs = Math.max(sinceUs, reach.gainedUs()) + STUCK_US;
    if (reach.nowUs() < stuckUs) {
      reach.lookAgainAt(stuckUs);
      return false;
    }
    barriers++;
    return true;
  }

  /** The one that its answer is for. */
  Barrier barrier() {
    return barrier;
  }

  /** It changes whenever the answer comes to be for a later past. */
  long barriers() {
    return barriers;
  }

  private void moveTo(Barrier next, boolean last) {
    barrier = next;
    barriers++;
    isLast = last;
    answerEndsUs = NEVER;
  }
}
