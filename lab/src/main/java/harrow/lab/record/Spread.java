package harrow.lab.record;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/** A mergeable distribution of times, some of them perhaps infinite. Not thread-safe. */
public final class Spread {
  public static final long INFINITE = Long.MAX_VALUE;
  private static final int DIGITS = 3;
  private static final long UNIT_US = 100;

  /** How it travels. */
  public record Wire(byte[] histogram, long infinite, long maxUs) {}

  private final Supplier<Histogram> source;
  private @Nullable Histogram finite;
  private long infinite;
  private long maxUs;

  private Spread(Supplier<Histogram> source) {
    this.source = source;
  }

  /** Small, for when there are many. */
  public Spread() {
    this(() -> new PackedHistogram(DIGITS));
  }

  /** Larger, and quick enough for every delivery. */
  public static Spread quick() {
    return new Spread(() -> new Histogram(DIGITS));
  }

  /** It stays compressed until it is used, since thousands arrive at once to be added up. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Spread from(Wire wire) {
    Spread spread = new Spread(() -> decode(wire.histogram()));
    spread.infinite = wire.infinite();
    spread.maxUs = wire.maxUs();
    return spread;
  }

  @JsonValue
  Wire wire() {
    ByteBuffer buffer = ByteBuffer.allocate(finite().getNeededByteBufferCapacity());
    int length = finite().encodeIntoCompressedByteBuffer(buffer);
    return new Wire(Arrays.copyOf(buffer.array(), length), infinite, maxUs);
  }

  public void add(long timeUs) {
    if (timeUs == INFINITE) {
      infinite++;
    } else {
      // Machines' clocks differ a little, so a very short time can come out negative.
      finite().recordValue(Math.ceilDiv(Math.max(0, timeUs), UNIT_US));
      maxUs = Math.max(maxUs, timeUs);
    }
  }

  public void addAll(Spread other) {
    other
        .open()
        .recordedValues()
        .forEach(v ->
            finite().recordValueWithCount(v.getValueIteratedTo(), v.getCountAtValueIteratedTo()));
    infinite += other.infinite;
    maxUs = Math.max(maxUs, other.maxUs);
  }

  public long count() {
    return finite().getTotalCount() + infinite;
  }

  public long infinite() {
    return infinite;
  }

  /**
   * In milliseconds, by nearest rank to a tenth of a percent; null if it is infinite or there is no
   * sample.
   */
  public @Nullable Double percentileMs(double percent) {
    long rank = Math.ceilDiv(count() * Math.round(percent * 10), 1000);
    if (rank == 0 || rank > finite().getTotalCount()) {
      return null;
    }
    long units = finite().getValueAtPercentile(100 * (rank - 0.5) / finite().getTotalCount());
    return Math.min(units, Math.ceilDiv(maxUs, UNIT_US)) * UNIT_US / 1000.0;
  }

  private Histogram finite() {
    finite = open();
    return finite;
  }

  /** For reading once: it is not kept. */
  private Histogram open() {
    return finite == null ? source.get() : finite;
  }

  private static Histogram decode(byte[] compressed) {
    try {
      Histogram histogram =
          Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(compressed), 0);
      histogram.setAutoResize(true);
      return histogram;
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is damaged", e);
    }
  }
}
