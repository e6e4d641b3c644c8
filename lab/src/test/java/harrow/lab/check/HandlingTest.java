package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Outcome;
import harrow.lab.report.Report;
import harrow.lab.scenario.Handling;
import harrow.lab.scenario.Priority;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** What the checker makes of traffic with a priority or a hold. */
class HandlingTest {
  private static final Handling URGENT = new Handling(Priority.URGENT, OptionalInt.empty());
  private static final Handling PERISHABLE = new Handling(Priority.BULK, OptionalInt.of(1000));

  private final Play play = new Play().at(1);

  @Test
  void anUrgentMessageMayOvertakeAndHasItsOwnFigureToo() {
    Play.Sent normal = play.send(0);
    Play.Sent urgent = play.send(0, URGENT);
    Play.Sent later = play.send(0);
    play.at(1.1).deliver(urgent, 0, 1, 2).outcome(urgent, Outcome.stable("v1", 1));
    play.at(2).deliver(normal, 0, 1, 2).outcome(normal, Outcome.stable("v1", 2));
    Report report = play.deliver(later, 0, 1, 2).outcome(later, Outcome.stable("v1", 3)).report();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.urgentWaitMs().max()).isEqualTo(100);
    assertThat(report.waitMs().max()).isEqualTo(1000);
  }

  @Test
  void messagesOfOnePriorityMayNotChangePlacesAroundAnother() {
    Play.Sent first = play.send(0, URGENT);
    Play.Sent between = play.send(0);
    Play.Sent second = play.send(0, URGENT);
    play.deliver(second, 1).deliver(between, 1).deliver(first, 1);
    assertThat(play.violations()).anyMatch(text -> text.contains("after a later one"));
  }

  @Test
  void aRefusedMessageIsFoundAmongThoseOfAnotherPriority() {
    Play.Sent first = play.send(0);
    play.send(0, URGENT);
    Play.Sent refused = play.send(0);
    Play.Sent last = play.send(0);
    play.outcome(refused, Outcome.refused("no room"));
    play.deliver(first, 1).deliver(refused, 1).deliver(last, 1);
    assertThat(play.violations()).anyMatch(text -> text.contains("it was refused: no room"));
  }

  @Test
  void aResendKeepsItsPriority() {
    Play.Sent first = play.send(0, URGENT);
    Play.Sent again = play.at(2).outcome(first, Outcome.unknown("v1")).sends.getLast();
    play.deliver(again, 0, 1, 2).outcome(again, Outcome.stable("v1", 1));
    assertThat(play.report().urgentWaitMs().max()).isEqualTo(1000);
  }

  @Test
  void aPerishableMessageIsConfirmedOrShedAndNeverSentAgain() {
    Play.Sent confirmed = play.send(0, PERISHABLE);
    play.at(1.2).deliver(confirmed, 0, 1, 2).outcome(confirmed, Outcome.stable("v1", 1));
    Play.Sent partial = play.send(0, PERISHABLE);
    play.deliver(partial, 0, 1).outcome(partial, Outcome.partial("v1", 2, play.members(2)));
    play.outcome(play.send(0, PERISHABLE), Outcome.refused("no room"));
    play.outcome(play.send(0, PERISHABLE), Outcome.unknown("v1"));
    play.send(0, PERISHABLE);
    Report report = play.at(2).report();
    assertThat(report.messages()).isEqualTo(new Report.Messages(5, 1, 0, 0, 0, 4));
    assertThat(report.waitMs().max()).isEqualTo(200);
  }
}
