package harrow.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.lab.network.Conditions;
import harrow.lab.network.Links;
import harrow.lab.network.Network;
import harrow.lab.network.Uplink;
import harrow.lab.plan.Plan;
import harrow.lab.schedule.Chronicle;
import harrow.lab.schedule.Schedule;
import harrow.lab.schedule.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final String BASE =
      """
      name = "test"
      seed = 1
      duration_s = 60
      [[site]]
      name = "camp"
      count = 4
      nodes = 5
      [[group]]
      name = "ops"
      size = 8
      from = ["*"]
      """;

  /** Semicolons stand for line ends. */
  private static Plan plan(String more) {
    return Plan.of(ScenarioParser.parse(BASE + more.replace(';', '\n')), 1);
  }

  private static List<Step> steps(String events) {
    Schedule schedule = new Schedule(plan(events), 0, List::getFirst);
    List<Step> steps = new ArrayList<>();
    while (schedule.nextUs() != Long.MAX_VALUE) {
      schedule.take().ifPresent(steps::add);
    }
    return steps;
  }

  @Test
  void everyShippedScenarioHasAPlan() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("..", "scenarios"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Plan plan = Plan.of(ScenarioParser.read(file), 1);
        assertThat(plan.nodes())
            .allSatisfy(node ->
                assertThat(node.seeds())
                    .hasSizeBetween(1, 8)
                    .doesNotContain(node.index())
                    .anyMatch(seed ->
                        plan.siteOf(seed) == node.site()
                            || plan.sites().get(node.site()).size() == 1));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          colour = 1                                                   | group[1].colour: unknown key
          [[sight]]                                                    | sight: unknown key
          [[site]]; name = 'camp-1'; nodes = 1                         | site.name: "camp-1" is used twice
          [[site]]; name = 'hq'                                        | site[2].nodes: is missing
          [[group]]; name = 'big'; size = [2, 6]; from = 'camp-0'      | group[2].size: 6 is more than its pool of 5
          [[group]]; name = 'g'; size = [6, 2]; from = '*'             | group[2].size: must be
          [[link]]; rtt_ms = 1                                         | link[1]: needs exactly one of
          [[link]]; uplink = '*'; kbit_s = 9; rtt_ms = 1               | link[1].rtt_ms: unknown key
          [[link]]; within = '*'; loss_percent = 101                   | link[1].loss_percent: must be a number from 0 to 100
          [[link]]; uplink = '*'                                       | link[1].kbit_s: is missing
          [[link]]; within = '*'; mtu = 900                            | link[1].mtu: unknown key
          [[link]]; between = ['*', '*']; mtu = 575                    | link[1].mtu: must be at least 576
          [[link]]; within = '*'; loss_burst_ms = 400                  | link[1].loss_burst_ms: must be a number from 0 to 399
          [[link]]; between = ['*', 'hq']                              | link[1].between: "hq" matches nothing
          [[traffic]]; groups = '*'; per_s = 1; bytes = 70000          | traffic[1].bytes: a payload is at most
          [[traffic]]; groups='*'; per_s=1; bytes=9; priority = 'high' | traffic[1].priority: must be urgent, normal or bulk
          [[traffic]]; groups='*'; per_s=1; bytes=9; hold_ms = -1      | traffic[1].hold_ms: must be a number from 0
          [[event]]; at_s = 1; do = 'explode'                          | event[1].do: "explode" is not an event
          [[event]]; at_s = 61; do = 'heal'                            | event[1].at_s: is after duration_s
          [[event]]; at_s = 1; do = 'crash'; nodes = 'busiest:x'       | event[1].nodes: "x" matches nothing
          [[event]]; at_s = 1; do = 'crash'; nodes = '*'; disk = 'wet' | event[1].disk: must be kept, stale or empty
          [[event]]; at_s = 1; do = 'pause'; sites = '*'; pick = 5     | event[1].pick: only 4 match
          [[event]]; at_s = 1; do = 'stall'; nodes = '[x'              | event[1].nodes: "[x" is not a glob
          = =                                                          | not TOML
          """)
  void aMistakeNamesItsKey(String more, String message) {
    assertThatThrownBy(() -> plan(more))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aGroupTakesMoreSitesOnlyIfItsSizeNeedsThem() {
    Plan plan = plan("sites = 1");
    assertThat(plan.groups().getFirst().members().stream().map(plan::siteOf).distinct()).hasSize(2);
  }

  @Test
  void aLaterLinkOverridesOnlyWhatItNames() {
    Links links =
        Network.initial(
                plan(
                    "[[link]]; between = ['*', '*']; rtt_ms = 40; loss_percent = 1; [[link]]; between = ['camp-0', 'camp-[12]']; rtt_ms = 90"))
            .links();
    assertThat(links.between(2, 0))
        .isEqualTo(new Conditions(90, 0, 1, 0, 0, 0, Conditions.PERFECT.mtu()));
    assertThat(links.between(0, 3).rttMs()).isEqualTo(40);
    assertThat(links.between(0, 0)).isEqualTo(Conditions.PERFECT);
  }

  @Test
  void aLaterUplinkOverridesOnlyWhatItNames() {
    String first = "[[link]]; uplink = '*'; kbit_s = 900; out_kbit_s = 100;";
    Links links =
        Network.initial(plan(first + "[[link]]; uplink = 'camp-0'; queue_ms = 50")).links();
    assertThat(links.uplink(0))
        .isEqualTo(new Uplink(OptionalDouble.of(900), OptionalDouble.of(100), 50, 0));
    assertThat(links.uplink(1).queueMs()).isEqualTo(250);
    assertThat(links.uplinkKbitS(0)).hasValue(100);
  }

  @Test
  void repeatsExcludeTheirEndAndSkipNodesThatAreDown() {
    List<Step> steps =
        steps(
            "[[event]]; at_s = 10; every_s = 1; until_s = 30; do = 'crash'; nodes = '*'; pick = 1");
    assertThat(steps).hasSize(20);
    assertThat(steps.getLast().after().down().cardinality()).isEqualTo(20);
  }

  @Test
  void cutsAddUpUntilAHealEndsThemAll() {
    List<Step> steps =
        steps(
            """
            [[event]]; at_s = 1; do = 'split'; sides = [['camp-0', 'camp-1']]; for_s = 2
            [[event]]; at_s = 2; do = 'cut'; from = 'camp-0'; to = 'camp-2'; one_way = true; for_s = 30
            [[event]]; at_s = 9; do = 'heal'
            """);
    assertThat(steps)
        .map(step -> step.after().network().reaches(0, 10))
        .containsExactly(false, false, false, true);
    assertThat(steps)
        .map(step -> step.after().network().reaches(10, 0))
        .containsExactly(false, false, true, true);
  }

  @Test
  void aChainOfLinksIsOneSide() {
    String cut =
        "[[group]]; name = 'all'; size = 20; from = '*'; [[event]]; at_s = 1; do = 'cut'; from = 'camp-0'; to = 'camp-[23]'";
    Chronicle chronicle = new Chronicle(plan(cut));
    steps(cut).forEach(chronicle::add);
    assertThat(chronicle.of(1).epochs()).hasSize(2);
    assertThat(chronicle.of(1).latest().sides()).hasSize(1);
  }

  @Test
  void aMachineFailsWithAllItsNodes() {
    List<Step> steps =
        steps("[machines]; nodes = 4; [[event]]; at_s = 1; do = 'crash'; machines = 'camp-1.0'");
    assertThat(steps.getFirst().after().down().stream()).containsExactly(4, 5, 6, 7);
  }
}
