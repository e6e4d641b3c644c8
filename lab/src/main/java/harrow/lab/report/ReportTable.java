package harrow.lab.report;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report as a short table for the terminal. */
public final class ReportTable {
  private static final int MAX_EVENTS = 30;
  private static final int MAX_SECONDS = 20;
  private static final int MAX_VIOLATIONS = 12;
  private static final int MAX_SHARES = 8;

  private final StringBuilder text = new StringBuilder();

  private ReportTable() {}

  /**
   * With detail, it adds a line for each event, the stages of the waits, the slowest seconds and
   * the nodes' counters.
   */
  public static String of(Report report, Timeline timeline, boolean detail) {
    ReportTable table = new ReportTable();
    table.figures(report);
    if (report.machines() != null) {
      table.machines(report.machines());
    }
    if (detail) {
      table.events(report.detail().events());
      table.anatomy(report.detail().waits());
      table.tail(report.detail().tail());
      table.slowest(timeline.seconds());
      table.line("%ncounters: %s", report.detail().counters());
    }
    table.verdict(report);
    return table.text.toString();
  }

  private void figures(Report report) {
    Report.Messages messages = report.messages();
    Report.Detail detail = report.detail();
    line(
        "%s on %s, seed %d, load %s: %d nodes, %d groups, formed in %.1f s%n",
        report.scenario(),
        report.on(),
        report.seed(),
        report.load(),
        report.nodes(),
        report.groups(),
        detail.formedS());
    line("%-16s %8s %8s %8s", "ms", "p50", "p99", "max");
    line("%-16s %s   p99.9 %s", "wait", cells(report.waitMs()), cell(report.waitMs().p999()));
    line("%-16s %s", "hit wait", cells(report.hitWaitMs()));
    line("%-16s %s", "calm wait", cells(report.calmWaitMs()));
    line("%-16s %s", "calm delivery", cells(report.calmDeliveryMs()));
    if (report.urgentWaitMs().p50() != null) {
      line("%-16s %s", "urgent wait", cells(report.urgentWaitMs()));
    }
    if (report.kept() instanceof Report.Kept kept) {
      line("%-16s %s", "catch-up", cells(kept.catchUpMs()));
    }
    line("%-16s %s   %s", "split", cells(report.splitMs()), share(report.splitMs()));
    line("%-16s %s   %s%n", "heal", cells(report.healMs()), share(report.healMs()));
    line(
        "messages  %d offered, %d stable, %d partial, %d resent, %d missed, %d shed; %d deliveries checked",
        messages.offered(),
        messages.stable(),
        messages.partial(),
        messages.resent(),
        messages.missed(),
        messages.shed(),
        report.deliveries());
    if (report.kept() instanceof Report.Kept kept) {
      line(
          "kept      %d deliveries owed, %d late, %d lost, %d repeated",
          kept.owed(), kept.late(), kept.lost(), kept.repeated());
    }
    Report.Rekey rekey = report.rekey();
    line(
        "rekey     DH %.1f (max %.0f), signature checks max %.0f, packets %.1f (max %.0f); %d needless views, %d evictions",
        rekey.dhMean(),
        rekey.dhMax(),
        rekey.signatureChecksMax(),
        rekey.packetsMean(),
        rekey.packetsMax(),
        report.needlessViews(),
        report.evictions());
    line(
        "a node    %.0f packets/s (max %.0f), %.0f kbit/s (max %.0f), %.0f peers (max %.0f)",
        detail.packetsPerS().mean(),
        detail.packetsPerS().max(),
        detail.kbitS().mean(),
        detail.kbitS().max(),
        detail.peers().mean(),
        detail.peers().max());
    if (report.node().cpuCoresMean() != null) {
      line(
          "          %.3f cores (max %.3f)%s",
          report.node().cpuCoresMean(),
          report.node().cpuCoresMax(),
          report.node().rssMbMax() instanceof Double mb
              ? ", at most " + Math.round(mb) + " MB"
              : "");
    }
    if (report.uplink().kbitSMean() != null) {
      line(
          "uplink    %.0f kbit/s (peak %.0f), %.2f%% dropped",
          report.uplink().kbitSMean(),
          report.uplink().kbitSPeak(),
          report.uplink().droppedPercent());
    }
  }

  private void machines(Machines machines) {
    line(
        "machines  %d (%d lost), %.0f%% busy (max %.0f%%), lab %.3f cores, clocks within %.0f ms, formed in %.1f s",
        machines.count(),
        machines.lost().size(),
        machines.busyPercent().mean(),
        machines.busyPercent().max(),
        machines.labCores().mean(),
        machines.clockDifferenceMs(),
        machines.formedS());
    paths("rtt in a site", machines.withinSites());
    paths("rtt between", machines.betweenSites());
  }

  private void paths(String kind, Machines.Paths paths) {
    if (paths.lossPercent() != null) {
      line("%-16s %s   %.2f%% lost each way", kind, cells(paths.rttMs()), paths.lossPercent());
    }
  }

  private void events(List<Report.Aftermath> events) {
    line(
        "%n%7s  %-40s %-21s %8s %8s %8s %8s",
        "s", "event", "judged: n, p50, max", "wait p50", "p99", "max", "> 500");
    for (Report.Aftermath event : events.subList(0, Math.min(MAX_EVENTS, events.size()))) {
      String judged = (judged("split", event.splitMs()) + judged("heal", event.healMs())).strip();
      line(
          "%7.2f  %-40.40s %-21s %s %8d",
          event.atS(), event.what(), judged, cells(event.waitMs()), event.slow());
    }
    if (events.size() > MAX_EVENTS) {
      line("         and %d more in report.json", events.size() - MAX_EVENTS);
    }
  }

  private void anatomy(Anatomy waits) {
    line("%n%-22s %s", "mean ms", row(Stream.of(Anatomy.Stage.values()).map(Object::toString)));
    line("%-22s %s", "typical waits", cells(waits.typicalMs()));
    line("%-22s %s", "slowest hundredth", cells(waits.slowestMs()));
    for (Anatomy.Group group : waits.slowestGroups()) {
      line(
          "%3.0f%% in %-14s %s   longest %.0f, at %.0f s",
          group.share(),
          group.name(),
          cells(group.meanMs()),
          group.longestMs(),
          group.longestAtS());
    }
  }

  private static String cells(Map<Anatomy.Stage, Double> stagesMs) {
    return row(stagesMs.values().stream().map(ReportTable::cell));
  }

  private static String row(Stream<String> cells) {
    return cells.map("%9s"::formatted).collect(Collectors.joining());
  }

  private void slowest(List<Timeline.Second> seconds) {
    List<String> slowest =
        IntStream.range(0, seconds.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    at -> -Objects.requireNonNullElse(seconds.get(at).waitP99Ms(), 0.0)))
            .limit(MAX_SECONDS)
            .sorted()
            .map(at ->
                at
                    + ": "
                    + cell(seconds.get(at).waitP50Ms())
                    + "/"
                    + cell(seconds.get(at).waitP99Ms()))
            .toList();
    line("%nslowest seconds, wait p50/p99: %s", String.join(", ", slowest));
  }

  private void verdict(Report report) {
    report.notApplied().forEach(what -> line("not applied: %s", what));
    if (!report.freezes().isEmpty()) {
      line(
          "freezes: %d, the longest of %.1f s; they count as pauses, and report.json lists them",
          report.freezes().size(),
          report.freezes().stream().mapToDouble(Report.Freeze::forS).max().orElseThrow());
    }
    report.notes().forEach(note -> line("note: %s", note));
    if (report.passed()) {
      line("%nNo promise was broken.");
      return;
    }
    Map<String, Long> broken = new LinkedHashMap<>(report.violations());
    broken.put("missed messages", report.messages().missed());
    broken.put(
        "kept traffic that owed nothing",
        report.kept() instanceof Report.Kept kept && kept.owed() == 0 ? 1L : 0L);
    broken.put("needless views", report.needlessViews());
    broken.values().removeIf(count -> count == 0);
    line("%nPROMISES WERE BROKEN: %s", broken);
    report.detail().violations().stream()
        .limit(MAX_VIOLATIONS)
        .forEach(violation -> line("  %s", violation));
  }

  private void tail(Tail tail) {
    if (tail.longWaitsPercent() > 0) {
      line("%n%.3f%% of the waits were over %d ms:", tail.longWaitsPercent(), Tail.LONG_MS);
      for (List<Tail.Share> shares : List.of(tail.byEvent(), tail.byGroup())) {
        shares.stream()
            .limit(MAX_SHARES)
            .forEach(each ->
                line(
                    "%7.3f%%  due from %.1f to %.1f s  %s",
                    each.percent(), each.fromS(), each.untilS(), each.of()));
      }
    }
  }

  private static String judged(String kind, Report.Judged times) {
    return times.judged() == 0
        ? ""
        : "%s %d %s %s ".formatted(kind, times.judged(), cell(times.p50()), cell(times.max()));
  }

  private static String cells(Report.Judged times) {
    return cells(times.p50(), times.p99(), times.max());
  }

  private static String cells(Report.Percentiles times) {
    return cells(times.p50(), times.p99(), times.max());
  }

  private static String cells(@Nullable Double p50, @Nullable Double p99, @Nullable Double max) {
    return "%8s %8s %8s".formatted(cell(p50), cell(p99), cell(max));
  }

  private static String share(Report.Judged times) {
    return times.judged() + " of " + (times.judged() + times.unjudged()) + " judged";
  }

  private static String cell(@Nullable Double ms) {
    return ms == null ? "-" : Long.toString(Math.round(ms));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void line(String format, @Nullable Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
