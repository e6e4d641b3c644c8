package harrow.lab.real;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * How hard a machine, and the lab on it, worked from time 0 until the traffic stopped.
 *
 * @param saturatedSeconds those in which the cores were over {@link #SATURATED_PERCENT} busy
 * @param otherCores used by neither the lab nor the nodes
 * @param directing how late sends and events were
 * @param reading how long an event could lie unread
 * @param delaying how much later than due the delay line let packets go
 * @param cutMsMax the longest from a cut or heal being due until it was in force
 * @param overruns packets that the delay line lost by falling behind
 * @param socketDrops datagrams that the nodes lost by falling behind
 */
public record Strain(
    double busyPercent,
    double busiestSecondPercent,
    int saturatedSeconds,
    double labCores,
    double otherCores,
    Lag directing,
    Lag reading,
    Lag delaying,
    double cutMsMax,
    long overruns,
    long socketDrops) {
  static final double SATURATED_PERCENT = 90;

  /** Beyond this the lab's own lag would show in waits of a few hundred milliseconds. */
  private static final double TOLERATED_LAG_MS = 25;

  /** The lab's own lateness. */
  public record Lag(double p99Ms, double maxMs) {
    static Lag of(Histogram timesUs) {
      return new Lag(timesUs.getValueAtPercentile(99) / 1000.0, timesUs.getMaxValue() / 1000.0);
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.1f/%.0f", p99Ms, maxMs);
    }
  }

  public boolean labFellBehind() {
    return overruns > 0 || lagP99Ms() > TOLERATED_LAG_MS;
  }

  public double lagP99Ms() {
    return Math.max(directing.p99Ms(), Math.max(reading.p99Ms(), delaying.p99Ms()));
  }

  /** For the report of a run on one machine. */
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (saturatedSeconds > 0) {
      notes.add(
          "the machine was the bottleneck: over %.0f%% busy in %d of the seconds"
              .formatted(SATURATED_PERCENT, saturatedSeconds));
    }
    if (labFellBehind()) {
      notes.add(
          "the lab was the bottleneck: it ran late, and its delay line lost %d packets"
              .formatted(overruns));
    }
    if (socketDrops > 0) {
      notes.add("the nodes' socket buffers overflowed, losing " + socketDrops + " datagrams");
    }
    notes.add(
        String.format(
            Locale.ROOT,
            "machine %.0f%% busy (%.0f%% at most), lab %.2f cores, others %.2f; the lab's lag, p99/max ms:"
                + " sending %s, reading %s, delay line %s; cuts in force within %.0f ms",
            busyPercent,
            busiestSecondPercent,
            labCores,
            otherCores,
            directing,
            reading,
            delaying,
            cutMsMax));
    return notes;
  }
}
