package harrow.protocol.stability;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.link.Channel;
import harrow.protocol.station.Promised;
import java.util.BitSet;

/**
 * Whether a view has room for work that only saves time (A10). Heads say so up the tree, and the
 * root tells everybody once all have. A network without room sends nothing.
 */
final class Slack {

  /** Beyond this, queueing for the processor costs more than further packets can save. */
  private static final int BUSY_PERCENT = 50;

  /** The extra work may be what used the room up, so it does not begin again at once. */
  private static final long HOLD_DOWN_US = Promised.HEAL_US;

  /** How long a view goes by what was true of the one before it. */
  private static final long INHERITED_US = 4 * Promised.LONGEST_RTT_US;

  private final Stability.Scope scope;
  private final Subtree subtree;
  private final BitSet site;

  private long inheritedUntilUs = LONG_AGO;
  private long strainedUs = LONG_AGO;

  private boolean everywhere;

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
    if (old.isEverywhere() && !hasNewSites) {
      inheritedUntilUs = scope.station().nowUs() + INHERITED_US;
    }
  }

  void receive(Channel from, boolean ample, boolean fromParent) {
    if (fromParent) {
      setEverywhere(ample);
      inheritedUntilUs = LONG_AGO;
    }
    for (Branch branch : subtree.branches()) {
      if (branch.link == from) {
        branch.hasSlack = ample;
      }
    }
  }

  private void setEverywhere(boolean ample) {
    changes += ample == everywhere ? 0 : 1;
    everywhere = ample;
  }

  void poll(boolean congested) {
    if (congested || scope.station().load.busyPercent() > BUSY_PERCENT) {
      strainedUs = scope.station().nowUs();
    }
    if (scope.me() == scope.sequencer()) {
      setEverywhere(isBelow());
    }
    for (Branch branch : subtree.branches()) {
      if (branch.slackChanges != changes && !branch.covered.isEmpty() && !branch.link.isFlooded()) {
        branch.slackChanges = changes;
        new ReceiptFrame.Slack(scope.view(), everywhere).sendTo(branch.link);
      }
    }
  }

  /** Whether this member, and every head below it, has room. */
  boolean isBelow() {
    for (Branch branch : subtree.branches()) {
      // Other sites hang below a near child only if this member could not carry them.
      if (branch.isIn(site)
          ? reachesBeyond(branch.covered)
          : !(branch.hasSlack && branch.link.isAmple())) {
        return false;
      }
    }
    return isHere();
  }

  private boolean reachesBeyond(BitSet places) {
    return !places.isEmpty() && !(site.get(places.nextSetBit(0)) && site.get(places.length() - 1));
  }

  private boolean isHere() {
    return scope.station().nowUs() - strainedUs >= HOLD_DOWN_US;
  }

  boolean isEverywhere() {
    return (everywhere || scope.station().nowUs() < inheritedUntilUs) && isHere();
  }
}
