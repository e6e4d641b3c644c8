package harrow.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.state.EarlierRuns;
import harrow.node.state.StateDirectory;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a core so crowded that each step of the drill takes 10 ms. */
class WarmUpTest {
  @TempDir Path state;
  @TempDir Path credentials;
  private long nowNs;

  private EarlierRuns earlierRuns() {
    return new EarlierRuns(state, List.of(credentials));
  }

  private boolean warmUp() {
    return WarmUp.run(earlierRuns().exist(), _ -> {}, () -> nowNs += 10_000_000);
  }

  /** B873. */
  @Test
  void aRestartLeavesOverHalfOfItsTenSecondsForTheHeal() throws IOException {
    try (StateDirectory earlier = StateDirectory.open(state, _ -> {})) {
      earlier.save(new Memory(List.of(Address.v4(1, 1)), List.of()));
    }

    assertThat(warmUp()).isFalse();
    assertThat(Duration.ofNanos(nowNs)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void soDoesOneWithAnEmptiedDisk() throws InterruptedException {
    earlierRuns().addThisOne().join();

    assertThat(warmUp()).isFalse();
    assertThat(Duration.ofNanos(nowNs)).isLessThan(Duration.ofSeconds(5));
  }

  /** B1080. */
  @Test
  void aFirstStartPlaysTheWholeDrill() {
    assertThat(warmUp()).isTrue();
    assertThat(Duration.ofNanos(nowNs)).isGreaterThan(Duration.ofSeconds(5));
  }
}
