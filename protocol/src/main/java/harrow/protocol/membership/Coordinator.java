package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.TreeFrame.Arrivals;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Muster;
import harrow.protocol.overlay.Scout;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decides when a root calls the roll (V1). Only speed rests on it: a call is safe at any time. */
final class Coordinator {
  /** How long a joiner looks for its group before it makes a view of one. */
  private static final long ALONE_US = 2500 * MS;

  /** The same at most, however long it could not look (R6). */
  private static final long LONGEST_ALONE_US = Promised.SPLIT_US - Promised.FADE_US;

  /**
   * How long a member may be out of the tree without a verdict on it, as when it moves. It is
   * doubled while nothing else is amiss.
   */
  private static final long GRACE_US = SECOND;

  /** How long it may be in the tree and yet not be heard from in the view. */
  private static final long LONGEST_SILENCE_US = 8 * SECOND;

  private static final long GATHER_US = 350 * MS;
  private static final long MAX_GATHER_US = 1200 * MS;
  private static final long FROZEN_GATHER_US = 25 * MS;

  /** For missing members that are known to be on their way. Vetting takes about as long (R7). */
  private static final long LONGEST_ARRIVAL_US = Promised.HEAL_US / 4;

  /** That wait goes on for as long again while they keep coming, no further apart than this. */
  private static final long ARRIVAL_GAP_US = 3 * Promised.FADE_US;

  /** What a join takes besides: the handshake, the tree, the vetting and the roll call. */
  private static final int JOIN_ROUND_TRIPS = 12;

  /** Whoever turns up this soon after a split was on our side all along, and is overdue. */
  private static final long AFTER_SPLIT_US = 4 * SECOND;

  /** Attempts that fail at once must not follow each other at once. */
  private static final long RETRY_GAP_US = 100 * MS;

  /**
   * K7: a view is renewed at an age between these two, set by its id so that groups which formed
   * together do not all rekey together. That leaves five minutes of the hour for the roll call.
   */
  private static final long EARLIEST_RENEWAL_US = 40 * 60 * SECOND;

  private static final long LATEST_RENEWAL_US = 55 * 60 * SECOND;

  private static final int MAX_DOUBLINGS = 6;

  /** V19: after a merge that brought nobody in, the next newcomer must first stay this long. */
  private static final long PROBATION_US = Promised.SPLIT_US / 2;

  /** That is forgotten once no newcomer has been about for this long. */
  private static final long WARINESS_US = 6 * Promised.HEAL_US;

  private final Station station;
  private final Agenda agenda;
  private final Tree tree;
  private final Muster muster;
  private final Alarms alarms;
  private final long joinedUs;
  private final boolean knowsPeers;

  private final BitSet longUnheard = new BitSet();

  private long calledUs = LONG_AGO;
  private long shortSinceUs = NEVER;
  private long unheardSinceUs = NEVER;
  private long neededSinceUs = NEVER;
  private long stuckSinceUs = NEVER;
  private long splitUs = LONG_AGO;
  private long waryUntilUs = LONG_AGO;
  private long fruitlessUs = LONG_AGO;
  private boolean merging;
  private boolean expectsAny;
  private long installedUs;
  private long grewUs;

  /** The most members that have been heard from in the view, and when that last grew. */
  private int heard;

  private long heardUs;
  private int size;

  /** Calls since a view was last installed by all its members. Each makes the next wait longer. */
  private int unsettledCalls;

  Coordinator(Station station, Tree tree, Muster muster, Alarms alarms, boolean knowsPeers) {
    this.station = station;
    agenda = station.agenda;
    this.tree = tree;
    this.muster = muster;
    this.alarms = alarms;
    this.knowsPeers = knowsPeers;
    joinedUs = agenda.nowUs();
  }

  void viewInstalled(boolean lostMembers, boolean gainedMembers) {
    if (gainedMembers) {
      waryUntilUs = fruitlessUs = LONG_AGO;
      merging = false;
    }
    noteIfFruitless();
    installedUs = heardUs = agenda.nowUs();
    heard = 0;
    splitUs = lostMembers ? agenda.nowUs() : splitUs;
    calledUs = LONG_AGO;
    standDown();
  }

  /** V19: the last roll call has brought nobody in. */
  void noteIfFruitless() {
    if (merging) {
      // A side that has just come back may have been changing its parent as the call passed.
      boolean isExcused = expectsAny && agenda.nowUs() - fruitlessUs > WARINESS_US;
      waryUntilUs = isExcused ? waryUntilUs : agenda.nowUs() + WARINESS_US;
      fruitlessUs = agenda.nowUs();
      merging = false;
    }
  }

  /** This member is not the root just now, or a roll call is under way. */
  void standDown() {
    longUnheard.clear();
    unheardSinceUs = NEVER;
    shortSinceUs = NEVER;
    neededSinceUs = NEVER;
    stuckSinceUs = NEVER;
    size = 0;
  }

  /** Why to call the roll now, if at all. The scout knows who may yet return. */
  @Nullable Cause poll(@Nullable View view, Report summary, Scout scout) {
    if (view != null && view.isSettled()) {
      unsettledCalls = 0;
    }
    if (summary.size() > size) {
      grewUs = agenda.nowUs();
    }
    size = summary.size();
    if (summary.covered().cardinality() > heard) {
      heard = summary.covered().cardinality();
      heardUs = agenda.nowUs();
    }
    // A joiner always needs a view, but has nobody to gather until the first has come.
    boolean needless = summary.need() == Need.NONE || (view == null && size == 1);
    neededSinceUs = needless ? NEVER : Math.min(neededSinceUs, agenda.nowUs());
    stuckSinceUs = summary.pace() != Pace.STUCK ? NEVER : Math.min(stuckSinceUs, agenda.nowUs());
    Cause cause = view == null ? firstView(summary) : nextView(view, summary, scout);
    if (cause == null || !agenda.due(calledUs + RETRY_GAP_US)) {
      return null;
    }
    calledUs = agenda.nowUs();
    merging = cause == Cause.MERGE;
    expectsAny = scout.expected() > 0;
    unsettledCalls = Math.min(unsettledCalls + 1, MAX_DOUBLINGS);
    return cause;
  }

  private @Nullable Cause firstView(Report summary) {
    boolean due = size == 1 ? hasLooked() : hasGathered(summary.need() == Need.FROZEN);
    return due ? Cause.JOIN : null;
  }

  private boolean hasLooked() {
    long sinceUs = Math.clamp(station.briefedUs, joinedUs, joinedUs + LONGEST_ALONE_US - ALONE_US);
    // A child that does not count yet is being vetted (R7), and a call would stop its side so long.
    return !knowsPeers
        || agenda.due(
            tree.children().isEmpty()
                ? sinceUs + ALONE_US
                : joinedUs + Promised.HEAL_US - ALONE_US);
  }

  private @Nullable Cause nextView(View view, Report summary, Scout scout) {
    int staying = view.roster().size() - summary.departed().cardinality();
    if (summary.covered().cardinality() < view.roster().size()) {
      BitSet unheard = view.roster().everyone();
      unheard.andNot(summary.covered());
      unheard.andNot(summary.departed());
      if (!unheard.isEmpty()) {
        // Members that move one after another must not add up to one that is gone.
        longUnheard.and(unheard);
        if (longUnheard.isEmpty()) {
          longUnheard.or(unheard);
          unheardSinceUs = NEVER;
          shortSinceUs = NEVER;
        }
        unheardSinceUs = Math.min(unheardSinceUs, agenda.nowUs());
        shortSinceUs = size < staying ? Math.min(shortSinceUs, agenda.nowUs()) : NEVER;
        if (isLost(view, unheard, summary)) {
          return Cause.LOSS;
        }
        // A member that is moving is counted twice, so the size alone does not show that all are
        // in.
        if (size < staying || isSeeking(unheard, summary) || isInstalling(view, summary)) {
          return null;
        }
      }
    } else {
      longUnheard.clear();
      shortSinceUs = NEVER;
      unheardSinceUs = NEVER;
    }
    if (!summary.departed().isEmpty()) {
      return Cause.LEAVE;
    }
    return switch (summary.need()) {
      // A tree can turn over without losing anyone, and messages only travel towards its root.
      case NONE ->
          view.isSequencer() || summary.covered().cardinality() < view.roster().size()
              ? renewal(view)
              : Cause.RETRY;
      case MERGE -> {
        boolean isOverdue = agenda.nowUs() - splitUs < AFTER_SPLIT_US;
        // A node that is starting says that it is absent (R6), so all of the missing count here.
        int missing = scout.missing().size();
        yield hasStayed()
                && hasGathered(isOverdue || size >= staying + scout.expected())
                && (isOverdue
                    || missing == 0
                    || !awaitsArrivals(summary, size >= staying + missing))
            ? Cause.MERGE
            : null;
      }
      case FROZEN -> hasGathered(true) ? Cause.RETRY : null;
    };
  }

  private @Nullable Cause renewal(View view) {
    // O16: a repeat, or the news that a link is slow, has this long to come.
    if (agenda.due(stuckSinceUs + Promised.SPLIT_US)) {
      return Cause.STALL;
    }
    long spreadUs = Math.floorMod(view.id(), LATEST_RENEWAL_US - EARLIEST_RENEWAL_US);
    return agenda.due(installedUs + EARLIEST_RENEWAL_US + spreadUs) ? Cause.AGE : null;
  }

  /**
   * Whether the view is still reaching its members. A call would queue behind its installs and its
   * flush, and make more members miss it. Only the first to be frozen out is worth that risk.
   */
  private boolean isInstalling(View view, Report summary) {
    return !view.isSettled()
        && summary.departed().isEmpty()
        && (summary.need() == Need.MERGE || unsettledCalls > 1)
        && !agenda.due(heardUs + Promised.SPLIT_US / 2 + 2 * tree.roundTripUs());
  }

  /** The found may be those in the tree who hold another view. Only a call can show that. */
  private boolean isSeeking(BitSet unheard, Report summary) {
    BitSet found = (BitSet) summary.found().clone();
    found.and(unheard);
    int ofOtherViews = summary.need() == Need.NONE ? 0 : size - summary.covered().cardinality();
    return (found.cardinality() > Math.max(0, ofOtherViews) || muster.isPendingButFor(found))
        && !agenda.due(unheardSinceUs + Promised.SPLIT_US / 2);
  }

  private boolean isLost(View view, BitSet unheard, Report summary) {
    if (isSeeking(unheard, summary)) {
      return false;
    }
    // A root that lacks the sequencer has looked for it in vain, whoever had the verdict. But the
    // best of the view has let go of it by choice (T4), and must give it the time to follow.
    if (alarms.named().intersects(unheard) || (unheard.get(view.sequencer()) && !tree.isBest())) {
      return true;
    }
    boolean calm = summary.need() == Need.NONE;
    return agenda.due(
        Math.min(
            shortSinceUs + (calm ? 2 : 1) * GRACE_US + 2 * tree.roundTripUs(),
            Math.max(unheardSinceUs, heardUs)
                + Math.max(LONGEST_SILENCE_US, (summary.height() + 2) * tree.roundTripUs())));
  }

  /** Whether members have been out of the tree for a round trip, and so should be looked for. */
  boolean isShort() {
    return agenda.due(shortSinceUs + tree.roundTripUs());
  }

  /** One that keeps dying comes by another member each time, so only the root can see it (V19). */
  private boolean hasStayed() {
    if (agenda.nowUs() >= waryUntilUs) {
      return true;
    }
    waryUntilUs = agenda.nowUs() + WARINESS_US;
    return agenda.due(neededSinceUs + PROBATION_US);
  }

  /** A second merge would have to wait for the first to settle, and stop the group again. */
  private boolean awaitsArrivals(Report summary, boolean seemsWhole) {
    // One that moves is counted twice, so a tree may seem whole while a newcomer is being vetted.
    return (summary.arrivals() == Arrivals.SURE
            || (summary.arrivals() == Arrivals.LIKELY && !seemsWhole))
        && !agenda.due(
            Math.clamp(
                grewUs + ARRIVAL_GAP_US,
                neededSinceUs + LONGEST_ARRIVAL_US,
                neededSinceUs + longestGatheringUs()));
  }

  /** The first to arrive has its deadline too, and on long paths little of it is left. */
  private long longestGatheringUs() {
    return Math.clamp(
        Promised.HEAL_US - JOIN_ROUND_TRIPS * tree.spanUs(),
        LONGEST_ARRIVAL_US,
        2 * LONGEST_ARRIVAL_US);
  }

  /** Fragments go on talking while they gather, so waiting for more of them costs little. */
  private boolean hasGathered(boolean hurry) {
    long roundTripUs = tree.roundTripUs();
    long quietUs =
        hurry
            ? Math.min(FROZEN_GATHER_US << unsettledCalls, GATHER_US + roundTripUs)
            : GATHER_US + roundTripUs;
    return agenda.due(Math.min(grewUs + quietUs, neededSinceUs + MAX_GATHER_US + roundTripUs));
  }
}
