package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapTrimmerTest {
  private long usedMiB;
  private int collections;

  @ParameterizedTest
  @CsvSource({"10, 41, 10", "60, 121, 6"})
  void garbageIsBoundedAndALargeHeapIsCollectedLessOften(long liveMiB, long peakMiB, int times) {
    usedMiB = liveMiB;
    HeapTrimmer trimmer =
        new HeapTrimmer(
            () -> usedMiB << 20,
            () -> {
              usedMiB = liveMiB;
              collections++;
            });
    long mostMiB = 0;
    for (int i = 0; i < 310; i++) {
      mostMiB = Math.max(mostMiB, ++usedMiB);
      trimmer.trim();
    }

    assertThat(mostMiB).isEqualTo(peakMiB);
    assertThat(collections).isEqualTo(times);
  }
}
