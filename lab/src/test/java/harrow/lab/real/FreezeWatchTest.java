package harrow.lab.real;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.schedule.Freeze;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreezeWatchTest {
  private final FreezeWatch watch = new FreezeWatch(List.of(4, 5));

  @Test
  void onlyALatenessOfOverHalfASecondIsAFreeze() {
    watch.woke(1_000_000, 1_500_000, 0);
    watch.woke(2_000_000, 2_500_001, 0);
    assertThat(watch.freezes()).containsExactly(new Freeze(4, 2, 2_000_000, 2_500_001));
  }

  @Test
  void waitingForACoreIsNoFreeze() {
    watch.woke(1_000_000, 4_000_000, 2_900_000);
    assertThat(watch.freezes()).isEmpty();
  }
}
