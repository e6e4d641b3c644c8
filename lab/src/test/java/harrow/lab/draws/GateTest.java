package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harrow.lab.draws.Gate.Ruling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gate's rules, on invented trials whose true rates are known. */
class GateTest {
  private static final Draw PASSED = drawWith();
  private static final String NO_OUTCOME = "client_api at 1 s: g: message 1 never had an outcome";
  private static final String UNANSWERED =
      "deadlines at 1 s: g: message 1 had its outcome only at 40 s, after the end";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void oneUnsafeRunIsRedEvenIfTheBaselineHasIt() {
    IntFunction<Draw> unsafe = run -> run == 1 ? drawWith("one_key at 1 s: two keys") : PASSED;

    assertThat(judge(unsafe, unsafe).harm()).get().asString().contains("draw 1", "two keys");
  }

  @Test
  void aBarThatIsExpectedToBreakIsRedOnceItHoldsAndExcusesNothingElse() {
    Draw slow = new Draw(Map.of(), Map.of("heal_max", 6000.0));

    assertThat(harmWithOpenBar(run -> run == 4 ? slow : PASSED)).isEmpty();
    assertThat(harmWithOpenBar(_ -> PASSED)).get().asString().contains("no longer shows");
    assertThat(harmWithOpenBar(_ -> slow.and(late(0.1)))).get().asString().contains("late");
  }

  private static Optional<String> harmWithOpenBar(IntFunction<Draw> run) {
    Trial trial = new Trial("example", run).expectedToBreak("B1", Bar.Figure.HEAL_MAX.atMost(5000));
    return new Gate(Runnable::run).judge(trial, Baseline.NONE).join().harm();
  }

  @Test
  void aSendWithoutAnyOutcomeIsRedEvenIfTheBaselineHasIt() {
    IntFunction<Draw> never = _ -> drawWith(NO_OUTCOME);

    assertThat(judge(never, never).harm()).get().asString().contains("never had an outcome");
  }

  @Test
  void aWrongOutcomeIsUnsafeAndALateOneIsLostTime() {
    assertThat(drawWith(UNANSWERED).lostOnlyTime()).isTrue();
    assertThat(
            drawWith("client_api at 1 s: g: message 1 came back unknown, but ...").lostOnlyTime())
        .isFalse();
  }

  @Test
  void oneFailureOfACleanTrialIsRedAndSaysHowToMeasureMore() {
    assertThat(judge(_ -> PASSED, run -> run == 1 ? late(0.1) : PASSED).harm())
        .get()
        .asString()
        .contains("lab/scripts/draws compare example");
  }

  @Test
  void aRareBugThatDoesNotShowIsGreenAndCostsNoFurtherRuns() {
    Ruling ruling = judge(run -> run % 10 == 0 ? late(1) : PASSED, _ -> PASSED);

    assertThat(ruling.harm()).isEmpty();
    assertThat(ruling.failures().runsAfter()).isEqualTo(10);
  }

  @Test
  void aBaselineThatTheCodeHasLeftBehindIsRedUntilItIsRecordedAgain() {
    Baseline stale = new Baseline(sample(100, failing(0.4)));

    assertThat(judge(stale, _ -> PASSED).harm()).get().asString().contains("draws record example");
    assertThat(judge(stale.tightenedBy(sample(100, _ -> PASSED)), _ -> PASSED).harm()).isEmpty();
  }

  @Test
  void aRelapseToAnOldRateIsRed() {
    Baseline stale = new Baseline(sample(300, failing(0.4)));
    IntFunction<Draw> betterButOnceLater = run -> run == 50 ? late(3) : PASSED;

    assertThat(judge(stale, failing(0.4)).harm()).isEmpty();
    assertThat(judge(stale.tightenedBy(sample(300, betterButOnceLater)), failing(0.4)).harm())
        .isPresent();
  }

  @Test
  void aSmallLaterSampleCapsOnlyAKindOfFaultThatItNeverHad() {
    Baseline old = new Baseline(sample(60, run -> run % 6 == 0 ? late(9) : PASSED));
    IntFunction<Draw> once = run -> run == 1 ? late(8) : PASSED;

    assertThat(judge(old, once).harm()).isEmpty();
    assertThat(judge(old.tightenedBy(sample(60, _ -> PASSED)), once).harm()).isPresent();
    assertThat(judge(old.tightenedBy(sample(60, run -> run == 9 ? late(1) : PASSED)), once).harm())
        .isEmpty();
  }

  @Test
  void recordingAWorseVersionExcusesNothing() {
    Sample worse = sample(100, failing(0.8));

    for (double rate : List.of(0.0, 0.1)) {
      Baseline baseline = new Baseline(sample(100, failing(rate))).tightenedBy(worse);
      assertThat(judge(baseline, failing(0.8)).harm()).isPresent();
    }
  }

  @Test
  void aTrialThatHasFailedIsRedAtItsFirstFailureOnlyAfterAThousandCleanRuns() {
    Baseline old = new Baseline(sample(100, failing(0.4)));
    IntFunction<Draw> once = run -> run == 1 ? late(1) : PASSED;

    assertThat(judge(old.tightenedBy(sample(999, _ -> PASSED)), once).harm()).isEmpty();
    assertThat(judge(old.tightenedBy(sample(1000, _ -> PASSED)), once).harm()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deadlines at 20.000 s: g: a side had no view (it came at 24.100 s): ...",
        "deadlines at 20.000 s: g: no view (none came before the next event, at 25.000 s): ...",
        "deadlines at 20.000 s: g: a side had no view (none came): ...",
        "deadlines at 30.000 s: g: untouched for 10 s or more, a side was not in one view"
      })
  void oneRunOfAnOpenBugThatIsBeyondACeilingIsRed(String violation) {
    Ruling ruling = judge(failing(0.5), run -> run == 3 ? drawWith(violation) : PASSED);

    assertThat(ruling.harm()).get().asString().contains(violation);
  }

  @Test
  void aCeilingThatTheBaselineBrokeGivesWayToTwiceItsWorst() {
    IntFunction<Draw> before = run -> run % 10 == 0 ? late(4.2) : PASSED;

    assertThat(judge(before, run -> run == 3 ? late(8.3) : PASSED).harm()).isEmpty();
    assertThat(judge(before, run -> run == 3 ? late(8.5) : PASSED).harm()).isPresent();
  }

  @Test
  void aCheapTrialGetsEnoughDrawsToShowARareBugThatHasGrown() {
    List<Draw> before = sample(1000, run -> run % 40 == 39 ? late(1) : PASSED).runs();
    Baseline cheap = new Baseline(new Sample("before", 40, before));

    assertThat(judge(cheap, run -> run % 7 == 6 ? late(1) : PASSED).harm()).isPresent();
  }

  @Test
  void aCommonBugGetsTenDrawsHoweverLongTheyTake() {
    Baseline slow = new Baseline(new Sample("before", 60_000, List.of(late(1), PASSED)));
    Ruling ruling = new Gate(Runnable::run).judge(new Trial("example", _ -> PASSED), slow).join();

    assertThat(ruling.failures().runsAfter()).isEqualTo(10);
  }

  @Test
  void aNewKindOfFaultGetsMoreRunsAndIsRedIfItRecurs() {
    IntFunction<Draw> half = run -> run % 2 == 0 ? late(1) : PASSED;
    Ruling once = judge(half, run -> run == 3 ? drawWith(UNANSWERED) : half.apply(run));
    Ruling often = judge(half, run -> run % 10 == 3 ? drawWith(UNANSWERED) : half.apply(run));

    assertThat(once.harm()).isEmpty();
    assertThat(once.failures().runsAfter()).isEqualTo(162);
    assertThat(often.harm()).get().asString().contains("unanswered was over 0");
  }

  @Test
  void anUnchangedOpenBugIsHardlyEverRed() {
    assertThat(timesRedIn200(failing(0.1), failing(0.1))).isLessThanOrEqualTo(2);
    assertThat(timesRedIn200(failing(1), failing(1))).isLessThanOrEqualTo(2);
  }

  @Test
  void aBugThatFailsFiveTimesAsOftenIsMostlyRed() {
    assertThat(timesRedIn200(failing(0.1), failing(0.5))).isGreaterThan(175);
  }

  @Test
  void aBugThatIs300MillisecondsLaterIsRed() {
    assertThat(timesRedIn200(failing(1), _ -> late(random.nextDouble(1.3, 1.8))))
        .isGreaterThan(195);
  }

  @Test
  void aLittleHarmToManyTrialsIsRedOnlyInThePool() {
    IntFunction<Draw> before = run -> run % 10 < 3 ? late(1) : PASSED;
    Ruling worse = judge(before, run -> run % 10 < 4 ? late(1) : PASSED);

    assertThat(worse.harm()).isEmpty();
    assertThat(Gate.pooledHarm(Collections.nCopies(30, worse))).isPresent();
    assertThat(Gate.pooledHarm(Collections.nCopies(30, judge(before, before)))).isEmpty();
  }

  /** Fisher's own example, in which a lady tastes eight cups of tea. */
  @Test
  void theChancesAreExact() {
    assertThat(new Counts("", 0, 4, 4, 4).p()).isCloseTo(1.0 / 70, within(1e-12));
    assertThat(new Counts("", 1, 4, 3, 4).p()).isCloseTo(17.0 / 70, within(1e-12));
  }

  @Test
  void aBaselineMayOnlyFall() {
    List<Draw> old = List.of(late(1), late(2), PASSED);

    assertThat(new Comparison(old, List.of(late(1.5), PASSED, PASSED)).nothingRose()).isTrue();
    assertThat(new Comparison(old, List.of(late(3), PASSED, PASSED)).nothingRose()).isFalse();
    assertThat(new Comparison(old, List.of(late(1), late(1), late(1))).nothingRose()).isFalse();
    assertThat(new Comparison(old, List.of(drawWith(UNANSWERED), PASSED, PASSED)).nothingRose())
        .isFalse();
  }

  @Test
  void theBaselineIsWrittenAsItWasRead(@TempDir Path directory) throws IOException {
    Path copy = Files.copy(Baseline.FILE, directory.resolve("baseline.txt"));
    Baseline.write(copy, Baseline.read(Baseline.FILE));

    assertThat(copy).hasSameTextualContentAs(Baseline.FILE);
  }

  private long timesRedIn200(IntFunction<Draw> before, IntFunction<Draw> after) {
    return IntStream.range(0, 200).filter(_ -> judge(before, after).harm().isPresent()).count();
  }

  private IntFunction<Draw> failing(double rate) {
    return _ -> random.nextDouble() < rate ? late(random.nextDouble(1, 1.5)) : PASSED;
  }

  private static Ruling judge(IntFunction<Draw> before, IntFunction<Draw> after) {
    return judge(new Baseline(sample(100, before)), after);
  }

  private static Sample sample(int runs, IntFunction<Draw> run) {
    return new Sample("before", 1000, IntStream.range(0, runs).mapToObj(run).toList());
  }

  private static Ruling judge(Baseline baseline, IntFunction<Draw> after) {
    return new Gate(Runnable::run).judge(new Trial("example", after), baseline).join();
  }

  private static Draw late(double seconds) {
    return drawWith(
        "deadlines at 20.000 s: g: a side had no view (it came at " + (20 + seconds) + " s): ...");
  }

  private static Draw drawWith(String... violations) {
    return new Draw(Draw.faultsOf(List.of(violations)), Map.of());
  }
}
