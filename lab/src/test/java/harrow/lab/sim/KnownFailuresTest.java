package harrow.lab.sim;

import static harrow.lab.draws.Bar.Figure.EVICTIONS;
import static harrow.lab.draws.Bar.Figure.URGENT_WAIT_P99;
import static harrow.lab.draws.Bar.Figure.VIEWS;
import static harrow.lab.draws.Bar.Figure.WAIT_P99;

import harrow.lab.draws.Bar;
import harrow.lab.draws.OpenBugs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scenarios that show open bugs. lab/open-bugs.txt says how each is expected to fail. */
class KnownFailuresTest {
  static List<String> scenarios() throws IOException {
    return OpenBugs.scenariosIn("known-failures");
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void keepsEveryPromise(String scenario) throws Throwable {
    OpenBugs.check(scenario, 1, 1, barsOf(scenario));
  }

  /** Where the judge has no rule for what goes wrong. */
  private static Bar[] barsOf(String scenario) {
    return switch (scenario.substring(scenario.indexOf('/') + 1)) {
      // The first view has the far node and the second does not.
      case "joiner-never-finishes" -> new Bar[] {VIEWS.atMost(3)};
      case "urgent-under-flood" -> new Bar[] {URGENT_WAIT_P99.atMost(3000)};
      case "flood-on-satellite" -> new Bar[] {URGENT_WAIT_P99.atMost(6000)};
      case "churn-on-dishes" -> new Bar[] {WAIT_P99.atMost(15_000)};
      case "freezing-machines" -> new Bar[] {EVICTIONS.atMost(0)};
      default -> new Bar[0];
    };
  }
}
