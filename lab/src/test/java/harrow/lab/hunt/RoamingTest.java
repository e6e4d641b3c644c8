package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;

class RoamingTest {
  @Test
  void aGroupOfTwoNatsWithNoPublicMemberIsNoFairTrial() {
    String toml =
        """
        name = "apart"
        seed = 1
        duration_s = 1
        site = [{name = "hq", nodes = 1}, {name = "camp", count = 2, nodes = 1, nat = true}]
        group = [{name = "g", size = 2, from = "camp-*"}]
        """;
    assertThat(Roaming.isFair(Plan.of(ScenarioParser.parse(toml), 1))).isFalse();
  }

  @Test
  void itAddsToASeedsScenarioAndDrawsNothingElseAnew() {
    StringBuilder all = new StringBuilder();
    for (long seed = 1; seed <= 100; seed++) {
      Plan plain = new Inventor(seed).invent().plan();
      Draft draft = new Inventor(seed, true).invent();
      Plan roaming = draft.plan();
      assertThat(plain.scenario().routed()).isFalse();
      assertThat(roaming.scenario().routed()).isTrue();
      assertThat(roaming.groups()).isEqualTo(plain.groups());
      assertThat(
              roaming.scenario().events().stream()
                  .map(event -> event.atUs() + " " + event.action())
                  .toList())
          .containsAll(
              plain.scenario().events().stream()
                  .map(event -> event.atUs() + " " + event.action())
                  .toList());
      assertThat(Roaming.isFair(roaming)).isTrue();
      all.append(draft.toml());
    }
    assertThat(all)
        .contains(
            "nat = true",
            "relays = 1",
            "relays = 2",
            "\"readdress\"\nsites",
            "\"readdress\"\nnodes",
            "\"move\"");
  }
}
