package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Processors;
import harrow.protocol.api.Protocol;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L14, for a node that always has more to do. */
class BatchClockTest {
  private static final long WIDE_SPAN_US = 96 * MS;
  private static final long INPUT_GAP_US = 100;

  private final Agenda agenda = new Agenda(0);
  private long spanUs = WIDE_SPAN_US;
  private long workUs;
  private int children;
  private int deeper;
  private int packetBytes = 100;
  private boolean uplinkIsLimited;

  @Test
  void aNodeThatIsWokenInTimeBatchesForASmallPartOfTheRoundTrip() {
    pollsIn(2 * SECOND, 100);
    assertThat(pollsIn(3 * SECOND, 100)).isBetween(990L, 1010L);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void oneThatIsWokenAMillisecondLateKeepsItsTick() {
    assertThat(pollsIn(10 * SECOND, MS)).isGreaterThan(10 * SECOND / TICK_US - 10);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void aLeafWhoseWakeUpsAreCostlyRestsThoughTheMachineHasRoom() {
    workUs = 500;
    pollsIn(3 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isBetween(45L, 60L);
    assertThat(agenda.level()).isEqualTo(Level.LOW);
    assertThat(agenda.shortage()).isEqualTo(Level.IDLE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.45, 0.6})
  void aSlowLeafRestsNoLongerThanItsPeersWhileItsMachineHasTimeToSpare(double busy) {
    workUs = 1500;
    machineIsBusy(busy);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(50);
    assertThat(agenda.shortage()).isEqualTo(Level.IDLE);
  }

  @Test
  void aVerySlowCoreKeepsItsBeatUntilItIsNearlyFull() {
    workUs = 4 * MS;
    machineIsBusy(0.66);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isBetween(49L, 51L);

    machineIsBusy(0.82);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isLessThan(25);
  }

  @Test
  void aLeafOnManyCoresRestsOnlyOnceTheyFill() {
    workUs = 500;
    agenda.load.readMachineBy(() -> new Processors(1, true, 32, 1, 0.5));
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isGreaterThan(200);

    agenda.load.readMachineBy(() -> new Processors(1, true, 32, 1, 0.75));
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isLessThan(65);
  }

  @Test
  void aHeadHurriesForItsWholeSiteOnlyWhileItsMachineHasTimeToSpare() {
    workUs = 2 * MS;
    children = 3;
    deeper = 44;
    machineIsBusy(0.45);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isGreaterThan(150);

    machineIsBusy(0.75);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isLessThan(60);
  }

  @Test
  void aParentWithTheSameCostsHardlyRests() {
    workUs = 500;
    children = 20;
    pollsIn(3 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isGreaterThan(200);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void aParentDoesNotFillItsCoreWithPolls() {
    workUs = 15 * MS;
    children = 40;
    pollsIn(5 * SECOND, 0);
    assertThat(agenda.load.busyPercent()).isLessThan(75);
  }

  @Test
  void onALocalNetworkItDoesNotBatchAtAll() {
    spanUs = 0;
    pollsIn(SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(SECOND / INPUT_GAP_US);
  }

  @Test
  void behindALimitedUplinkItBatchesForATick() {
    uplinkIsLimited = true;
    pollsIn(SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(SECOND / TICK_US);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void onePauseIsNoPressure() {
    pollsIn(SECOND, 0);
    pollsIn(1, 3 * SECOND);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
    pollsIn(SECOND, 0);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void aNodeThatIsAlwaysLatePollsLessOftenAndEasesWithinASecond() {
    pollsIn(2 * SECOND, 12 * MS);
    assertThat(agenda.level()).isBetween(Level.HIGH, Level.FULL);
    assertThat(pollsIn(SECOND, 12 * MS)).isLessThan(SECOND / TICK_US / 3);
    pollsIn(2 * SECOND, 30 * MS);
    assertThat(agenda.level()).isEqualTo(Level.FULL);

    pollsIn(SECOND, 0);

    assertThat(agenda.level()).isEqualTo(Level.IDLE);
    assertThat(pollsIn(300 * MS, 0)).isGreaterThan(95);
  }

  @Test
  void aFloodOfFullPacketsIsNotSlowed() {
    workUs = 4 * MS;
    packetBytes = Protocol.MAX_DATAGRAM_BYTES;
    pollsIn(2 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(SECOND / workUs);
    assertThat(agenda.load.busyPercent()).isGreaterThan(95);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  @Test
  void aPartThatWaitsForRoomDoesNotSpinButTriesAgainAfterAnInput() {
    spanUs = 0;
    pollsIn(SECOND, 0);
    agenda.urgent();
    assertThat(agenda.beginPoll()).isTrue();
    agenda.soon();
    agenda.endPoll(false);
    assertThat(agenda.wakeUs()).isEqualTo(agenda.nowUs() + TICK_US);

    agenda.moveTo(agenda.nowUs() + MS);
    agenda.onInput();
    assertThat(agenda.beginPoll()).isTrue();
  }

  @Test
  void aNodeWhoseCyclesAreLongSaysHowLongAndForgetsThatWithinTwoSeconds() {
    workUs = 150 * MS;
    pollsIn(2 * SECOND, 0);
    assertThat(agenda.level().cycleUs()).isEqualTo(180 * MS);

    workUs = 0;
    pollsIn(2 * SECOND, 0);
    assertThat(agenda.level().isStarved()).isFalse();
  }

  /** B1050: its clients were served as if it had time to spare. */
  @Test
  void aStarvedNodeIsShortOfProcessorTimeHoweverFullItsPackets() {
    workUs = 400 * MS;
    packetBytes = Protocol.MAX_DATAGRAM_BYTES;
    pollsIn(5 * SECOND, 0);
    assertThat(agenda.shortage()).isEqualTo(Level.OVERRUN);
  }

  @Test
  void onAFullMachineALeafPollsTenTimesASecondAndAParentTwiceAsOften() {
    workUs = 3 * MS;
    machineIsBusy(0.95);
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(10);
    assertThat(agenda.shortage()).isEqualTo(Level.FULL);

    children = 4;
    pollsIn(15 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isBetween(20L, 25L);
  }

  @Test
  void onAFullMachineEvenARootRests() {
    workUs = 3 * MS;
    children = 4;
    deeper = 96;
    machineIsBusy(1);
    pollsIn(20 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isBetween(20L, 25L);
  }

  @Test
  void aBusyLeafDoesNotBatchItselfIntoStarvation() {
    machineIsBusy(0.95);
    while (agenda.nowUs() < 20 * SECOND) {
      long sinceUs = agenda.nowUs();
      pollsIn(1, 0);
      workUs = (agenda.nowUs() - sinceUs) * 6 / 10;
    }

    assertThat(agenda.shortage()).isEqualTo(Level.MEDIUM);
  }

  @Test
  void aMachineWithRoomIsNotSlowedEvenByABurst() {
    workUs = 500;
    machineIsBusy(0);
    pollsIn(3 * SECOND, 0);
    long alone = pollsIn(3 * SECOND, 0);
    machineIsBusy(0.5);
    pollsIn(10 * SECOND, 0);
    machineIsBusy(0.9);
    pollsIn(SECOND, 0);
    machineIsBusy(0.5);

    assertThat(pollsIn(3 * SECOND, 0)).isBetween(alone - 1, alone + 1);
    assertThat(agenda.shortage()).isEqualTo(Level.IDLE);
  }

  @Test
  void aNodeWithNothingToSaveIsNotSlowedByOtherPrograms() {
    machineIsBusy(1);
    pollsIn(15 * SECOND, 0);

    assertThat(pollsIn(3 * SECOND, 0)).isBetween(990L, 1010L);
    assertThat(agenda.level()).isEqualTo(Level.IDLE);
  }

  /** Sixteen such nodes share the machine, so their own batching is what empties it. */
  @ParameterizedTest
  @ValueSource(ints = {30, 40, 50, 55, 60, 65, 70, 75, 80})
  void theLevelSettlesThoughItChangesTheLoadThatItFollows(int othersPercent) {
    workUs = 500;
    SplittableRandom noise = new SplittableRandom(othersPercent);
    Set<Level> levels = EnumSet.noneOf(Level.class);
    for (int second = 0; second < 120; second++) {
      long polls = pollsIn(SECOND, 0);
      double nodes = 16.0 * polls * workUs / SECOND;
      machineIsBusy(Math.min(1, othersPercent / 100.0 + nodes + noise.nextDouble(-0.03, 0.03)));
      if (second >= 60) {
        levels.add(agenda.level());
      }
    }

    assertThat(levels).hasSize(1);
  }

  @Test
  void whileAViewChangesOnlyANodeThatIsShortOfTimeRestsAndNotForLong() {
    workUs = 3 * MS;
    pollsIn(3 * SECOND, 0);
    assertThat(agenda.restsUntilUs(true)).isLessThan(agenda.nowUs());

    machineIsBusy(0.95);
    pollsIn(15 * SECOND, 0);
    assertThat(agenda.restsUntilUs(true)).isEqualTo(agenda.nowUs() + Agenda.HURRIED_US);
    assertThat(agenda.restsUntilUs(false)).isEqualTo(agenda.nowUs() + 100 * MS);

    agenda.hurry();
    assertThat(agenda.wakeUs()).isEqualTo(agenda.nowUs() + Agenda.HURRIED_US);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodesOnOneCorePollOnTheMachinesBeatAndTheFirstComesFirst(boolean first) {
    workUs = 600;
    agenda.load.readMachineBy(() -> new Processors(7_000, first, 1, 1, 0.5));
    pollsIn(3 * SECOND, 0);
    for (int poll = 0; poll < 10; poll++) {
      pollsIn(1, 0);
      assertThat(agenda.nowUs() % (20 * MS)).isEqualTo(first ? 7 * MS : 9 * MS);
    }
  }

  private void machineIsBusy(double share) {
    agenda.load.readMachineBy(() -> new Processors(1, true, 1, 1, share));
  }

  private long pollsIn(long forUs, long lateUs) {
    long polls = 0;
    for (long endUs = agenda.nowUs() + forUs; agenda.nowUs() < endUs; polls++) {
      long nextUs = Math.max(agenda.wakeUs(), agenda.nowUs() + Math.max(workUs, INPUT_GAP_US));
      agenda.moveTo(nextUs + lateUs);
      assertThat(agenda.beginPoll()).isTrue();
      agenda.onGroupTurn(spanUs, children, children + deeper);
      agenda.load.onPacket(packetBytes);
      agenda.endPoll(uplinkIsLimited);
      agenda.heldUp(agenda.nowUs() + workUs, workUs);
      agenda.wakeAt(agenda.nowUs() + INPUT_GAP_US);
    }
    return polls;
  }
}
