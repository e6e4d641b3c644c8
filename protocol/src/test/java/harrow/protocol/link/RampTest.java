package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RampTest {
  private static final int OWED = 300_000;

  private final Ramp ramp = new Ramp();

  @Test
  void aNewParentMaySendWhatItOwesAtOnce() {
    ramp.refill(0, 0, false);
    assertThat(ramp.bytesIn(SECOND)).isLessThan(OWED);
    ramp.owes(0, OWED);
    ramp.owes(0, 10);
    ramp.refill(0, 0, false);
    assertThat(ramp.bytesIn(SECOND)).isGreaterThan(2 * OWED);
  }

  @Test
  void notOnAnUplinkThatHasOverflowed() {
    ramp.owes(0, OWED);
    ramp.refill(0, 0, true);
    assertThat(ramp.bytesIn(SECOND)).isLessThan(OWED);
  }

  @Test
  void norOnceNobodyOwesIt() {
    ramp.owes(0, OWED);
    ramp.refill(2 * SECOND, 0, false);
    assertThat(ramp.bytesIn(SECOND)).isLessThan(OWED);
  }
}
