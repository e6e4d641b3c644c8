package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which members of the old view are accounted for, and so whom the tree must look for (T7, V5). */
final class Attendance {
  private final Overlay overlay;
  private final Views views;
  private final Rekey rekey;
  private final Coordinator coordinator;
  private final Alarms alarms;
  private final Tree tree;

  /**
   * At a root: those who were in the tree or found when it called the roll, and have not been
   * missed yet.
   */
  private BitSet called = new BitSet();

  /** Of the alarms, those that were raised or presumed before then say nothing of them. */
  private BitSet namedAtCall = new BitSet();

  /** Whether its view had ended, or it had lost a parent, before this member was called. */
  private boolean wasMending;

  /** Who has answered by each child for the view that is yet to be installed. */
  private Map<Channel, BitSet> comingBranches = Map.of();

  Attendance(Overlay overlay, Views views, Rekey rekey, Coordinator coordinator, Alarms alarms) {
    this.overlay = overlay;
    this.views = views;
    this.rekey = rekey;
    this.coordinator = coordinator;
    this.alarms = alarms;
    tree = overlay.tree;
  }

  /** This root is calling the roll, and that is the state of its tree. */
  void onCall(Report summary) {
    called = (BitSet) summary.covered().clone();
    called.or(summary.found());
    namedAtCall = (BitSet) alarms.named().clone();
  }

  void onDecided(Roster roster, RollCall attempt) {
    comingBranches = attempt.placesByChild(roster);
  }

  void onInstalled() {
    overlay.muster.setBranches(comingBranches);
    comingBranches = Map.of();
  }

  void poll(View view) {
    if (view.isSettled()) {
      overlay.muster.setBranches(Map.of());
    }
    if (!rekey.isUnderWay()) {
      wasMending = views.open() == null || alarms.isPresuming();
    }
    boolean suspects = false;
    for (Tree.Child child : tree.children()) {
      if (child.link.isSuspect() && view.followers().includes(child.link)) {
        overlay.muster.miss(child.link, view.followers().coveredBy(child.link));
        suspects = true;
      }
    }
    BitSet accounted =
        suspects
            ? view.followers().coveredBy(link -> !link.isSuspect())
            : view.followers().covered();
    if (rekey.ownCall() instanceof RollCall call) {
      accounted = call.accountedFor(view);
      missDropouts(accounted);
    } else if (joinersCall(view) instanceof RollCall call) {
      accounted = call.accountedFor(view);
    }
    if (!views.departed().isEmpty()) {
      accounted = (BitSet) accounted.clone();
      accounted.or(views.departed());
    }
    boolean leads = tree.isRoot() && !rekey.isUnderWay();
    overlay.muster.poll(
        accounted,
        joinersCall(view) != null
            || (leads && (!view.isSequencer() || alarms.isPresuming() || coordinator.isShort())));
  }

  /** A root without a view misses nobody, so whoever it calls must look for the rest of theirs. */
  private @Nullable RollCall joinersCall(View view) {
    return wasMending
            && rekey.collecting() instanceof RollCall call
            && call.heard().view() == 0
            && call.caller() instanceof Channel caller
            && !view.lists(caller)
        ? call
        : null;
  }

  /** Whether to put off an answer or a decision for a member that is looked for, bar those. */
  boolean awaitsAnyBut(BitSet latecomers) {
    boolean answersForAll = tree.isRoot();
    if (views.current() instanceof View view
        && (rekey.ownCall() != null || joinersCall(view) != null)) {
      poll(view);
      answersForAll |= joinersCall(view) != null;
    }
    return answersForAll
        ? overlay.muster.isPendingButFor(latecomers)
        : overlay.muster.awaitsFound(rekey::isCalledElsewhere);
  }

  /** V5: nothing is known against a member that has moved away from under the call. */
  private void missDropouts(BitSet accounted) {
    BitSet dropouts = (BitSet) called.clone();
    dropouts.andNot(accounted);
    BitSet namedSince = (BitSet) alarms.named().clone();
    namedSince.andNot(namedAtCall);
    dropouts.andNot(namedSince);
    if (!dropouts.isEmpty()) {
      called.andNot(dropouts);
      overlay.muster.miss(dropouts);
    }
  }
}
