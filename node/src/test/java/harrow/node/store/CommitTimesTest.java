package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private final CommitTimes commits = new CommitTimes();

  @Test
  void aDiskIsSlowFromItsSecondSlowCommitUntilAMinuteAfterItsLast() {
    assertThat(isSlowAfter(0, 20)).isFalse();
    assertThat(isSlowAfter(20, 22)).isTrue();
    assertThat(isSlowAfter(80, 80)).isTrue();
    assertThat(isSlowAfter(83, 83)).isFalse();
  }

  private boolean isSlowAfter(long beganS, long endedS) {
    commits.add(beganS * SECOND, endedS * SECOND);
    return commits.isSlow();
  }
}
