package harrow.protocol.keytree;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTreesTest {
  private static Report run(String design) throws IOException {
    System.setProperty(KeyTree.PROPERTY, design);
    Plan plan = Plan.of(ScenarioParser.read(Path.of("../../scenarios/first-split.toml")), 1);
    return Simulation.run(plan, Rig.ENGINE).judge().report();
  }

  @ParameterizedTest
  @ValueSource(strings = {"level-by-level", "binary-fold"})
  void keepsEveryPromiseInFirstSplit(String design) throws IOException {
    Report report = run(design);
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.splitMs().judged()).isPositive();
  }

  @Test
  void theShippedTreeIsNotWhatRuns() throws IOException {
    assertThat(run("neither").detail().violations())
        .anyMatch(text -> text.contains(KeyTree.PROPERTY));
  }
}
