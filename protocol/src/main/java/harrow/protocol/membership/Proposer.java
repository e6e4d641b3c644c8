package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Heard;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * What only the root decides in a view change: what its call says, and whether the answers can make
 * a view (V5, V20, V21).
 */
final class Proposer {
  private final Station station;
  private final String group;
  private final Views views;
  private final Spoilers spoilers;
  private final Surroundings host;
  private final Auditor auditor;

  Proposer(Station station, String group, Views views, Spoilers spoilers, Surroundings host) {
    this.station = station;
    this.group = group;
    this.views = views;
    this.spoilers = spoilers;
    this.host = host;
    auditor = new Auditor(station);
  }

  Call compose(Cause cause, int height) {
    BitSet places =
        views.current() instanceof View view
            ? view.followers().coveredBy(link -> !link.isSuspect())
            : new BitSet();
    Heard heard = new Heard(views.id(), places);
    BitSet exempt =
        auditor.exemptions(views.current(), cause, places, host.credentialsAreOverdue());
    return new Call(
        group,
        station.entropy.nextLong(),
        cause,
        0,
        height,
        List.of(),
        exempt != null,
        exempt == null && mayCarryOn(cause),
        exempt == null ? new BitSet() : exempt,
        heard);
  }

  /** V23: nobody has departed, so the view need not end before the next is ready. */
  private boolean mayCarryOn(Cause cause) {
    return (cause == Cause.MERGE || cause == Cause.AGE)
        && views.open() instanceof View view
        && view.isSequencer()
        && view.stability().hasSlack();
  }

  /** V23: whether a merge has brought just those who are in the view anyway. */
  boolean changesNothing(RollCall current, View open) {
    return current.caller() == null
        && current.isEarly()
        && current.cause() == Cause.MERGE
        && current.isAnsweredBy(open, open.roster().everyone());
  }

  /** V21: whether nobody else is on the way in, and no audit is due. */
  boolean mayDecideEarly(View view, TreeFrame.Report summary) {
    return !host.awaitsArrivals(false)
        && !host.hasLatecomers()
        && auditor.exemptions(view, Cause.LOSS, summary.covered(), host.credentialsAreOverdue())
            == null;
  }

  /**
   * V5. A member declines if it is moving, or took the call from a parent that then left. It is
   * alive, so a view without it would cost it messages, and need another at once. Nobody else is
   * waited for first: the next call does that.
   */
  boolean mustCallAgain(RollCall current) {
    return current.caller() == null
        && views.current() instanceof View view
        && current
            .declinedInVain()
            .anyMatch(link -> view.lists(link) && !link.isSuspect() && !link.isDown());
  }

  /** Those who carry on may have delivered whatever this member has passed on. */
  boolean isAllThatWasNumbered(RollCallFrame.Holding holding) {
    return views.current() instanceof View view && holding.cut() == view.log().end();
  }

  /** Looks for twins and spoilers among the answers, and returns whether no name offends. */
  boolean review(RollCall current, Member me) {
    host.onAnswered(current.answerers(), current::isVouchedFor);
    Set<String> offending = current.offendingNames(me);
    auditor.onAnswers(current, offending);
    spoilers.onAnswers(current, offending);
    return offending.isEmpty();
  }
}
