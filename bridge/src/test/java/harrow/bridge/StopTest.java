package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backlogs, and what becomes of them and of their clients' wills when the bridge stops. */
class StopTest extends Rig {
  private static final String READING = "3004 000167 31";
  private static final String AT_QOS_1 = "3206 000167 0001 31";

  StopTest() {
    super(Spare.MOST_BYTES);
  }

  @Test
  void aLongBacklogIsReadAsItComesUpToABound() {
    say(WITH_WILL);
    int read = 0;
    for (; channel.config().isAutoRead(); read++) {
      say(READING);
    }
    assertThat(read).isBetween(8000, 9000);
    channel.close();
    assertThat(broker.stop()).isFalse();
    confirmAll();
    assertThat(broker.stop()).isTrue();
    assertThat(requests).hasSize(read + 1).endsWith("fire");
  }

  @Test
  void aWillDoesNotWaitForWhatItsClientWillSendAgain() {
    say(WITH_WILL + AT_QOS_1.repeat(1000));
    int inFlight = sent.size();
    assertThat(broker.stop()).isTrue();
    confirmAll();
    assertThat(requests).hasSize(inFlight + 1).endsWith("fire");
    assertThat(heard()).isEmpty();
  }

  @Test
  void aStopSendsWhatAClientThatHasGoneLeftBehind() {
    say(WITH_WILL + READING.repeat(1000) + "e000");
    broker.stop();
    pass(Connection.LAST_READING_MS);
    broker.stop();
    assertThat(broker.isOutOfTime()).isFalse();
    confirmAll();
    assertThat(sent).hasSize(1000);
  }

  /** The node fires whatever wills it holds when the bridge's connection ends. */
  @ParameterizedTest
  @CsvSource({"1, 5000", "1000, 15000"})
  void aStopLosesNoWillThoughItsGroupStandsStill(int readings, long endMs) {
    say(WITH_WILL + READING.repeat(readings));
    channel.close();
    while (!broker.stop() && !broker.isOutOfTime()) {
      pass(100);
    }
    assertThat(nowMs).isEqualTo(endMs);
    assertThat(wills).hasSize(1);
  }
}
