package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Protocol;
import org.junit.jupiter.api.Test;

/** L14, for a node that always has more to do. */
class PressureTest {
  private static final long WIDE_SPAN_US = 96 * MS;
  private static final long INPUT_GAP_US = 100;

  private final Agenda agenda = new Agenda(0);
  private long spanUs = WIDE_SPAN_US;
  private long workUs;
  private int children;
  private int packetBytes = 100;
  private boolean uplinkIsLimited;

  @Test
  void aNodeThatIsWokenInTimeBatchesForASmallPartOfTheRoundTrip() {
    pollsIn(2 * SECOND, 100);
    assertThat(pollsIn(3 * SECOND, 100)).isBetween(990L, 1010L);
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void oneThatIsWokenAMillisecondLateKeepsItsTick() {
    assertThat(pollsIn(10 * SECOND, MS)).isGreaterThan(10 * SECOND / TICK_US - 10);
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void aLeafWhoseWakeUpsAreCostlyRestsThoughTheMachineHasRoom() {
    workUs = 500;
    pollsIn(3 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isBetween(45L, 60L);
    assertThat(agenda.pressure()).isOne();
    assertThat(agenda.forcedPressure()).isZero();
  }

  @Test
  void aParentWithTheSameCostsHardlyRests() {
    workUs = 500;
    children = 20;
    pollsIn(3 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isGreaterThan(200);
    assertThat(agenda.pressure()).isZero();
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
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void onePauseIsNoPressure() {
    pollsIn(SECOND, 0);
    pollsIn(1, 3 * SECOND);
    assertThat(agenda.pressure()).isZero();
    pollsIn(SECOND, 0);
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void aNodeThatIsAlwaysLatePollsLessOftenAndEasesWithinASecond() {
    pollsIn(2 * SECOND, 12 * MS);
    assertThat(agenda.pressure()).isEqualTo(Pressure.MAX_LEVEL);
    assertThat(pollsIn(SECOND, 12 * MS)).isLessThan(SECOND / TICK_US / 3);
    pollsIn(2 * SECOND, 30 * MS);
    assertThat(agenda.pressure()).isEqualTo(Pressure.MAX_LEVEL);

    pollsIn(SECOND, 0);

    assertThat(agenda.pressure()).isZero();
    assertThat(pollsIn(300 * MS, 0)).isGreaterThan(95);
  }

  @Test
  void aFloodOfFullPacketsIsNotSlowed() {
    workUs = 4 * MS;
    packetBytes = Protocol.MAX_DATAGRAM_BYTES;
    pollsIn(2 * SECOND, 0);
    assertThat(pollsIn(SECOND, 0)).isEqualTo(SECOND / workUs);
    assertThat(agenda.load.busyPercent()).isGreaterThan(95);
    assertThat(agenda.pressure()).isZero();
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
    assertThat(Starvation.cycleUs(agenda.pressure())).isEqualTo(180 * MS);

    workUs = 0;
    pollsIn(2 * SECOND, 0);
    assertThat(Starvation.isShownBy(agenda.pressure())).isFalse();
  }

  /** B1050: its clients were served as if it had time to spare. */
  @Test
  void aStarvedNodeIsShortOfProcessorTimeHoweverFullItsPackets() {
    workUs = 400 * MS;
    packetBytes = Protocol.MAX_DATAGRAM_BYTES;
    pollsIn(5 * SECOND, 0);
    assertThat(agenda.forcedPressure()).isEqualTo(Pressure.MAX_LEVEL);
  }

  private long pollsIn(long forUs, long lateUs) {
    long polls = 0;
    for (long endUs = agenda.nowUs() + forUs; agenda.nowUs() < endUs; polls++) {
      long nextUs = Math.max(agenda.wakeUs(), agenda.nowUs() + Math.max(workUs, INPUT_GAP_US));
      agenda.moveTo(nextUs + lateUs);
      assertThat(agenda.beginPoll()).isTrue();
      agenda.onGroupTurn(spanUs, children);
      agenda.load.onPacket(packetBytes);
      agenda.endPoll(uplinkIsLimited);
      agenda.heldUp(agenda.nowUs() + workUs, workUs);
      agenda.wakeAt(agenda.nowUs() + INPUT_GAP_US);
    }
    return polls;
  }
}
