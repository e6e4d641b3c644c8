package harrow.protocol.overlay;

import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Has every member try every missing one in turn, since a single pair may be the only way across
 * (T8). In a large group only the smaller side does: at a heal the tries all land on its uplinks,
 * and only its own members know what those carry.
 */
final class Canvass {
  /** Half of a heal's time is left for the merge. */
  private static final long ROUND_US = Promised.HEAL_US / 2;

  /**
   * With fewer pairs, two rounds and a merge fit a heal, so that one lost try does not make it
   * late.
   */
  private static final long SHORT_ROUND_US = Promised.HEAL_US * 2 / 5;

  /** Those of a group of twenty. A round of more takes longer in proportion. */
  private static final int PAIRS_IN_ROUND = 100;

  private static final int MOST_IN_ROUND = 20;

  /** After a split, or an answer, the uplinks have view changes to carry. */
  private static final long REST_US = Promised.SPLIT_US / 2;

  private final Station station;
  private final Links links;
  private List<Member> targets = List.of();
  private boolean few;
  private int missed;
  private int side;
  private int inSite;
  private int turn;
  private long gapUs;
  private long nextUs = Agenda.LONG_AGO;

  Canvass(Station station, Links links) {
    this.links = links;
    this.station = station;
  }

  /** The turn outlasts a view, or in a busy group the last would never be tried. */
  void update(Roster roster, Member me, List<Member> sought, boolean unknownToThem) {
    boolean begins = targets.isEmpty();
    // Those who have joined since could make each side think itself the larger.
    side = sought.size() == missed ? Math.min(side, roster.size()) : roster.size();
    missed = sought.size();
    few = roster.size() * missed <= PAIRS_IN_ROUND;
    // The smaller side may be unable to dial the larger, as when that is behind a NAT.
    boolean small =
        roster.size() + missed <= MOST_IN_ROUND
            && sought.stream().noneMatch(member -> Sweep.isThin(links, member));
    targets = side <= missed || (unknownToThem && few) || small ? sought : List.of();
    if (targets.isEmpty()) {
      return;
    }
    inSite =
        (int)
            roster.members().stream().filter(each -> Rank.sameSite(each.rank(), me.rank())).count();
    gapUs =
        Math.max(
            SHORT_ROUND_US / Math.min(targets.size(), MOST_IN_ROUND),
            ROUND_US * roster.size() / PAIRS_IN_ROUND);
    if (begins) {
      int place = roster.indexOf(me);
      turn = place * targets.size() / roster.size();
      nextUs = station.nowUs() + REST_US + gapUs * place / roster.size();
    }
  }

  void drop(String name) {
    targets = targets.stream().filter(member -> !member.name().equals(name)).toList();
  }

  void stop() {
    targets = List.of();
  }

  void rest() {
    nextUs = Math.max(nextUs, station.nowUs() + REST_US);
  }

  /** The attempt is told how many share this uplink, and says whether it could be afforded. */
  void poll(BiPredicate<Member, Integer> attempt) {
    if (!targets.isEmpty() && station.agenda.due(nextUs)) {
      if (!few && !station.longRounds.take(station.nowUs())) {
        // At a fixed time, the same groups would always come first.
        nextUs = station.nowUs() + gapUs / 2 + station.pick((int) gapUs);
        return;
      }
      turn %= targets.size();
      boolean made = attempt.test(targets.get(turn), inSite);
      turn += made ? 1 : 0;
      nextUs = station.nowUs() + (made ? gapUs : gapUs / 4);
      station.agenda.wakeAt(nextUs);
    }
  }
}
