package harrow.lab.hosts;

import harrow.lab.check.Verdict;
import harrow.lab.real.Strain;
import harrow.lab.record.Spread;
import harrow.lab.report.Machines;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The machines' summaries, added up for the report. */
record Survey(Hosts hosts, Supply supply, Map<Integer, Summary> summaries, Set<Integer> lost) {
  Measurements measurements() {
    return new Measurements(
        "hosts",
        Stream.concat(
                supply.notApplied(hosts).stream(),
                summaries.values().stream().flatMap(each -> each.notApplied().stream()))
            .distinct()
            .toList(),
        notes(),
        summaries.values().stream().flatMap(each -> each.nodes().stream()).toList(),
        List.of());
  }

  Machines machines() {
    LongSummaryStatistics clocks =
        summaries.values().stream().mapToLong(Summary::clockAheadUs).summaryStatistics();
    return new Machines(
        hosts.count(),
        supply.word(),
        List.copyOf(lost),
        over(Strain::busyPercent),
        over(Strain::busiestSecondPercent),
        count(strain -> strain.saturatedSeconds() > 0),
        over(Strain::labCores),
        over(Strain::lagP99Ms),
        over(Strain::cutMsMax).max(),
        (clocks.getMax() - clocks.getMin()) / 1000.0,
        summaries.values().stream().mapToLong(Summary::formedUs).max().orElse(0) / 1e6,
        paths(true),
        paths(false));
  }

  private List<String> notes() {
    List<String> notes = new ArrayList<>(List.of(supply.note()));
    int saturated = count(strain -> strain.saturatedSeconds() > 0);
    if (saturated > 0) {
      notes.add(saturated + " machines were a bottleneck: over 90% busy in some second");
    }
    if (count(Strain::labFellBehind) > 0) {
      notes.add("on " + count(Strain::labFellBehind) + " machines the lab itself ran late");
    }
    if (count(strain -> strain.socketDrops() > 0) > 0) {
      notes.add(
          "on " + count(strain -> strain.socketDrops() > 0) + " machines a UDP buffer overflowed");
    }
    if (!lost.isEmpty()) {
      notes.add(
          "lost machines count as crashed nodes, and what their clients sent and got is not in"
              + " the figures; machines lists them");
    }
    return notes;
  }

  private Machines.Paths paths(boolean withinSite) {
    Spread roundTrips = new Spread();
    long sent = 0;
    for (var machine : summaries.entrySet()) {
      for (Probes.Path path : machine.getValue().paths()) {
        boolean within = hosts.siteOf(machine.getKey()) == hosts.siteOf(path.to());
        if (within == withinSite && !lost.contains(path.to())) {
          roundTrips.addAll(path.roundTrips());
          sent += path.sent();
        }
      }
    }
    return new Machines.Paths(
        sent,
        Verdict.percentiles(roundTrips),
        sent == 0 ? null : 100 * (1 - Math.sqrt((double) roundTrips.count() / sent)));
  }

  private Report.MeanMax over(ToDoubleFunction<Strain> figure) {
    return Report.MeanMax.of(summaries.values().stream().map(Summary::strain).mapToDouble(figure));
  }

  private int count(Predicate<Strain> test) {
    return (int) summaries.values().stream().map(Summary::strain).filter(test).count();
  }
}
