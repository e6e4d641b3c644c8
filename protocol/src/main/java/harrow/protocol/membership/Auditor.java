package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides at a root when a roll call is an audit, and who need not vouch in it (V20). */
final class Auditor {
  /** A view or two in a row may fail to settle while members fail one after another. */
  private static final int UNSETTLED_VIEWS = 3;

  private final Station station;

  /** The names that kept the last attempt from making a view. */
  private Set<String> offending = Set.of();

  /** One of them was exempt from an audit, so from now on nobody is. */
  private boolean trustsNobody;

  private long countedView;
  private int unsettledViews;

  Auditor(Station station) {
    this.station = station;
  }

  /**
   * The members of that view who are exempt from the next call's audit, or null if it is no audit.
   *
   * @param heard those of them whom the tree accounts for
   * @param credentialsAreOverdue whether the view lists somebody whose credential nobody will give
   */
  @Nullable BitSet exemptions(
      @Nullable View view, Cause cause, BitSet heard, boolean credentialsAreOverdue) {
    if (view == null) {
      return offending.isEmpty() ? null : new BitSet();
    }
    if (view.isSettled()) {
      unsettledViews = 0;
    } else if (cause == Cause.LOSS && view.isSequencer() && countedView != view.id()) {
      countedView = view.id();
      unsettledViews++;
    }
    boolean doubtsUnheard = unsettledViews >= UNSETTLED_VIEWS;
    if (offending.isEmpty() && !doubtsUnheard && !credentialsAreOverdue) {
      return null;
    }
    Roster roster = view.roster();
    BitSet exempt = new BitSet();
    for (int place = 0; place < roster.size() && !trustsNobody; place++) {
      exempt.set(
          place,
          !offending.contains(roster.get(place).name())
              && (heard.get(place) || !doubtsUnheard)
              && station.credentials.find(roster.get(place).credential()) != null);
    }
    return exempt;
  }

  /** An attempt has all its answers, and those names keep them from making a view. */
  void onAnswers(RollCall attempt, Set<String> names) {
    offending = names;
    trustsNobody =
        !names.isEmpty()
            && attempt.isAudit()
            && (trustsNobody || !names.stream().allMatch(attempt::isVouchedFor));
  }
}
