package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import harrow.lab.draws.Gate.Ruling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Holds every trial to its baseline. They have threads of their own, so one of JUnit's waits. */
@Execution(ExecutionMode.SAME_THREAD)
class TrialsTest {
  /** {@code ./harrow check} sets this, to leave out the trials whose draws take long. */
  private static final long LONGEST_DRAW_MS =
      Long.getLong("harrow.lab.longestDrawMs", Long.MAX_VALUE);

  @AutoClose private final ExecutorService cores = Tally.cores();

  @TestFactory
  List<DynamicTest> noneIsWorseThanItsBaseline() throws IOException {
    Map<String, Baseline> baselines = Baseline.inForce();
    System.out.println(
        "Worse than their baselines, and held to costs.txt: "
            + Baseline.read(Baseline.COSTS).keySet());
    Gate gate = new Gate(cores);
    List<CompletableFuture<Ruling>> rulings = new ArrayList<>();
    List<DynamicTest> tests = new ArrayList<>();
    for (Trial trial : Trials.all()) {
      Baseline baseline = baselines.getOrDefault(trial.name(), Baseline.NONE);
      if (baseline.runMs() * trial.seeds() <= LONGEST_DRAW_MS) {
        CompletableFuture<Ruling> ruling = gate.judge(trial, baseline);
        rulings.add(ruling);
        tests.add(dynamicTest(trial.name(), () -> expectNoHarm(ruling.join())));
      }
    }
    tests.add(
        dynamicTest(
            "all together",
            () ->
                Gate.pooledHarm(rulings.stream().map(CompletableFuture::join).toList())
                    .ifPresent(Assertions::fail)));
    return tests;
  }

  @Test
  void everyBaselineStillHasItsTrial() throws IOException {
    assertThat(Trials.all())
        .map(Trial::name)
        .doesNotHaveDuplicates()
        .containsAll(Baseline.read(Baseline.FILE).keySet());
  }

  private static void expectNoHarm(Ruling ruling) {
    if (ruling.harm().isPresent()) {
      throw new AssertionError(ruling.toString());
    }
    ruling
        .trial()
        .openBar()
        .ifPresent(open -> System.out.println("expected to fail, and did: " + open.bug()));
    if (ruling.failures().after() > 0) {
      System.out.println("an open bug showed in " + ruling);
    }
  }
}
