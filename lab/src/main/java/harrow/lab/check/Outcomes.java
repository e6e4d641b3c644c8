package harrow.lab.check;

import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.schedule.History;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Promise 4, and the meaning of each outcome: every send gets one, and it tells the truth. */
final class Outcomes {
  /** Outcomes of one view that name the same missing members bind the same others. */
  private record Audience(String view, Set<String> missing) {}

  private Outcomes() {}

  static void check(Evidence evidence) {
    Map<Audience, Send> furthest = new LinkedHashMap<>();
    Send.all(evidence)
        .forEach(send -> {
          Outcome outcome = send.sent().outcome();
          if (outcome == null || send.sent().endedUs() > evidence.endUs) {
            checkStillOpen(evidence, send);
          }
          if (outcome == null) {
            return;
          }
          if (outcome.kind() == Outcome.Kind.UNKNOWN) {
            checkUnknown(evidence, send);
          } else if (outcome.kind() != Outcome.Kind.REFUSED
              && checkPlace(evidence, send, outcome)) {
            furthest.merge(
                new Audience(outcome.view(), Set.copyOf(outcome.missing())),
                send,
                (a, b) -> seq(a) >= seq(b) ? a : b);
          }
        });
    furthest.forEach((audience, send) -> checkSaved(evidence, audience, send));
  }

  /** Whether the client may have missed the last things that its node queued for it. */
  static boolean stoppedReading(Membership membership) {
    return membership.ending() == Ending.CRASHED || membership.ending() == Ending.UNREAD;
  }

  private static void checkStillOpen(Evidence evidence, Send send) {
    Membership membership = send.membership();
    long longAgoUs = evidence.endUs - History.QUIET_US;
    boolean overdue =
        membership.ending() == Ending.OPEN
            ? hadQuiet(evidence, send) || wasAwaitedInVain(evidence, send)
            : !stoppedReading(membership)
                && membership.endedUs() <= longAgoUs
                && !unreadSince(send);
    if (overdue && send.sent().outcome() == null) {
      evidence.breach(
          Promise.CLIENT_API, send.sent().submittedUs(), send.describe() + " never had an outcome");
    } else if (overdue) {
      evidence.breach(
          Promise.DEADLINES,
          send.sent().submittedUs(),
          "%s had its outcome only at %s, after the end"
              .formatted(send.describe(), evidence.time(send.sent().endedUs())));
    }
  }

  /** Whether the send was open, with its group untouched, for as long as a heal may take. */
  private static boolean hadQuiet(Evidence evidence, Send send) {
    History history = evidence.history;
    int node = send.seat().node();
    long quietUs = history.deadlineUs(history.epochs().size() - 1, History.QUIET_US, node);
    return !history.latest().excuses(node)
        && Math.max(history.latest().startUs(), send.sent().submittedUs()) + quietUs
            <= evidence.endUs;
  }

  /**
   * A thin link or a late fault excuses a deadline, but not an outcome. For a send as old as this,
   * the stage ran on until outcomes had ceased to come.
   */
  private static boolean wasAwaitedInVain(Evidence evidence, Send send) {
    int node = send.seat().node();
    return send.sent().outcome() == null
        && !evidence.atEnd.paused().get(node)
        && !evidence.atEnd.stalled().get(node)
        && send.sent().submittedUs() + History.QUIET_US <= evidence.endUs;
  }

  /** A send that crossed with {@code left} has its outcome after it, if the client reads on. */
  private static boolean unreadSince(Send send) {
    List<Membership> all = send.seat().memberships();
    return send.membership().ending() == Ending.PUT_OUT
        && all.subList(send.sent().membership(), all.size()).stream()
            .anyMatch(Outcomes::stoppedReading);
  }

  private static void checkUnknown(Evidence evidence, Send send) {
    SeatRecord.Echo echo = send.sent().echo();
    Holding sender =
        echo == null ? null : evidence.view(echo.view()).byMember().get(send.membership().me());
    if (echo != null && sender != null && !sender.isLast()) {
      evidence.breach(
          Promise.CLIENT_API,
          send.sent().endedUs(),
          "%s came back unknown, but its sender delivered it as seq %d of view %s"
              .formatted(send.describe(), echo.seq(), echo.view()));
    }
  }

  /** The place that an outcome names must be where the message itself was delivered. */
  private static boolean checkPlace(Evidence evidence, Send send, Outcome outcome) {
    SeatRecord.Echo echo = send.sent().echo();
    boolean known = evidence.views.containsKey(outcome.view());
    boolean right =
        echo == null
            ? known
                && (stoppedReading(send.membership())
                    || outcome.missing().contains(send.membership().me()))
            : echo.equals(new SeatRecord.Echo(outcome.view(), outcome.seq()));
    if (!right) {
      String truth =
          echo == null
              ? "never delivered it"
              : "delivered it as seq " + echo.seq() + " of view " + echo.view();
      evidence.breach(
          Promise.STABLE_IS_SAVED,
          send.sent().endedUs(),
          claim(send) + ", but its sender " + truth);
    }
    return known;
  }

  private static void checkSaved(Evidence evidence, Audience audience, Send send) {
    View view = evidence.view(audience.view());
    List<String> lacking = new ArrayList<>();
    for (String member : view.roster().members()) {
      Holding holder = view.byMember().get(member);
      if (audience.missing().contains(member) || (holder != null && holder.count() >= seq(send))) {
        continue;
      }
      if (holder != null && !(holder.isLast() && stoppedReading(holder.membership()))) {
        lacking.add(member + " (delivered up to seq " + holder.count() + ")");
      } else if (holder == null
          && !mayHaveInstalledUnseen(evidence, member, send.sent().endedUs())) {
        lacking.add(member + " (never installed it)");
      }
    }
    if (!lacking.isEmpty()) {
      evidence.breach(
          Promise.STABLE_IS_SAVED,
          send.sent().endedUs(),
          claim(send) + ", but not delivered by " + Rosters.some(lacking));
    }
  }

  private static boolean mayHaveInstalledUnseen(Evidence evidence, String member, long outcomeUs) {
    int node = evidence.rosters.nodeOf(member);
    Membership membership = evidence.incarnations.get(member);
    if (membership == null) {
      return evidence.memberships(node).stream()
          .anyMatch(each -> each.me().isEmpty() && stoppedReading(each));
    }
    // A client that was once stalled reads old views late, so their times prove nothing.
    return stoppedReading(membership)
        && (membership.tenures().getLast().installedUs() <= outcomeUs
            || evidence.steps.stream().anyMatch(step -> step.after().stalled().get(node)));
  }

  private static String claim(Send send) {
    Outcome outcome = Objects.requireNonNull(send.sent().outcome());
    return "%s was %s as seq %d of view %s"
        .formatted(
            send.describe(),
            outcome.kind().name().toLowerCase(Locale.ROOT),
            outcome.seq(),
            outcome.view());
  }

  private static long seq(Send send) {
    return Objects.requireNonNull(send.sent().outcome()).seq();
  }
}
