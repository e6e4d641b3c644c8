package harrow.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The first seeds of the hunt, and some that have found bugs. Never drop or swap one because it
 * fails.
 */
class HuntTest {
  static LongStream seeds() {
    return LongStream.concat(
        LongStream.rangeClosed(1, 16),
        LongStream.of(
            31, 209, 366, 442, 738, 747, 1139, 1866, 3137, 3763, 10545, 52022, 52090, 22000946,
            22002202, 22002501, 22002656, 31000293, 31001340, 31001732));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseIsKept(long seed) {
    assertThat(Run.of(Plan.of(seed)).findings().stream().limit(20))
        .as("dev/store-hunt/hunt show %d", seed)
        .isEmpty();
  }

  @Test
  void anAuthorsOrderOutlastsTwoFreezes() {
    everyPromiseIsKept(1332);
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
