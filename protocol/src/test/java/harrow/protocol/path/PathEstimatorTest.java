package harrow.protocol.path;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import harrow.protocol.station.Promised;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathEstimatorTest {
  private static final long ONE_WAY_US = 40 * MS;

  private final PathEstimator path = new PathEstimator();
  private long clockOffsetUs;
  private long nowUs;

  @Test
  void oneOldSampleYieldsToAGuessButSeveralThatAgreeDoNot() {
    PathEstimator cold = new PathEstimator();
    cold.onRoundTrip(0, 1_714_000);
    assertThat(cold.likelyRttUs(1_000_000, 120_000)).isGreaterThan(1_714_000);
    assertThat(cold.likelyRttUs(30_000_000, 120_000)).isEqualTo(120_000);

    PathEstimator dish = new PathEstimator();
    for (int sample = 0; sample < 4; sample++) {
      dish.onRoundTrip(sample, 600_000);
    }
    assertThat(dish.likelyRttUs(30_000_000, 120_000)).isEqualTo(650_000);
  }

  @Test
  void oneQuickSampleReplacesAnOutdatedEstimate() {
    PathEstimator cold = new PathEstimator();
    cold.onRoundTrip(0, 1_714_000);
    cold.onRoundTrip(30_000_000, 96_000);

    assertThat(cold.longRttUs()).isEqualTo(120_000);
  }

  @Test
  void anAssumedRoundTripHoldsOnlyUntilTheFirstSample() {
    path.assume(300 * MS);
    assertThat(path.isMeasured()).isFalse();
    assertThat(path.minRttUs()).isEqualTo(300 * MS);

    path.onRoundTrip(0, 20 * MS);
    path.assume(300 * MS);
    assertThat(path.isMeasured()).isTrue();
    assertThat(path.smoothedRttUs()).isEqualTo(20 * MS);
  }

  @Test
  void underJitterItFindsTheLeastTheMeanAndARoundTripThatFewExceed() {
    Random random = new Random(1);
    int exceeding = 0;
    for (int sample = 0; sample < 1000; sample++) {
      long outUs = random.nextLong(30 * MS);
      long backUs = random.nextLong(30 * MS);
      exceeding += 2 * ONE_WAY_US + outUs + backUs > path.longRttUs() ? 1 : 0;
      echo(outUs, backUs);
    }

    assertThat(path.minRttUs()).isBetween(80 * MS, 90 * MS);
    assertThat(path.smoothedRttUs()).isCloseTo(110 * MS, withinPercentage(10));
    assertThat(exceeding).isLessThan(100);
    assertThat(path.longRttUs()).isLessThan(160 * MS);
  }

  @Test
  void aPauseIsNotTakenForTheRoundTrip() {
    echoFor(SECOND, 0, 0);
    echo(30 * SECOND, 0);

    assertThat(path.longRttUs()).isLessThan(Promised.FADE_US);
  }

  @Test
  void aQueueThatLastsIsBelievedWithinAFewSamples() {
    echoFor(SECOND, 0, 0);
    echoFor(500 * MS, Promised.DEEPEST_QUEUE_US, 0);

    assertThat(path.longRttUs()).isGreaterThan(Promised.DEEPEST_QUEUE_US);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7 * SECOND, -7 * SECOND})
  void onlyTheWayOutCountsAsQueueWhateverThePeersClockSays(long offsetUs) {
    clockOffsetUs = offsetUs;
    echoFor(SECOND, 0, 0);

    echoFor(3 * SECOND, 200 * MS, 0);
    assertThat(path.queueUs()).isEqualTo(200 * MS);
    echoFor(3 * SECOND, 0, 200 * MS);
    assertThat(path.queueUs()).isZero();
    assertThat(path.minRttUs()).isEqualTo(2 * ONE_WAY_US);
  }

  @Test
  void aSteadyRiseBothWaysIsALongerRoute() {
    echoFor(SECOND, 0, 0);
    echoFor(2 * SECOND, 250 * MS, 250 * MS);

    assertThat(path.queueUs()).isZero();
    assertThat(path.minRttUs()).isEqualTo(2 * (ONE_WAY_US + 250 * MS));
  }

  @Test
  void queuesThatGrowBothWaysAreNot() {
    echoFor(SECOND, 0, 0);
    for (long queueUs = 0; queueUs <= 600 * MS; queueUs += 20 * MS) {
      echo(queueUs, queueUs);
    }

    assertThat(path.queueUs()).isEqualTo(600 * MS);
    assertThat(path.minRttUs()).isEqualTo(2 * ONE_WAY_US);
  }

  /** B874. */
  @Test
  void norAreTheyOnceTheyStand() {
    echoFor(SECOND, 0, 0);
    for (long queueUs = 0; queueUs <= 600 * MS; queueUs += 60 * MS) {
      echo(queueUs, queueUs);
    }
    echoFor(SECOND, 600 * MS, 600 * MS);

    assertThat(path.queueUs()).isEqualTo(600 * MS);
  }

  @Test
  void theAllowanceForReorderingFollowsJitterWithinABound() {
    echoFor(5 * SECOND, 0, 0);
    assertThat(path.reorderingUs()).isLessThan(5 * MS);

    for (int sample = 0; sample < 20; sample++) {
      echo(sample % 2 * 200 * MS, 0);
    }
    assertThat(path.reorderingUs()).isEqualTo(PathEstimator.JITTER_US);
  }

  private void echoFor(long forUs, long extraOutUs, long extraBackUs) {
    for (long endUs = nowUs + forUs; nowUs < endUs; ) {
      echo(extraOutUs, extraBackUs);
    }
  }

  private void echo(long extraOutUs, long extraBackUs) {
    nowUs += 100 * MS;
    long backUs = ONE_WAY_US + extraBackUs;
    path.onEcho(nowUs, ONE_WAY_US + extraOutUs + backUs, backUs + clockOffsetUs);
  }
}
