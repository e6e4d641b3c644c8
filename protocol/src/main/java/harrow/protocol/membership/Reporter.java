package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.frame.TreeFrame.Arrivals;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Muster;
import harrow.protocol.overlay.Quarantine;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Sums up a member's subtree for its parents: whom it covers, what they hold, what they need. */
final class Reporter {
  private static final BitSet NOBODY = new BitSet();
  private static final long INSTALL_US = Promised.SPLIT_US / 2;
  private static final long FIRST_REPORT_US = 100 * MS;

  private final Station station;
  private final Agenda agenda;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Muster muster;

  private final Probation probation;
  private final Quarantine quarantine;

  /**
   * Whether its last report has served on through a roll call, and must be renewed after it (V23).
   */
  private boolean carriedOn;

  Reporter(
      Station station,
      String group,
      Tree tree,
      Views views,
      Muster muster,
      Probation probation,
      Quarantine quarantine) {
    this.quarantine = quarantine;
    this.probation = probation;
    this.muster = muster;

    this.station = station;
    agenda = station.agenda;
    this.group = group;
    this.tree = tree;
    this.views = views;
  }

  void poll(boolean inRollCall) {
    Tree.Edge parent = tree.parent();
    Tree.Edge backup = tree.backup();
    if (parent != null && !inRollCall) {
      parent.reported = carriedOn ? null : parent.reported;
      carriedOn = false;
      Report summary = summary();
      if (!isPremature(parent, summary)) {
        tell(parent, summary);
      }
      if (backup != null) {
        tell(backup, summary);
      }
    } else if (views.open() instanceof View view) {
      carriedOn = inRollCall;
      acknowledge(parent, view);
      acknowledge(backup, view);
    } else if (parent != null) {
      // The parent forgets our report when it installs, so the next must be sent whatever it says.
      parent.reported = null;
    }
  }

  /** The first report of a view is of no use to a far parent until the whole site is in it. */
  private boolean isPremature(Tree.Edge parent, Report summary) {
    View view = views.current();
    return view != null
        && parent.reported == null
        && parent.link.isFar()
        && summary.need() == Need.NONE
        && view.followers().areExpected()
        && !agenda.due(agenda.nowUs() - view.ageUs() + FIRST_REPORT_US);
  }

  Report summary() {
    View view = views.current();
    Need need = view != null && views.open() == null ? Need.FROZEN : Need.NONE;
    int size = 1;
    int height = 0;
    Pace pace = view == null ? Pace.FINE : view.pace(tree.neighbours());
    BitSet found = muster.found();
    Arrivals arrivals = isFromAStartingSite(view) ? Arrivals.LIKELY : Arrivals.NONE;
    for (Tree.Child child : tree.children()) {
      // R7: a call for an unvetted child would only wait. A joiner calls as soon as it has any.
      boolean vetted = quarantine.admits(child.link);
      arrivals = greater(arrivals, arrivalsBy(child, vetted, view));
      if (probation.keepsWaiting(child.link) || (view == null && !vetted)) {
        continue;
      }
      Report report = child.report;
      // A newcomer that has yet to report must not make the root think that all are back.
      size += report != null ? report.size() : view == null || view.lists(child.link) ? 1 : 0;
      need = vetted ? greater(need, needOf(child, view)) : need;
      height = Math.max(height, heightOver(child, view));
      if (report != null && report.view() == views.id()) {
        pace = greater(pace, report.pace());
      }
      if (report != null && report.view() == views.id() && !report.found().isEmpty()) {
        found = (BitSet) found.clone();
        found.or(report.found());
      }
    }
    size = Math.min(size, Roster.MAX_MEMBERS + 1);
    if (view == null && agenda.level().isStarved()) {
      // L20: a call and its answer take as long here as two levels are allowed.
      height = Math.min(height + 1, RollCall.USUAL_HEIGHT);
    }
    return view == null
        ? new Report(
            group,
            0,
            0,
            NOBODY,
            NOBODY,
            NOBODY,
            size,
            greater(need, Need.MERGE),
            pace,
            height,
            arrivals)
        : new Report(
            group,
            view.id(),
            view.log().end(),
            view.followers().covered(),
            views.departed(),
            found,
            size,
            need,
            pace,
            height,
            arrivals);
  }

  private boolean isFromAStartingSite(@Nullable View view) {
    return station.isSiteStarting()
        && tree.parent() instanceof Tree.Edge parent
        && (view == null || parent.view != view.id());
  }

  /** A newcomer reports only once it has vetted this member in turn (R7). */
  private static Arrivals arrivalsBy(Tree.Child child, boolean vetted, @Nullable View view) {
    if (child.report instanceof Report report) {
      return !vetted && report.view() == 0 ? Arrivals.SURE : report.arrivals();
    }
    return view != null && view.lists(child.link) ? Arrivals.NONE : Arrivals.LIKELY;
  }

  /** A newcomer's word must not make the group wait longer for it. A tall one comes in by parts. */
  private static int heightOver(Tree.Child child, @Nullable View view) {
    boolean listed = view != null && view.lists(child.link);
    return Math.min(child.height + 1, listed ? Place.MAX_DEPTH : RollCall.USUAL_HEIGHT);
  }

  private Need needOf(Tree.Child child, @Nullable View view) {
    Report report = child.report;
    if (report != null && report.view() == views.id()) {
      return report.need();
    }
    Need said = report == null ? Need.NONE : report.need();
    if (view == null || view.isSettled() || !view.lists(child.link)) {
      return report == null ? Need.NONE : greater(said, Need.MERGE);
    }
    // It is listed, and most likely about to install this view by another branch.
    boolean overdue = view.ageUs() > INSTALL_US + 3 * tree.roundTripUs();
    return said == Need.NONE && !overdue ? said : greater(said, Need.MERGE);
  }

  /** Tells a parent what has changed. An acknowledgement never runs ahead of its report (O4). */
  void tell(Tree.Edge edge, Report summary) {
    if (edge.link.isFlooded() || !quarantine.admits(edge.link)) {
      return;
    }
    if (edge.reported == null || edge.reported.view() != summary.view()) {
      // The parent may have forgotten our sums along with our report.
      edge.acks = null;
    }
    if (edge.reported == null || !edge.reported.saysTheSameAs(summary)) {
      edge.reported = summary;
      summary.sendTo(edge.link);
    }
    if (views.current() instanceof View view) {
      acknowledge(edge, view);
    }
  }

  /** Sends a parent in our view the sums that are new, unless it must first have a new report. */
  void acknowledge(Tree.@Nullable Edge edge, View view) {
    if (edge != null
        && edge.view == view.id()
        && edge.reported != null
        && edge.reported.view() == view.id()
        && edge.reported.covered().equals(view.followers().covered())) {
      if (edge.acks == null) {
        edge.acks = view.stability().acksTo(edge.link);
      }
      if (edge.acks.poll()) {
        agenda.soon();
      }
    }
  }

  private static <T extends Enum<T>> T greater(T one, T other) {
    return one.compareTo(other) >= 0 ? one : other;
  }
}
