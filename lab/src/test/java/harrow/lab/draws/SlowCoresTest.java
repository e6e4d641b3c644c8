package harrow.lab.draws;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;
import harrow.testing.OpenBug;
import org.junit.jupiter.api.Test;

/** The loads under which many slow machines fell behind, as far as a simulation can hold them. */
class SlowCoresTest {
  @Test
  @OpenBug(id = "B849", failsWith = "wait p99")
  void aStormKeepsNoSendWaitingForLongerThanAHealAndASplit() {
    Report report = Trials.run("storm-96", 1, 0);

    assertThat(report.messages().missed()).as("missed messages").isZero();
    assertWaitsAreUnder(15_000, report);
  }

  @Test
  void aBusyGroupOf300KeepsUpThroughASplit() {
    assertWaitsAreUnder(5_000, Trials.run("hot-300", 1, 0));
  }

  private static void assertWaitsAreUnder(double mostMs, Report report) {
    assertThat(Draw.of(report)).matches(Draw::lostOnlyTime);
    assertThat(requireNonNullElse(report.waitMs().p99(), Double.POSITIVE_INFINITY))
        .as("wait p99")
        .isLessThan(mostMs);
  }
}
