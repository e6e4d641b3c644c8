package harrow.protocol.membership;

import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Scout;
import harrow.protocol.register.RegisterExchange;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the scout whom to look for (T8, T12), and bounds what is kept of the members of earlier
 * views (O9).
 */
final class PastMembers {
  private final Station station;
  private final Scout scout;
  private final RegisterExchange register;
  private final Views views;
  private final Farewells farewells;
  private final Twins twins;

  /** They still belong, but were seen to go. If they join again, they will look for the group. */
  private final Set<String> wentPolitely = new HashSet<>();

  private boolean registerHasNews;

  /** Of the rosters that are kept, and whether any has come since the last were given up (O9). */
  private long rostersWeight;

  private boolean hasHistory;

  PastMembers(
      Station station,
      Scout scout,
      RegisterExchange register,
      Views views,
      Farewells farewells,
      Twins twins) {
    this.station = station;
    this.scout = scout;
    this.register = register;
    this.views = views;
    this.farewells = farewells;
    this.twins = twins;
  }

  /** Returns those of the old view whom the new one lacks, though they did not leave. */
  List<Member> onInstalled(Views.Succession succession, Shape shape) {
    Roster roster = succession.next().roster();
    List<Member> lost = List.of();
    if (succession.old() instanceof View old) {
      BitSet silent = old.roster().everyone();
      silent.andNot(succession.departed());
      lost = old.roster().select(silent);
      lost.removeIf(member -> roster.indexOf(member.name()) >= 0);
      old.roster().select(succession.departed()).forEach(each -> wentPolitely.add(each.name()));
    }
    wentPolitely.removeIf(name -> roster.indexOf(name) >= 0 || !register.belongs(name));
    scout.update(roster, shape, lost);
    return lost;
  }

  void poll() {
    View calm = views.open() instanceof View open && open.isSettled() ? open : null;
    registerHasNews |= register.poll(calm != null);
    // A joiner's registration runs ahead of its view, and it should not be looked for meanwhile.
    if (registerHasNews && calm != null) {
      registerHasNews = false;
      List<Member> others =
          register.worthSeeking(name -> scout.seeks(name) || wentPolitely.contains(name));
      if (scout.revise(others, register::hasLeftSince)) {
        onGrown();
      }
    }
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
      scout.forgetMissing();
      weighRosters();
    }
  }

  private void weighRosters() {
    List<Roster> kept = new ArrayList<>(views.bases());
    kept.addAll(farewells.pastRosters());
    List<Member> others = new ArrayList<>(scout.missing());
    others.addAll(twins.past());
    rostersWeight = Roster.weightOf(kept, others);
  }
}
