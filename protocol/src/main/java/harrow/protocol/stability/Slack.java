package harrow.protocol.stability;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.Room;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Promised;
import java.util.BitSet;

/**
 * Whether a view has room for work that only saves time (A10). Heads say so up the tree, and the
 * root tells everybody once all have. A network without room sends nothing.
 */
final class Slack {

  /** Beyond this, queueing for the processor costs more than further packets can save. */
  private static final int BUSY_PERCENT = 60;

  /** A change of view keeps a head that busy for a moment, which is no lack of room. */
  private static final long BURST_US = Promised.SPLIT_US / 2;

  /** The extra work may be what used the room up, so it does not begin again at once. */
  private static final long HOLD_DOWN_US = Promised.HEAL_US;

  /** How long a view goes by what was true of the one before it. */
  private static final long INHERITED_US = 4 * Promised.LONGEST_RTT_US;

  private final Stability.Scope scope;
  private final Subtree subtree;
  private final BitSet site;

  private long inheritedUntilUs = LONG_AGO;
  private Room inherited = Room.NONE;
  private long congestedUs = LONG_AGO;
  private long busySinceUs = NEVER;
  private long strainedUs = LONG_AGO;
  private Room everywhere = Room.NONE;

  /** How often that has changed. Until it has, no child need be told anything. */
  private int changes;

  Slack(Stability.Scope scope, Subtree subtree, BitSet site) {
    this.scope = scope;
    this.subtree = subtree;
    this.site = site;
  }

  /** Takes over from the view before, which says nothing of any site that is new. */
  void follow(Slack old, boolean hasNewSites) {
    strainedUs = old.strainedUs;
    congestedUs = old.congestedUs;
    if (!hasNewSites) {
      inherited = old.everywhere();
      inheritedUntilUs = scope.station().nowUs() + INHERITED_US;
    }
  }

  void receive(Channel from, Room room, boolean fromParent) {
    if (fromParent) {
      setEverywhere(room);
      inheritedUntilUs = LONG_AGO;
    }
    for (Branch branch : subtree.branches()) {
      if (branch.link == from) {
        branch.room = room;
      }
    }
  }

  private void setEverywhere(Room room) {
    changes += room == everywhere ? 0 : 1;
    everywhere = room;
  }

  void poll(boolean congested) {
    long nowUs = scope.station().nowUs();
    congestedUs = congested ? nowUs : congestedUs;
    busySinceUs =
        scope.station().load.busyPercent() > BUSY_PERCENT ? Math.min(busySinceUs, nowUs) : NEVER;
    strainedUs = nowUs - busySinceUs > BURST_US ? nowUs : strainedUs;
    if (scope.me() == scope.sequencer()) {
      setEverywhere(below());
    }
    for (Branch branch : subtree.branches()) {
      if (branch.slackChanges != changes && branch.counts && !branch.link.isFlooded()) {
        branch.slackChanges = changes;
        new ReceiptFrame.Slack(scope.view(), everywhere).sendTo(branch.link);
      }
    }
  }

  /** The room that this member and every head below it have. */
  Room below() {
    Room least = here();
    for (Branch branch : subtree.branches()) {
      if (!branch.isIn(site)) {
        least = least.atMost(isAmple(branch.link) ? branch.room : Room.NONE);
      } else if (branch.leavesSite) {
        least = least.atMost(branch.room);
      }
    }
    return least;
  }

  /**
   * A full processor delays packets as a full uplink does. So at a busy member only the operator's
   * word shows that the uplink is thin.
   */
  boolean isAmple(Channel link) {
    return link.isAmple()
        || (scope.station().occupancy.isHigh()
            && scope.roster().get(scope.me()).uplink() == UplinkClass.AMPLE);
  }

  /**
   * Whether that parent goes by this member's word on room. A neighbour may be listed in another
   * site, as one is that stands aside (T1).
   */
  boolean isAwaitedBy(Channel parent) {
    int place = scope.roster().indexOf(parent.name());
    return (place >= 0 && !site.get(place))
        || subtree.branches().stream().anyMatch(branch -> branch.leavesSite);
  }

  private Room here() {
    long sinceUs = scope.station().nowUs() - HOLD_DOWN_US;
    return Math.max(congestedUs, strainedUs) > sinceUs ? Room.UPLINKS : Room.PROCESSORS;
  }

  Room everywhere() {
    boolean inherits = everywhere == Room.NONE && scope.station().nowUs() < inheritedUntilUs;
    return here().atMost(inherits ? inherited : everywhere);
  }
}
