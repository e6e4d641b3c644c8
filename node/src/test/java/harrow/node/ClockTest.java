package harrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockTest {
  private long awakeMs = 7_000;
  private long sleptMs = 90_000;
  private long wallSetMs = 1_800_000_000_000L;
  private final Clock clock =
      new Clock(
          () -> awakeMs * 1_000_000,
          () -> wallSetMs + awakeMs + sleptMs,
          () -> OptionalLong.of((awakeMs + sleptMs) / 10 * 10_000));

  @Test
  void theTimeForWhichTheMachineWasSuspendedCounts() {
    for (int sleeps = 1; sleeps <= 3; sleeps++) {
      awakeMs += 1000;
      var _ = clock.nowUs();
      sleptMs += 20_000;
      assertThat(clock.nowUs()).isEqualTo(sleeps * 21_000_000L);
    }
  }

  @Test
  void settingTheWallClockDoesNot() {
    for (int step = 1; step <= 20; step++) {
      awakeMs += 1003;
      wallSetMs += step % 2 == 0 ? 3_600_000 : -60_000;
      assertThat(clock.nowUs()).isEqualTo(step * 1_003_000L);
    }
  }
}
