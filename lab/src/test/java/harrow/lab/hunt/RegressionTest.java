package harrow.lab.hunt;

import harrow.lab.draws.OpenBugs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every scenario that a hunt has found to fail. Each file begins with what went wrong. */
class RegressionTest {
  static List<String> scenarios() throws IOException {
    return OpenBugs.scenariosIn("regressions");
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void keepsEveryPromise(String scenario) throws Throwable {
    OpenBugs.check(scenario, 1, 1);
  }
}
