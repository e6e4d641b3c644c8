package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Repair;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Agenda;

/**
 * Calls the roll a round trip before a verdict is due, so that the answers are in when it comes
 * (V12). If the silence was only a fade, the call is dismissed and the view goes on.
 */
final class HeadStart {
  /** Time for the key agreement, on top of the round trip. */
  private static final long WORK_US = 60 * MS;

  /** Any earlier, and a late acknowledgement would be enough to hold everyone's sends. */
  private static final long MAX_LEAD_US = 300 * MS;

  private static final long MAX_LIFE_US = 3 * SECOND;

  private final Agenda agenda;
  private final Tree tree;
  private final Repair repair;
  private final Rekey rekey;
  private final Coordinator coordinator;
  private long calledUs = LONG_AGO;

  HeadStart(Agenda agenda, Tree tree, Repair repair, Rekey rekey, Coordinator coordinator) {
    this.agenda = agenda;
    this.tree = tree;
    this.repair = repair;
    this.rekey = rekey;
    this.coordinator = coordinator;
  }

  /** While the view is open and no roll call is under way. */
  void consider(View view) {
    long verdictUs = nextVerdictUs(view);
    long leadUs = Math.min(MAX_LEAD_US, tree.roundTripUs() + WORK_US);
    if (verdictUs != NEVER
        && agenda.nowUs() - calledUs > MAX_LIFE_US
        && agenda.due(verdictUs - leadUs)
        && !coordinator.awaitsOrphans(view)) {
      calledUs = agenda.nowUs();
      rekey.call(Cause.DOUBT);
    }
  }

  /** While our own early call is neither confirmed nor dismissed. */
  void resolve(View view) {
    if (tree.isRoot() && coordinator.isAlarmedSince(calledUs)) {
      boolean mended = view.followers().covered().cardinality() == view.roster().size();
      if (mended || coordinator.awaitsOrphans(view)) {
        // Orphans may attach where the call has already passed, so it must be made again for them.
        rekey.dismiss();
      } else {
        rekey.confirm();
      }
    } else if ((nextVerdictUs(view) == NEVER && !tree.isSearching())
        || agenda.due(calledUs + MAX_LIFE_US)) {
      rekey.dismiss();
    }
  }

  /** When a verdict is due that would have this member call the roll while messages wait. */
  private long nextVerdictUs(View view) {
    Link parent = tree.parentLink();
    if (parent != null) {
      return repair.findsNobody() ? parent.pressingVerdictUs() : NEVER;
    }
    long firstUs = NEVER;
    for (Tree.Child child : tree.children()) {
      if (child.link.isDoubted() && view.followers().dependsOn(child.link)) {
        firstUs = Math.min(firstUs, child.link.pressingVerdictUs());
      }
    }
    return firstUs;
  }
}
