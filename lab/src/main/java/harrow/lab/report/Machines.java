package harrow.lab.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the report of a run on many machines adds. Loads are from time 0 until the traffic stopped.
 *
 * @param network who supplied delay and loss: "lab" or "given"
 * @param lost the machines whose nodes counted as crashed
 * @param busyPercent of all of a machine's cores, the lab included
 * @param saturated how many machines were over 90% busy in some second
 * @param clockDifferenceMs between the clocks furthest ahead and furthest behind
 * @param formedS from the start time until the last group had formed
 */
public record Machines(
    int count,
    String network,
    List<Integer> lost,
    Report.MeanMax busyPercent,
    Report.MeanMax busiestSecondPercent,
    int saturated,
    Report.MeanMax labCores,
    Report.MeanMax labLagP99Ms,
    double cutMsMax,
    double clockDifferenceMs,
    double formedS,
    Paths withinSites,
    Paths betweenSites) {

  /**
   * What probes found on paths of one kind.
   *
   * @param lossPercent each way
   */
  public record Paths(long probes, Report.Percentiles rttMs, @Nullable Double lossPercent) {}
}
