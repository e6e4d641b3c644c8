package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioParser;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShrinkerTest {
  /** Stands for a bug that needs a crash and three nodes. */
  private static Optional<Failure> trial(Draft draft) {
    Plan plan = draft.plan();
    boolean crashes =
        plan.scenario().events().stream().anyMatch(event -> event.verb().equals("crash"));
    return crashes && plan.nodes().size() >= 3
        ? Optional.of(new Failure(draft, "planted", "it broke"))
        : Optional.empty();
  }

  @Test
  void everyInventedScenarioIsValidAndTogetherTheyUseEveryEvent() {
    Set<String> verbs = new HashSet<>();
    for (long seed = 1; seed <= 300; seed++) {
      new Inventor(seed)
          .invent()
          .plan()
          .scenario()
          .events()
          .forEach(event -> verbs.add(event.verb()));
    }
    assertThat(verbs)
        .containsExactlyInAnyOrder(
            "isolate", "split", "cut", "scatter", "heal", "degrade", "crash", "pause", "leave",
            "join", "stall", "clock");
  }

  @Test
  void onlyWhatTheFailureNeedsIsLeft() {
    Failure large =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> new Inventor(seed).invent())
            .filter(draft -> draft.entries().size() > 15)
            .flatMap(draft -> trial(draft).stream())
            .findFirst()
            .orElseThrow();

    Scenario small =
        ScenarioParser.parse(Shrinker.shrink(large, ShrinkerTest::trial).scenarioFile());

    assertThat(small.events()).hasSize(1);
    assertThat(small.links()).isEmpty();
    assertThat(small.traffic()).isEmpty();
    assertThat(Plan.of(small, 1).nodes()).hasSizeLessThan(6);
  }
}
