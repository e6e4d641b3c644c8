package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Absentees;
import harrow.protocol.overlay.Obituaries;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is kept of the members of earlier views (T12), within a bound on its memory (O9). */
final class PastMembers {
  private final Station station;
  private final Overlay overlay;
  private final Views views;
  private final Farewells farewells;
  private final Twins twins;
  private final Tree tree;
  private final Absentees absentees;
  private final Obituaries obituaries;

  /** Of the rosters that are kept, and whether any has come since the last were given up (O9). */
  private long rostersWeight;

  private boolean hasHistory;

  PastMembers(Station station, Overlay overlay, Views views, Farewells farewells, Twins twins) {
    this.station = station;
    this.overlay = overlay;
    this.views = views;
    this.farewells = farewells;
    this.twins = twins;
    tree = overlay.tree;
    absentees = new Absentees(station, tree, overlay.scout);
    obituaries = new Obituaries(tree, overlay.scout);
  }

  void onMissing(Link from, TreeFrame.Missing news, @Nullable View view) {
    long weight = Member.weightOf(news.members());
    Set<Member> leavers = farewells.pastLeavers();
    if (view != null
        && view.lists(from)
        && station.rosters.grants(weight, weight)
        && absentees.onMissing(
            from,
            news,
            view.roster(),
            member -> obituaries.refutes(from, member) || leavers.contains(member))) {
      onGrown();
    }
  }

  void onEnded(Link from, TreeFrame.Ended news, @Nullable View view) {
    if (view != null && view.lists(from) && obituaries.onEnded(from, news, view.roster())) {
      absentees.onCorrection();
    }
  }

  void onReset(Link link) {
    absentees.onReset(link);
  }

  void onRevocation() {
    absentees.onRevocation();
  }

  /** Returns those of the old view whom the new one lacks, though they did not leave. */
  List<Member> onInstalled(Views.Succession succession, Shape shape) {
    View view = succession.next();
    List<Member> lost = List.of();
    if (succession.old() != null) {
      BitSet silent = succession.old().roster().everyone();
      silent.andNot(succession.departed());
      lost = succession.old().roster().select(silent);
      lost.removeIf(member -> view.roster().indexOf(member.name()) >= 0);
    }
    Roster before = succession.old() instanceof View old ? old.roster() : Roster.EMPTY;
    obituaries.onInstalled(before, view.roster(), lost);
    absentees.onInstalled(before, view.roster());
    overlay.scout.update(view.roster(), shape, lost);
    return lost;
  }

  void poll(View newest) {
    obituaries.poll(newest.roster());
    absentees.poll(newest.roster(), newest.isSettled() && newest == views.open());
  }

  /** More of the past is kept than before. */
  void onGrown() {
    hasHistory = true;
    weighRosters();
  }

  /** Gives the past up, if it and a coming roster of that weight overdraw the group's ration. */
  void ration(long comingWeight) {
    if (station.rosters.isOverdrawnBy(rostersWeight + comingWeight)
        && hasHistory
        && views.previous() == null) {
      hasHistory = false;
      views.forgetWidest();
      farewells.forgetPast();
      twins.forgetPast();
      overlay.scout.forgetMissing();
      weighRosters();
    }
  }

  private void weighRosters() {
    List<Roster> kept = new ArrayList<>(views.bases());
    kept.addAll(farewells.pastRosters());
    List<Member> others = new ArrayList<>(overlay.scout.missing());
    others.addAll(twins.past());
    rostersWeight = Roster.weightOf(kept, others);
  }
}
