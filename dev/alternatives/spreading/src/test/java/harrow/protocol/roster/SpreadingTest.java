package harrow.protocol.roster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadingTest {
  private static Report run(String design) throws IOException {
    System.setProperty(Spreading.PROPERTY, design);
    Plan plan = Plan.of(ScenarioParser.read(Path.of("../../scenarios/first-split.toml")), 1);
    return Simulation.run(plan, Rig.ENGINE).judge().report();
  }

  /** How many sites each site feeds. */
  private static Map<Integer, Long> fans(Spreading spreading, int sites) {
    List<Integer> heads = IntStream.range(0, sites).boxed().toList();
    return heads.stream()
        .skip(1)
        .collect(groupingBy(place -> spreading.parents(heads, place).getFirst(), counting()));
  }

  @Test
  void aStarsRootFeedsEverySite() {
    assertThat(fans(Spreading.STAR, 40)).isEqualTo(Map.of(0, 39L));
  }

  @Test
  void sharedForwardingDealsTheSitesEvenly() {
    assertThat(fans(Spreading.SHARED, 13)).isEqualTo(Map.of(0, 3L, 1, 3L, 2, 3L, 3, 3L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"star", "shared", "couriers"})
  void keepsEveryPromiseInFirstSplit(String design) throws IOException {
    Report report = run(design);
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.splitMs().judged()).isPositive();
  }

  @Test
  void theShippedShapeIsNotWhatRuns() throws IOException {
    assertThat(run("neither").detail().violations())
        .anyMatch(text -> text.contains(Spreading.PROPERTY));
  }
}
