package harrow.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The first seeds of the hunt. Never drop or swap one because it fails. */
class HuntTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 16);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseIsKept(long seed) {
    assertThat(Run.of(Plan.of(seed)).findings().stream().limit(20))
        .as("dev/store-hunt/hunt show %d", seed)
        .isEmpty();
  }

  /** In each of these, two disks are still full or failing at the end. */
  @Test
  @OpenBug(id = "B669", failsWith = "NO_GAP|NO_CAUGHT_UP")
  void twoFailingDisksHoldUpNoOtherMember() {
    assertThat(
            LongStream.of(31, 209)
                .mapToObj(seed -> Run.of(Plan.of(seed)).rules())
                .flatMap(List::stream))
        .isEmpty();
  }

  @Test
  void aSeedGivesTheSameHistoryTwice() {
    assertThat(historyOf(2)).hasSizeGreaterThan(100).isEqualTo(historyOf(2));
  }

  /** The reason for a failure may name the run's temporary directory. */
  private static List<String> historyOf(long seed) {
    return Run.of(Plan.of(seed)).history().entries().stream()
        .map(entry -> entry.toString().replaceAll("store-hunt[0-9]+", ""))
        .toList();
  }
}
