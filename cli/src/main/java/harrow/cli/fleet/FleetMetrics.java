package harrow.cli.fleet;

import harrow.node.fleet.Report;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A survey for Prometheus. What a device has reported is there only while it is current. */
final class FleetMetrics {
  private enum Gauge {
    UP("1 if the last look at the fleet succeeded. Otherwise there are no other series."),
    LOOK_AGE_SECONDS("The time since the look that the other series show."),
    FAILURES("Faults of this node's own, for which some series may be stale."),
    SITE_DEVICES("Devices of the site that are not revoked."),
    SITE_IN_TOUCH("Those of them that were in touch with this node."),
    DEVICE_IN_TOUCH("1 if the device was in touch with this node."),
    DEVICE_CURRENT("1 if it was, and its running node had lately reported."),
    DEVICE_HEARD_AGE_SECONDS("The time since it was last heard. Absent if it never was."),
    DEVICE_REPORT_AGE_SECONDS("The age of its last report."),
    DEVICE_OPEN_INSTRUCTIONS(
        "Instructions that it has refused, has yet to answer, or has left at its former site."),
    DEVICE_BUILD("1, labelled with its build."),
    DEVICE_MISSING("Devices that it misses in its groups."),
    DEVICE_TROUBLES("Faults of its own machine."),
    GROUP_HELD_BACK("Devices that say that the group is held back by that.");

    final String help;

    Gauge(String help) {
      this.help = help;
    }
  }

  private final Map<Gauge, Map<Labels, Long>> series = new EnumMap<>(Gauge.class);
  private final long nowMs;

  private FleetMetrics(long nowMs) {
    this.nowMs = nowMs;
  }

  static List<MetricSnapshot> of(Optional<Survey> survey, long nowMs) {
    FleetMetrics all = new FleetMetrics(nowMs);
    all.add(Gauge.UP, Labels.EMPTY, survey.isPresent() ? 1 : 0);
    survey.ifPresent(all::add);
    return all.series.entrySet().stream().map(it -> snapshot(it.getKey(), it.getValue())).toList();
  }

  private void add(Survey survey) {
    addAge(Gauge.LOOK_AGE_SECONDS, Labels.EMPTY, survey.takenMs());
    add(Gauge.FAILURES, Labels.EMPTY, survey.failures().size());
    for (Site site : survey.sites()) {
      add(Gauge.SITE_DEVICES, Labels.of("site", site.name()), site.size());
      add(Gauge.SITE_IN_TOUCH, Labels.of("site", site.name()), site.inTouch());
      site.devices().stream().filter(Sighting::counts).forEach(this::add);
    }
  }

  private void add(Sighting seen) {
    Labels device = Labels.of("device", seen.name(), "site", seen.device().site());
    add(Gauge.DEVICE_IN_TOUCH, device, seen.isInTouch() ? 1 : 0);
    add(Gauge.DEVICE_CURRENT, device, seen.current().isPresent() ? 1 : 0);
    seen.heardMs().ifPresent(it -> addAge(Gauge.DEVICE_HEARD_AGE_SECONDS, device, it));
    seen.last().ifPresent(it -> addAge(Gauge.DEVICE_REPORT_AGE_SECONDS, device, it.madeMs()));
    long open = seen.errands().stream().filter(Errand::isOpen).count();
    add(Gauge.DEVICE_OPEN_INSTRUCTIONS, device, open);
    seen.current().ifPresent(report -> add(device, report));
  }

  private void add(Labels device, Report report) {
    add(Gauge.DEVICE_BUILD, device.add("build", report.build()), 1);
    add(Gauge.DEVICE_MISSING, device, report.missing());
    add(Gauge.DEVICE_TROUBLES, device, report.troubles().size());
    report.groups().stream()
        .filter(group -> !group.heldBack().isEmpty())
        .forEach(it ->
            add(Gauge.GROUP_HELD_BACK, Labels.of("group", it.name(), "by", it.heldBack()), 1));
  }

  private void addAge(Gauge gauge, Labels labels, long thenMs) {
    add(gauge, labels, (nowMs - thenMs) / 1000);
  }

  private void add(Gauge gauge, Labels labels, long value) {
    series.computeIfAbsent(gauge, _ -> new HashMap<>()).merge(labels, value, Long::sum);
  }

  private static MetricSnapshot snapshot(Gauge gauge, Map<Labels, Long> points) {
    GaugeSnapshot.Builder builder =
        GaugeSnapshot.builder()
            .name("harrow_fleet_" + gauge.name().toLowerCase(Locale.ROOT))
            .help(gauge.help);
    points.forEach((labels, value) ->
        builder.dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build()));
    return builder.build();
  }
}
