package harrow.node.clients;

import static harrow.node.clients.Pace.PATIENCE_US;
import static harrow.node.clients.Pace.Verdict.HOLDING_UP;
import static harrow.node.clients.Pace.Verdict.KEEPING_UP;
import static harrow.node.clients.Pace.Verdict.TOO_SLOW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long BEHIND_BYTES = 1 << 20;
  private static final long FULL_BYTES = 4 << 20;

  private final Pace pace = new Pace();

  @Test
  void aBurstHoldsTheGroupUpUntilTheClientHasCaughtUp() {
    assertThat(judge(0, FULL_BYTES)).isEqualTo(HOLDING_UP);
    assertThat(judge(1, FULL_BYTES / 2)).isEqualTo(HOLDING_UP);
    assertThat(judge(2, BEHIND_BYTES)).isEqualTo(KEEPING_UP);
    assertThat(judge(9 * PATIENCE_US, FULL_BYTES)).isEqualTo(HOLDING_UP);
  }

  @Test
  void readingALittleBuysNoMoreTime() {
    judge(0, FULL_BYTES);
    assertThat(judge(PATIENCE_US, FULL_BYTES / 2)).isEqualTo(TOO_SLOW);
  }

  @Test
  void aClientThatStalledLongAgoHoldsNobodyUp() {
    assertThat(judge(0, BEHIND_BYTES + 1)).isEqualTo(KEEPING_UP);
    assertThat(judge(PATIENCE_US, FULL_BYTES - 1)).isEqualTo(KEEPING_UP);
    assertThat(judge(PATIENCE_US + 1, FULL_BYTES)).isEqualTo(TOO_SLOW);
  }

  @Test
  void aSmallerAllowanceIsFullSooner() {
    assertThat(pace.judge(0, BEHIND_BYTES, FULL_BYTES)).isEqualTo(HOLDING_UP);
  }

  private Pace.Verdict judge(long nowUs, long backlogBytes) {
    return pace.judge(nowUs, backlogBytes, Pace.LIMIT_BYTES);
  }
}
