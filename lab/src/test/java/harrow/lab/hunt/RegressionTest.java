package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every scenario that a hunt has found to fail. Each file begins with what went wrong. */
class RegressionTest {
  static List<Path> scenarios() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios/regressions"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void keepsEveryPromise(Path file) throws IOException {
    Report report = run(file);

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.needlessViews()).isZero();
  }

  private static Report run(Path file) throws IOException {
    return Simulation.run(Plan.of(ScenarioParser.read(file), 1), Rig.ENGINE).judge().report();
  }
}
