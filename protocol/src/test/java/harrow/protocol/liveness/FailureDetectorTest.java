package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The detector drives the probes of a model link, on which each test says which of them vanish. */
class FailureDetectorTest {
  private static final long RTT_US = 100 * MS;
  private static final long TIMEOUT_US = 120 * MS;
  private static final long TOLERANCE_US = 500 * MS;
  private static final long SPACING_US = 20 * MS;
  private static final long HEARTBEAT_US = SECOND;
  private static final int PROBES = 4;

  private final FailureDetector detector =
      new FailureDetector(
          new FailureDetector.Terms(
              TIMEOUT_US,
              0,
              20 * MS,
              TOLERANCE_US,
              SPACING_US,
              NEVER,
              PROBES,
              HEARTBEAT_US,
              0,
              PROBES,
              0,
              0));
  private final List<Long> probesUs = new ArrayList<>();
  private final ArrayDeque<Long> beingAnsweredUs = new ArrayDeque<>();
  private long nowUs;
  private long suspectedUs = NEVER;
  private long verdictUs = NEVER;
  private long longestOutageUs;
  private boolean peerTalks;

  @Test
  void aPeerThatAnswersCostsHeartbeatsAlone() {
    run(60 * SECOND, () -> false);

    assertThat(suspectedUs).isEqualTo(NEVER);
    assertThat(probesUs).hasSizeBetween(50, 60);
  }

  @Test
  void aDeadPeerIsSuspectedDuringTheToleranceAndGivenUpSoonAfter() {
    run(10 * SECOND, () -> true);

    assertThat(suspectedUs).isBetween(TIMEOUT_US, TOLERANCE_US);
    assertThat(verdictUs).isBetween(TOLERANCE_US + TIMEOUT_US, TOLERANCE_US + 4 * TIMEOUT_US);
  }

  @Test
  void onlyAnAnswerClearsASuspicion() {
    run(TOLERANCE_US, () -> true);
    detector.tune(
        nowUs,
        new FailureDetector.Terms(
            SECOND,
            0,
            20 * MS,
            TOLERANCE_US,
            SPACING_US,
            NEVER,
            PROBES,
            HEARTBEAT_US,
            0,
            PROBES,
            0,
            0));
    assertThat(detector.suspectAtUs()).isLessThanOrEqualTo(nowUs);

    detector.onAnswered(nowUs, nowUs);
    assertThat(detector.suspectAtUs()).isGreaterThan(nowUs);
  }

  @Test
  void probesAreSparseWhileAFadeMayLastAndNeverCloserThanTheSpacing() {
    run(10 * SECOND, () -> true);

    assertThat(probesUs.stream().filter(atUs -> atUs < TOLERANCE_US)).hasSizeLessThan(8);
    for (int i = 1; i < probesUs.size(); i++) {
      assertThat(probesUs.get(i) - probesUs.get(i - 1)).isGreaterThanOrEqualTo(SPACING_US);
    }
  }

  @Test
  void aFadeIsRiddenOutWheneverItBeginsAndItsLengthIsTold() {
    for (long offsetUs = 0; offsetUs < 2 * HEARTBEAT_US; offsetUs += 10 * MS) {
      run(3 * SECOND + offsetUs, () -> false);
      run(TOLERANCE_US, () -> true);
    }

    assertThat(verdictUs).isEqualTo(NEVER);
    assertThat(longestOutageUs).isBetween(TOLERANCE_US / 2, TOLERANCE_US);
  }

  @Test
  void chanceMayTakeTwoProbesBeforeAFadeAndAllButOneAfterIt() {
    run(10 * SECOND, () -> probesUs.size() <= 2 || sentAfterFade() < PROBES);

    assertThat(verdictUs).isEqualTo(NEVER);
  }

  @Test
  void oneMoreIsAVerdict() {
    run(10 * SECOND, () -> probesUs.size() <= 2 || sentAfterFade() <= PROBES);

    assertThat(verdictUs).isLessThan(NEVER);
  }

  @Test
  void aNodeThatWasPausedAccusesNobodyUntilItHasAskedAgain() {
    run(TOLERANCE_US, () -> true);
    nowUs += 60 * SECOND;
    assertThat(detector.deadAtUs()).isEqualTo(NEVER);

    run(10 * SECOND, () -> false);
    assertThat(verdictUs).isEqualTo(NEVER);
  }

  @Test
  void aBurstCountsAsOneQuestion() {
    run(TOLERANCE_US, () -> true);
    for (int packet = 0; packet < 100; packet++) {
      detector.onAsked(60 * SECOND + packet);
    }

    assertThat(detector.deadAtUs()).isEqualTo(NEVER);
  }

  @Test
  void aPeerThatIsHeardButDoesNotHearIsGivenLongerAndThenGivenUp() {
    detector.onAsked(0);
    peerTalks = true;
    run(10 * SECOND, () -> true);

    assertThat(verdictUs).isBetween(2 * (TOLERANCE_US + TIMEOUT_US), Promised.SPLIT_US / 2);
  }

  @Test
  void anEchoOfAnOldPacketDoesNotAnswerLaterOnes() {
    detector.onAsked(0);
    detector.onAsked(SECOND);

    detector.onAnswered(SECOND + MS, 0);
    assertThat(detector.isWaiting()).isTrue();
    assertThat(detector.overdueAtUs()).isGreaterThan(SECOND + TIMEOUT_US);
    detector.onAnswered(SECOND + RTT_US, SECOND);
    assertThat(detector.isWaiting()).isFalse();
  }

  @Test
  void promisedBeatsGiveTheVerdictAfterAFadeAndThoseThatChanceMayTake() {
    detector.onHeard(0);
    detector.expectBeats(10 * MS);
    run(10 * SECOND, () -> true);

    assertThat(verdictUs).isEqualTo(TOLERANCE_US + PROBES * 10 * MS);
  }

  @Test
  void noBeatIsMissedWhileThisNodeIsPaused() {
    detector.onHeard(0);
    detector.expectBeats(10 * MS);
    run(TOLERANCE_US, () -> true);
    nowUs += SECOND;
    detector.onPaused(SECOND);
    run(10 * SECOND, () -> true);

    assertThat(verdictUs).isEqualTo(SECOND + TOLERANCE_US + PROBES * 10 * MS);
  }

  /** How many probes were sent after the end of a fade that began with the third. */
  private long sentAfterFade() {
    return probesUs.stream().filter(atUs -> atUs >= probesUs.get(2) + TOLERANCE_US).count();
  }

  /** Stops at a verdict. */
  private void run(long forUs, BooleanSupplier vanishes) {
    for (long endUs = nowUs + forUs; nowUs < endUs && verdictUs == NEVER; nowUs += MS) {
      while (!beingAnsweredUs.isEmpty() && beingAnsweredUs.element() + RTT_US <= nowUs) {
        detector.onHeard(nowUs);
        longestOutageUs =
            Math.max(longestOutageUs, detector.onAnswered(nowUs, beingAnsweredUs.remove()));
      }
      if (peerTalks) {
        detector.onHeard(nowUs);
      }
      suspectedUs = Math.min(suspectedUs, detector.suspectAtUs() <= nowUs ? nowUs : NEVER);
      verdictUs = detector.deadAtUs() <= nowUs ? nowUs : NEVER;
      if (detector.probeAtUs() <= nowUs) {
        detector.onAsked(nowUs);
        probesUs.add(nowUs);
        if (!vanishes.getAsBoolean()) {
          beingAnsweredUs.add(nowUs);
        }
      }
    }
  }
}
