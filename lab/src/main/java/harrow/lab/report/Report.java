package harrow.lab.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * What report.json holds, under the same names in snake case. A figure that is infinite, or of
 * which there was no sample, is null.
 *
 * @param evictions views that left out a member of the one before, which had been within reach for
 *     10 s
 * @param notes whatever else a reader must know, such as that the machine was the bottleneck
 */
public record Report(
    String scenario,
    String on,
    long seed,
    double load,
    int nodes,
    int groups,
    List<String> notApplied,
    Map<String, Long> violations,
    Messages messages,
    long deliveries,
    Percentiles waitMs,
    Percentiles hitWaitMs,
    Percentiles calmWaitMs,
    Percentiles calmDeliveryMs,
    Percentiles urgentWaitMs,
    Judged splitMs,
    Judged healMs,
    long needlessViews,
    long evictions,
    Rekey rekey,
    Node node,
    Uplink uplink,
    List<Freeze> freezes,
    List<String> notes,
    Detail detail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Machines machines,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Kept kept) {

  /**
   * Whether no promise was broken, no message was missed, no view was needless, and any kept
   * traffic was put to the test.
   */
  public boolean passed() {
    return violations.getOrDefault("total", 0L) == 0
        && messages.missed() == 0
        && needlessViews == 0
        && (kept == null || kept.owed > 0);
  }

  /**
   * The deliveries that kept messages were owed.
   *
   * @param late those that came after their views
   * @param catchUpMs of the late ones, from when their devices had last come within reach of a
   *     holder
   */
  public record Kept(
      long owed,
      long late,
      long lost,
      long repeated,
      Percentiles catchUpMs,
      Map<String, Percentiles> catchUpMsBySite) {}

  public record Messages(
      long offered, long stable, long partial, long resent, long missed, long shed) {}

  public record Percentiles(
      @Nullable Double p50, @Nullable Double p99, @Nullable Double p999, @Nullable Double max) {}

  /**
   * The times of splits or of heals.
   *
   * @param unjudged changed sides whose group was touched again before the deadline
   */
  public record Judged(
      long judged,
      long unjudged,
      @Nullable Double p50,
      @Nullable Double p99,
      @Nullable Double max) {}

  public record Rekey(
      double dhMean,
      double dhMax,
      double signatureChecksMax,
      double packetsMean,
      double packetsMax) {}

  public record Node(
      @Nullable Double cpuCoresMean,
      @Nullable Double cpuCoresMax,
      @Nullable Double rssMbMax,
      double packetsPerSMean) {}

  public record Uplink(
      @Nullable Double kbitSMean, @Nullable Double kbitSPeak, @Nullable Double droppedPercent) {}

  /** A whole machine stood still, which paused this many nodes, from the named one on. */
  public record Freeze(String firstNode, int nodes, double atS, double forS) {}

  public record MeanMax(double mean, double max) {
    public static MeanMax of(DoubleStream values) {
      DoubleSummaryStatistics all = values.summaryStatistics();
      return new MeanMax(all.getAverage(), Math.max(0, all.getMax()));
    }
  }

  /**
   * More than the format asks for, for whoever tunes or debugs.
   *
   * @param formedS from the start of the nodes until time 0
   * @param violations the first few of each promise, in words
   * @param auditedViews views whose members' key audits were checked
   * @param counters the nodes' own counters after time 0, summed
   */
  public record Detail(
      double formedS,
      List<String> violations,
      long auditedViews,
      List<Aftermath> events,
      Anatomy waits,
      Tail tail,
      MeanMax packetsPerS,
      MeanMax kbitS,
      MeanMax peers,
      Map<String, Long> counters) {}

  /**
   * What came of one event or undoing.
   *
   * @param waitMs of the messages due around it in the groups that it touched
   * @param slow how many of those waited more than 500 ms
   */
  public record Aftermath(
      double atS, String what, Judged splitMs, Judged healMs, Percentiles waitMs, long slow) {}
}
