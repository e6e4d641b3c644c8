package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.sim.Rig;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HuntTest {
  private static final int SEEDS = 500;

  @Test
  void noSeedBreaksAPromiseOrMissesAMessage() {
    Hunt hunt = new Hunt(Rig.ENGINE);
    List<String> failures =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .mapToObj(
                seed -> hunt.trySeed(seed).map(failure -> "seed " + seed + ": " + failure.what()))
            .flatMap(Optional::stream)
            .toList();

    assertThat(failures).as("shrink one with: harrow lab hunt --from SEED --seeds 1").isEmpty();
  }
}
