package harrow.lab.record;

import harrow.lab.scenario.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one node's client sent and got in one group, condensed. It is plain data, so a group can
 * be judged on another machine. Times are on the stage's clock, and {@link #NEVER} if there is
 * none.
 *
 * @param sends by their serial
 * @param violations those that showed on arrival
 */
public record SeatRecord(
    int node,
    int group,
    List<Membership> memberships,
    List<Sent> sends,
    List<Offered> offered,
    KeptRecord kept,
    Violations violations) {
  public static final long NEVER = Long.MAX_VALUE;

  /** For a node whose record went with its machine: it may have been a member, and it crashed. */
  public static SeatRecord lost(int node, int group) {
    Membership unseen = new Membership("", 0, NEVER, NEVER, Ending.CRASHED, List.of());
    return new SeatRecord(
        node, group, List.of(unseen), List.of(), List.of(), KeptRecord.empty(), Violations.none());
  }

  public enum Ending {
    /** It lasted until the run ended. */
    OPEN,
    /** The same, but the node was then paused or its client stalled. */
    UNREAD,
    CRASHED,
    LEFT_CONFIRMED,
    LEFT_UNCONFIRMED,
    PUT_OUT
  }

  /**
   * One incarnation, from its join.
   *
   * @param me empty if it never installed a view
   */
  public record Membership(
      String me,
      long joinedUs,
      long leaveAskedUs,
      long endedUs,
      Ending ending,
      List<Tenure> tenures) {}

  /** One member's time in one view. */
  public record Tenure(
      String view,
      String keyId,
      @Nullable KeyAudit audit,
      List<String> members,
      List<String> movedWith,
      String cause,
      long installedUs,
      long rekeyingUs,
      Delivered delivered) {}

  /**
   * What one member delivered in one view.
   *
   * @param hash a running hash over the messages in their order
   * @param trail one byte of that hash after each message, to compare a prefix by
   */
  public record Delivered(long hash, byte[] trail, List<Run> runs) {
    public int count() {
      return trail.length;
    }
  }

  /**
   * The serials of the first and last message delivered from one node at one priority, and how many
   * there were.
   */
  public record Run(int node, Priority priority, int first, int last, int count) {}

  /**
   * One send request.
   *
   * @param membership its position among the seat's
   * @param firstTenure the earliest of that membership's views that it may go out in
   * @param echo where the sender delivered it itself
   */
  public record Sent(
      int membership,
      int firstTenure,
      Priority priority,
      long submittedUs,
      @Nullable Echo echo,
      @Nullable Outcome outcome,
      long endedUs) {}

  public record Echo(String view, long seq) {}

  /**
   * One message of the traffic, through all its resends.
   *
   * @param orderedUs when its sender delivered the last of those itself
   * @param answeredUs when that one had its outcome
   */
  public record Offered(
      long dueUs, Priority priority, Fate fate, long waitUs, long orderedUs, long answeredUs) {}

  public enum Fate {
    STABLE,
    PARTIAL,
    /** It was kept, and those who missed it are owed it. */
    KEPT,
    MISSED,
    /** It was perishable, and was not confirmed. */
    SHED,
    /** Its sender crashed, left or stopped reading before it was confirmed. */
    ABANDONED
  }
}
