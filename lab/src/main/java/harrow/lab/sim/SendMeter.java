package harrow.lab.sim;

import harrow.lab.network.Links;
import harrow.lab.report.Measurements;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one node has put on the network, as the kernel would count it. */
final class SendMeter {
  private static final long SLICE_US = 100_000;
  private static final int SLICES = 10;

  private final long[] sliceNumbers = new long[SLICES];
  private final long[] sliceBytes = new long[SLICES];
  private long packets;
  private long bytes;

  void count(long nowUs, int length) {
    long slice = nowUs / SLICE_US;
    int at = (int) (slice % SLICES);
    if (sliceNumbers[at] != slice) {
      sliceNumbers[at] = slice;
      sliceBytes[at] = 0;
    }
    sliceBytes[at] += length + Links.HEADER_BYTES;
    bytes += length + Links.HEADER_BYTES;
    packets++;
  }

  void begin() {
    packets = 0;
    bytes = 0;
  }

  long bytesInLastSecond(long nowUs) {
    return IntStream.range(0, SLICES)
        .filter(at -> sliceNumbers[at] > nowUs / SLICE_US - SLICES)
        .mapToLong(at -> sliceBytes[at])
        .sum();
  }

  Measurements.Node measured(@Nullable Double cores) {
    return new Measurements.Node(packets, bytes, cores, null);
  }
}
