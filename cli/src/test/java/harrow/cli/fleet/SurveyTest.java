package harrow.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.node.fleet.Board;
import harrow.node.fleet.FleetList;
import harrow.node.fleet.Instruction;
import harrow.node.fleet.Report;
import harrow.store.Replica;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the commands make of what a node tells them. Their clock stands at 0. */
class SurveyTest {
  private static final Report.Group OPS = new Report.Group("ops", 0, "");
  private static final Report.Group HELD = new Report.Group("ops", 0, "the uplink of cho");

  private final List<FleetList.Device> devices = new ArrayList<>();
  private final Map<String, Outpost> outposts = new LinkedHashMap<>();

  /** B2852. */
  @Test
  void anotherDevicesDiskIsNoFailureOfThisNodesAndIsNotWaitedFor() {
    Outpost port = site("port", List.of("ben", "cho"));
    view(port, List.of("ben/1", "cho/1"));
    report(port, "cho", OPS, Duration.ofSeconds(5));

    port.onStore(0, new StoreEvent.Failed(port.group, Replica.AWAITS_OTHERS_DISK));

    assertThat(survey().failures()).isEmpty();
    assertThat(port.isSettled(0)).isFalse();
    assertThat(port.isSettled(5000)).isTrue();
    assertThat(List.of("ben", "cho")).filteredOn(port::isInTouchWith).containsExactly("cho");
  }

  @Test
  void aReportIsCurrentOnlyIfItsRunIsInTheViewAndItIsNotOverdue() {
    Outpost valley = site("valley", List.of("ana", "ben", "cho", "dee", "eve"));
    view(valley, List.of("ana/1", "ben/2", "cho/1"));
    report(valley, "ana", OPS, Duration.ofMinutes(9));
    report(valley, "ben", HELD, Duration.ofSeconds(5));
    report(valley, "cho", HELD, Duration.ofMinutes(40));
    report(valley, "dee", HELD, Duration.ofSeconds(5));

    JsonNode json = FleetJson.of(survey(), 0).get("devices");
    assertThat(
            json.valueStream()
                .map(it -> it.get("device").asText() + " " + it.get("state").asText()))
        .containsExactly("dee silent", "eve silent", "ben stale", "cho stale", "ana current");
    assertThat(json.findValues("report")).hasSize(1);
    assertThat(String.join("\n", new FleetPage(survey(), 0).overview()))
        .contains("3 of 5", "silent: dee, eve; no fresh report: ben, cho")
        .doesNotContain("held back");
    assertThat(String.join("\n", new FleetPage(survey(), 0).details()))
        .containsPattern("cho +valley +now +stale, 40m old +was 1.0 +was ops\n +it said then: ops")
        .containsPattern("eve +valley +never +none");
    assertThat(metrics()).doesNotContainKey("harrow_fleet_group_held_back");
    assertThat(metrics().get("harrow_fleet_device_build")).isOne();
  }

  @Test
  void aDeviceWhoseCoordinatorsAreClearedIsNotCalledSilent() {
    Outpost valley = site("valley", List.of("ana"));
    view(valley, List.of("ana/1"));
    report(valley, "ana", OPS, Duration.ZERO);
    report(valley, "ben", OPS, Duration.ofHours(1));

    assertThat(FleetJson.of(survey(), 0).findValuesAsText("state"))
        .containsExactlyInAnyOrder("current", "unlisted");
    assertThat(String.join("\n", new FleetPage(survey(), 0).overview()))
        .contains("1 of 1 device,")
        .doesNotContain("silent");
    assertThat(String.join("\n", new FleetPage(survey(), 0).details()))
        .containsPattern("ben .*unlisted");
  }

  @Test
  void aLookWaitsForTheReportOfADeviceThatHasJustStarted() {
    Outpost valley = site("valley", List.of("ana"));
    view(valley, List.of("ana/1"));
    valley.onStore(0, new StoreEvent.CaughtUp(valley.group));
    assertThat(valley.isSettled(0)).isFalse();

    report(valley, "ana", OPS, Duration.ZERO);

    assertThat(valley.isSettled(0)).isTrue();
  }

  @Test
  void timeForWhichThisNodeWasSwitchedOffCounts() {
    Outpost valley = site("valley", List.of("ana"));
    view(valley, List.of("ana/1"));
    String text = reportText(OPS);

    tell(valley, "ana", "ana", text, Duration.ofMinutes(1), Duration.ofHours(5), Duration.ZERO);

    assertThat(String.join("\n", new FleetPage(survey(), 0).details())).contains("stale, 5h old");
  }

  @Test
  void aWrongClockAgesNothing() {
    Outpost valley = site("valley", List.of("ana"));
    view(valley, List.of("ana/1"));

    tell(valley, "ana", "ana", reportText(OPS), Duration.ZERO, Duration.ofDays(9), Report.LIFETIME);

    assertThat(survey().byDevice().get("ana").state()).isEqualTo(Sighting.State.CURRENT);
  }

  @Test
  void aDeviceCannotReportForAnotherNorDriveTheTerminal() {
    Outpost valley = site("valley", List.of("ana", "ben"));
    view(valley, List.of("ana/1", "ben/1"));
    String evil =
        new Report(
                "1",
                "\033[2J",
                "\033[2J",
                List.of(new Report.Group("\033", 1, "\033")),
                1,
                List.of("\033"),
                List.of("\033"))
            .text();
    tell(valley, "ana", "ben", reportText(OPS), Duration.ZERO, Duration.ZERO, Report.LIFETIME);
    tell(valley, "ben", "ben", evil, Duration.ZERO, Duration.ZERO, Report.LIFETIME);

    assertThat(survey().byDevice().get("ana").last()).isEmpty();
    FleetPage page = new FleetPage(survey(), 0);
    assertThat(page.overview() + " " + page.details()).doesNotContain("\033");
  }

  @Test
  void anOldLookIsNotCalledNow() {
    Outpost valley = site("valley", List.of("ana"));
    view(valley, List.of("ana/1"));
    report(valley, "ana", OPS, Duration.ZERO);

    assertThat(String.join("\n", new FleetPage(survey(), 600_000).overview()))
        .startsWith("As of 10m ago")
        .containsPattern("valley +1 of 1 +10m ago");
  }

  @Test
  void fourThousandDevicesFitOneScreenWithTheTroubleFirst() {
    for (int i = 0; i < 200; i++) {
      String name = "site-" + i;
      List<String> names = IntStream.range(0, 20).mapToObj(n -> name + "-" + n).toList();
      Outpost at = site(name, names);
      view(at, names.stream().skip(i == 199 ? 20 : i == 150 ? 1 : 0).map(it -> it + "/1").toList());
      Report.Group group = i == 170 ? HELD : new Report.Group("ops", 21, "");
      names.forEach(device -> report(at, device, group, Duration.ofMinutes(3)));
    }

    List<String> page = new FleetPage(survey(), 0).overview();

    assertThat(page).hasSizeLessThan(24).allMatch(line -> line.length() <= 100);
    assertThat(page.getFirst()).contains("3979 of 4000 devices, at 199 of 200 sites");
    assertThat(page.get(3)).matches("site-199 +0 of 20 +3m ago +out of touch");
    assertThat(page.get(4)).matches("site-150 +19 of 20 +now +silent: site-150-0; misses .*");
    assertThat(page.get(5)).contains("site-170", "ops is held back: the uplink of cho (3m ago)");
    assertThat(metrics().get("harrow_fleet_device_in_touch")).isEqualTo(4000);
  }

  @Test
  void anInstructionThatAMoveHasLeftBehindIsTrouble() {
    Outpost port = site("port", List.of());
    view(site("valley", List.of()), List.of("ana/1"));
    devices.add(new FleetList.Device("ana", "valley", "fleet.valley", List.of("fleet.port")));
    Instruction join = new Instruction("ana", "boats", "hq", new Instruction.Join());
    port.board.take(new Board.Post(join.key(), "hq", "1", join.text(), 0));

    assertThat(FleetJson.of(survey(), 0).findValuesAsText("state")).contains("stranded");
    assertThat(String.join("\n", new FleetPage(survey(), 0).overview())).contains("stranded: ana");
  }

  @Test
  void aLookGoesOnForADeviceThatIsSlowerThanItsNeighbour() {
    Outpost convoy = site("convoy", List.of("ana", "ben", "lost"));
    view(convoy, List.of("ana/1"));
    assertThat(convoy.hasMetAllBut("lost"::equals)).isFalse();

    view(convoy, List.of("ana/1", "ben/1"));

    assertThat(convoy.hasMetAllBut("lost"::equals)).isTrue();
  }

  private Outpost site(String site, List<String> names) {
    String group = FleetList.PREFIX + site;
    names.forEach(name -> devices.add(new FleetList.Device(name, site, group)));
    return outposts.computeIfAbsent(group, _ -> new Outpost(group, "hq", Set.copyOf(names)));
  }

  private static void view(Outpost at, List<String> members) {
    List<Member> all = members.stream().map(Member::parse).toList();
    at.onView(0, new Event.View(at.group, "v", Member.parse("hq/1"), all, List.of(), "", 1));
  }

  private static String reportText(Report.Group group) {
    List<String> misses = group.missing() > 0 ? List.of("lost") : List.of();
    return new Report("1", "1.0", "", List.of(group), group.missing(), misses, List.of()).text();
  }

  private static void report(Outpost at, String device, Report.Group group, Duration age) {
    tell(at, device, device, reportText(group), age, age, Report.LIFETIME.minus(age));
  }

  /** Takes how long nodes have held it, how old its stamp makes it, and how long it is fresh. */
  private static void tell(
      Outpost at,
      String device,
      String author,
      String text,
      Duration held,
      Duration stamped,
      Duration fresh) {
    long timeUs = (System.currentTimeMillis() - stamped.toMillis()) * 1000;
    Value value =
        new Value(
            at.group,
            Report.keyOf(device),
            new Stamp("%016x-%016x".formatted(timeUs, 0)),
            author,
            false,
            new Payload.Text(text),
            Optional.of(Report.LIFETIME.minus(held)),
            Optional.empty(),
            Optional.of(fresh),
            false,
            false);
    at.onStore(0, new StoreEvent.Changed(value));
  }

  private Survey survey() {
    return Survey.of(0, "hq", _ -> false, devices, true, outposts.values());
  }

  /** How many series each has. */
  private Map<String, Integer> metrics() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (MetricSnapshot each : FleetMetrics.of(Optional.of(survey()), 0)) {
      counts.put(each.getMetadata().getName(), each.getDataPoints().size());
    }
    return counts;
  }
}
