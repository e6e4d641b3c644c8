package harrow.lab.real;

import harrow.lab.delay.DelayLine;
import harrow.lab.linux.Proc;
import harrow.lab.linux.RunClock;
import harrow.lab.report.Measurements;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Measures the nodes and the machine from outside, from when it is made. CPU means stop with the
 * traffic, since the quiet seconds after it would flatter them.
 */
final class Meter {
  private record Reading(
      long atUs,
      Map<Integer, Proc.Usage> usage,
      Map<Integer, Firewall.Sent> sent,
      Proc.Cores cores,
      long labCpuUs,
      long socketDrops) {
    long otherCpuUs() {
      return cores.busyUs() - labCpuUs - usage.values().stream().mapToLong(Proc.Usage::cpuUs).sum();
    }
  }

  private final Fleet fleet;
  private final Firewall firewall;
  private final Optional<DelayLine> line;
  private final Histogram latenessUs = new Histogram(2);
  private final Reading first;
  private @Nullable Reading last;
  private Proc.Cores secondAgo;
  private double lastSecondPercent;
  private double busiestSecondPercent;
  private int saturatedSeconds;
  private long slowestCutUs;

  Meter(Fleet fleet, Firewall firewall, Optional<DelayLine> line) {
    this.fleet = fleet;
    this.firewall = firewall;
    this.line = line;
    line.ifPresent(DelayLine::beginMeasuring);
    fleet.takeReadRoundsUs();
    first = read();
    secondAgo = first.cores();
  }

  void directed(long lateUs) {
    latenessUs.recordValue(Math.max(0, lateUs));
  }

  void cutInForce(long lateUs) {
    slowestCutUs = Math.max(slowestCutUs, lateUs);
  }

  void secondPassed() {
    Proc.Cores now = Proc.cores();
    lastSecondPercent = now.busyPercentSince(secondAgo);
    busiestSecondPercent = Math.max(busiestSecondPercent, lastSecondPercent);
    saturatedSeconds += lastSecondPercent > Strain.SATURATED_PERCENT ? 1 : 0;
    secondAgo = now;
  }

  double lastSecondPercent() {
    return lastSecondPercent;
  }

  void trafficStopped() {
    last();
  }

  Map<Integer, Measurements.Node> nodes() {
    Map<Integer, Measurements.Node> nodes = new TreeMap<>();
    Map<Integer, Firewall.Sent> sent = firewall.sent();
    fleet
        .usage()
        .forEach((node, usage) ->
            nodes.put(
                node,
                new Measurements.Node(
                    of(sent, node).packets() - of(first.sent(), node).packets(),
                    of(sent, node).bytes() - of(first.sent(), node).bytes(),
                    cores(of(last().usage(), node).cpuUs() - of(first.usage(), node).cpuUs()),
                    usage.peakResidentKb() / 1024.0)));
    return nodes;
  }

  Strain strain() {
    return new Strain(
        last().cores().busyPercentSince(first.cores()),
        busiestSecondPercent,
        saturatedSeconds,
        cores(last().labCpuUs() - first.labCpuUs()),
        Math.max(0, cores(last().otherCpuUs() - first.otherCpuUs())),
        Strain.Lag.of(latenessUs),
        Strain.Lag.of(fleet.takeReadRoundsUs()),
        Strain.Lag.of(line.map(DelayLine::latenessUs).orElseGet(() -> new Histogram(2))),
        slowestCutUs / 1000.0,
        line.map(DelayLine::overruns).orElse(0L),
        last().socketDrops() - first.socketDrops());
  }

  private double cores(long cpuUs) {
    return (double) cpuUs / Math.max(1, last().atUs() - first.atUs());
  }

  private Reading last() {
    if (last == null) {
      last = read();
    }
    return last;
  }

  private Reading read() {
    return new Reading(
        RunClock.nowUs(),
        fleet.usage(),
        firewall.sent(),
        Proc.cores(),
        Proc.usage(ProcessHandle.current().pid()).orElseThrow().cpuUs(),
        Proc.udpBufferDrops());
  }

  private static <T> T of(Map<Integer, T> byNode, int node) {
    return Objects.requireNonNull(byNode.get(node));
  }
}
