package harrow.node.clients;

import static harrow.node.clients.Pace.BEHIND_BYTES;
import static harrow.node.clients.Pace.FULL_BYTES;
import static harrow.node.clients.Pace.PATIENCE_US;
import static harrow.node.clients.Pace.Verdict.HOLDING_UP;
import static harrow.node.clients.Pace.Verdict.KEEPING_UP;
import static harrow.node.clients.Pace.Verdict.TOO_SLOW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace();

  @Test
  void aBurstHoldsTheGroupUpUntilTheClientHasCaughtUp() {
    assertThat(pace.judge(0, FULL_BYTES)).isEqualTo(HOLDING_UP);
    assertThat(pace.judge(1, FULL_BYTES / 2)).isEqualTo(HOLDING_UP);
    assertThat(pace.judge(2, BEHIND_BYTES)).isEqualTo(KEEPING_UP);
    assertThat(pace.judge(9 * PATIENCE_US, FULL_BYTES)).isEqualTo(HOLDING_UP);
  }

  @Test
  void readingALittleBuysNoMoreTime() {
    pace.judge(0, FULL_BYTES);
    assertThat(pace.judge(PATIENCE_US, FULL_BYTES / 2)).isEqualTo(TOO_SLOW);
  }

  @Test
  void aClientThatStalledLongAgoHoldsNobodyUp() {
    assertThat(pace.judge(0, BEHIND_BYTES + 1)).isEqualTo(KEEPING_UP);
    assertThat(pace.judge(PATIENCE_US, FULL_BYTES - 1)).isEqualTo(KEEPING_UP);
    assertThat(pace.judge(PATIENCE_US + 1, FULL_BYTES)).isEqualTo(TOO_SLOW);
  }
}
