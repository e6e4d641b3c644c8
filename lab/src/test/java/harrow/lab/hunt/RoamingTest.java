package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import org.junit.jupiter.api.Test;

class RoamingTest {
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
      all.append(draft.toml());
    }
    assertThat(all)
        .contains("nat = true", "\"readdress\"\nsites", "\"readdress\"\nnodes", "\"move\"");
  }
}
