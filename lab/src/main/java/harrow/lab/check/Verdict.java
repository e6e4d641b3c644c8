package harrow.lab.check;

import harrow.lab.plan.Plan;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.record.RekeyCost;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord.Fate;
import harrow.lab.record.Spread;
import harrow.lab.record.Stamp;
import harrow.lab.record.Violations;
import harrow.lab.report.Machines;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import harrow.lab.report.Timeline;
import harrow.lab.scenario.Handling;
import harrow.lab.schedule.Occurrence;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The findings of a whole run, with what its stage measured, as a report and a timeline. */
public record Verdict(Report report, Timeline timeline) {
  public static Verdict of(Recording run, Findings findings, Measurements measured) {
    return of(run, findings, measured, null);
  }

  public static Verdict of(
      Recording run, Findings findings, Measurements measured, @Nullable Machines machines) {
    return new Verdict(
        report(run, findings, measured, machines), timeline(run, findings, measured));
  }

  private static Report report(
      Recording run, Findings found, Measurements measured, @Nullable Machines machines) {
    Plan plan = run.plan();
    Spread splits = new Spread();
    Spread heals = new Spread();
    found.steps.values().forEach(step -> splits.addAll(step.splits));
    found.steps.values().forEach(step -> heals.addAll(step.heals));
    return new Report(
        plan.scenario().name(),
        measured.on(),
        plan.scenario().seed(),
        plan.load(),
        plan.nodes().size(),
        plan.groups().size(),
        notApplied(plan, measured),
        counts(found.violations),
        new Report.Messages(
            found.fates.values().stream().mapToLong(count -> count).sum(),
            found.fates.getOrDefault(Fate.STABLE, 0L),
            found.fates.getOrDefault(Fate.PARTIAL, 0L),
            found.resent,
            found.fates.getOrDefault(Fate.MISSED, 0L),
            found.fates.getOrDefault(Fate.SHED, 0L)),
        found.deliveries,
        percentiles(found.waits),
        percentiles(found.hitWaits),
        percentiles(found.calmWaits),
        percentiles(found.calmDeliveries),
        percentiles(found.urgentWaits),
        judged(splits, found.steps.values().stream().mapToLong(step -> step.unjudgedSplits).sum()),
        judged(heals, found.steps.values().stream().mapToLong(step -> step.unjudgedHeals).sum()),
        found.needlessViews,
        found.evictions,
        rekey(found.rekey),
        measured.node(seconds(run)),
        measured.uplink(seconds(run)),
        freezes(run),
        notes(found, measured),
        detail(run, found, measured),
        machines,
        Handling.anyKept(plan.scenario()) ? found.kept.report() : null);
  }

  private static Report.Detail detail(Recording run, Findings found, Measurements measured) {
    List<Report.Aftermath> events = new ArrayList<>();
    for (Step step : run.chronicle().steps()) {
      Findings.Aftermath after = found.aftermath(step.index());
      events.add(
          new Report.Aftermath(
              seconds(run, step.atUs()),
              step.describe(),
              judged(after.splits, after.unjudgedSplits),
              judged(after.heals, after.unjudgedHeals),
              percentiles(after.waits),
              after.slow));
    }
    return new Report.Detail(
        run.zeroUs() / 1e6,
        found.violations.examples().stream()
            .map(each ->
                String.format(
                    Locale.ROOT,
                    "%s at %.3f s: %s",
                    each.promise().key(),
                    seconds(run, each.atUs()),
                    each.text()))
            .toList(),
        found.auditedViews,
        events,
        StageTally.anatomy(found.stagesByGroup),
        found.tail.report(found.waits.count()),
        Report.MeanMax.of(
            measured.nodes().stream().mapToDouble(node -> node.packetsSent() / seconds(run))),
        Report.MeanMax.of(
            measured.nodes().stream().mapToDouble(node -> node.bytesSent() / 125.0 / seconds(run))),
        Report.MeanMax.of(found.peers.stream().mapToDouble(count -> count)),
        found.counters);
  }

  private static Timeline timeline(Recording run, Findings found, Measurements measured) {
    double endS = seconds(run, run.endUs());
    List<Timeline.Fault> faults = new ArrayList<>();
    for (Step step : run.chronicle().steps()) {
      if (!step.undoing()) {
        Occurrence occurrence = step.occurrence();
        boolean instant = occurrence.event().action().isInstant();
        double startS = seconds(run, step.atUs());
        faults.add(
            new Timeline.Fault(
                occurrence.event().verb(),
                step.what(),
                startS,
                instant ? startS : Math.min(endS, occurrence.endUs() / 1e6)));
      }
    }
    List<Timeline.Second> seconds = new ArrayList<>();
    for (int second = 0; second < endS; second++) {
      Spread waits = found.seconds.getOrDefault(second, new Spread());
      int at = second;
      Optional<Measurements.Uplink> fullest =
          measured.uplinks().stream()
              .max(Comparator.comparingDouble(uplink -> uplink.kbitAt(at) / uplink.kbitS()));
      seconds.add(
          new Timeline.Second(
              waits.count(),
              waits.infinite(),
              waits.percentileMs(50),
              waits.percentileMs(99),
              waits.percentileMs(100),
              fullest.map(uplink -> uplink.kbitAt(at)).orElse(null),
              fullest.map(uplink -> 100 * uplink.kbitAt(at) / uplink.kbitS()).orElse(null)));
    }
    return new Timeline(
        endS,
        List.copyOf(found.lanes),
        run.plan().groups().size() - found.lanes.size(),
        faults,
        seconds);
  }

  private static List<String> notApplied(Plan plan, Measurements measured) {
    List<String> notApplied = new ArrayList<>(measured.notApplied());
    if (plan.scenario().traffic().stream().anyMatch(flow -> flow.bytes().min() < Stamp.MIN_BYTES)) {
      notApplied.add(
          "payloads under "
              + Stamp.MIN_BYTES
              + " bytes: they were padded, so that each can be checked");
    }
    return notApplied;
  }

  private static List<Report.Freeze> freezes(Recording run) {
    return run.chronicle().freezes().stream()
        .map(each ->
            new Report.Freeze(
                run.plan().nodes().get(each.firstNode()).name(),
                each.nodes(),
                seconds(run, each.fromUs()),
                (each.untilUs() - each.fromUs()) / 1e6))
        .toList();
  }

  private static List<String> notes(Findings found, Measurements measured) {
    List<String> notes = new ArrayList<>(measured.notes());
    if (!found.beyondLimits.isEmpty()) {
      notes.add(
          "The links start out beyond the deadlines' limits, which doubles them or excuses members, in "
              + Rosters.some(found.beyondLimits));
    }
    if (found.unaudited > 0) {
      notes.add(
          found.unaudited + " view events had no audit, so how their keys were made is unchecked");
    }
    return notes;
  }

  private static Map<String, Long> counts(Violations violations) {
    Map<String, Long> counts = new LinkedHashMap<>(Map.of("total", violations.total()));
    for (Promise promise : Promise.values()) {
      counts.put(promise.key(), violations.counts().getOrDefault(promise, 0L));
    }
    return counts;
  }

  private static Report.Rekey rekey(RekeyCost cost) {
    double views = Math.max(1, cost.views());
    return new Report.Rekey(
        cost.dh() / views,
        cost.dhMax(),
        cost.checksMax(),
        cost.packets() / views,
        cost.packetsMax());
  }

  public static Report.Percentiles percentiles(Spread spread) {
    return new Report.Percentiles(
        spread.percentileMs(50),
        spread.percentileMs(99),
        spread.percentileMs(99.9),
        spread.percentileMs(100));
  }

  private static Report.Judged judged(Spread spread, long unjudged) {
    return new Report.Judged(
        spread.count(),
        unjudged,
        spread.percentileMs(50),
        spread.percentileMs(99),
        spread.percentileMs(100));
  }

  /** Never 0, since rates are divided by it. */
  private static double seconds(Recording run) {
    return Math.max(1, seconds(run, run.endUs()));
  }

  private static double seconds(Recording run, long timeUs) {
    return (timeUs - run.zeroUs()) / 1e6;
  }
}
