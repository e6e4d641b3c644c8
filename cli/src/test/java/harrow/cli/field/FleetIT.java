package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forty nodes at three sites, each of which is one laptop's network. */
class FleetIT {
  private static final Map<String, Integer> SITES = Map.of("hq", 14, "port", 20, "valley", 6);

  @TempDir Path dir;
  private Field field;
  private final Map<String, Job> nodes = new HashMap<>();

  @Test
  void theManualWorksAsWritten() throws IOException {
    String page = Files.readString(Field.ROOT.resolve("docs/fleet.md"));
    Files.writeString(dir.resolve("roster.csv"), page.split("```csv\n")[1].split("```")[0]);
    WalkThroughIT.walkThrough(dir, Field.ROOT, page);
  }

  @Test
  void aSiteIsReassignedDuringASplitAndThroughRestarts() throws IOException {
    try (Field opened = new Field(dir)) {
      field = opened;
      enrol();
      Stream.of("hq", "port", "valley").flatMap(FleetIT::at).forEach(this::start);
      Job watch = desk("hq-1", "fleet --watch --json");
      awaitPage(watch, page -> devices(page, "").allMatch(it -> isCurrentIn(it, "ops")));
      assertThat(devices(lastPage(watch), "")).hasSize(40);

      field.isolate(field.cho);
      awaitPage(watch, page -> devices(page, "valley").allMatch(it -> is(it, "silent")));
      assertThat(devices(lastPage(watch), "valley"))
          .allMatch(it -> !it.has("report") && it.path("old_report").has("age_s"));
      watch.kill();
      Job overview = desk("hq-1", "fleet --wait 2");
      Job order =
          desk("hq-1", "assign --site valley --join evac --leave ops --credential keys --wait 0");
      assertThat(overview.succeeds().out())
          .contains("in touch with 34 of 40 devices, at 2 of 3 sites")
          .containsPattern("TROUBLE\nvalley +0 of 6 +\\d+s ago +out of touch\n");
      assertThat(order.exit()).as(order::toString).isEqualTo(3);
      assertThat(order.out()).contains("join evac: waiting for valley-1, valley-2,");

      // Now only the coordinator's disk has the instructions, and no command is running.
      restart("hq-1");
      nodes.get("valley-6").kill();
      field.heal();
      at("valley").limit(5).forEach(name -> nodes.get(name).shows("assigned leave=ops by=hq-1"));
      Job tally = desk("hq-2", "assign --site valley");
      assertThat(tally.exit()).as(tally::toString).isEqualTo(3);
      assertThat(tally.out()).contains("leave ops: waiting for valley-6\n", "done by valley-1,");

      // Its neighbours tell the one that was off. Nobody need tell those that have obeyed.
      field.isolate(field.cho);
      start("valley-6");
      restart("valley-1");
      nodes.get("valley-2").kill();
      field.cho.run("rm -r state/harrow/valley-2");
      start("valley-2");
      for (String name : List.of("valley-1", "valley-2")) {
        assertThat(nodes.get(name).shows("group=evac .*members=6").err()).doesNotContain("=ops ");
      }

      field.heal();
      Job again = desk("hq-2", "fleet --watch --json");
      awaitPage(again, page -> devices(page, "valley").allMatch(it -> isCurrentIn(it, "evac")));
      desk("hq-2", "status --watch").shows("ops +34 here");
      assertThat(
              devices(lastPage(again), "valley")
                  .flatMap(it -> it.get("instructions").valueStream()))
          .hasSize(18)
          .allMatch(it -> is(it, "done"));
    }
  }

  @Test
  void aDeskIsToldWhyItsInstructionsCannotWork() throws IOException {
    Files.writeString(
        dir.resolve("roster.csv"),
        """
        name,groups,join,site,peers,coordinators
        hq-1,ops,ops,hq,192.168.1.12:7401,hq-1
        port-1,ops,ops,port,192.168.1.11:7401,hq-1
        """);
    try (Field opened = new Field(dir)) {
      field = opened;
      field.ana.run("harrow ca init ca && harrow ca apply ca roster.csv --out devices");
      List<String> names = List.of("hq-1", "port-1");
      names.forEach(this::start);
      names.forEach(name -> nodes.get(name).shows("group=ops .*members=2"));
      Job narrow = desk("hq-1", "assign port-1 --join evac --credential devices");
      Job stranger =
          field.ben.start(
              "harrow assign port-1 hq-1 --leave ops --list devices/hq-1/fleet.json"
                  + " --socket /run/port-1");
      SoftAssertions softly = new SoftAssertions();
      softly.assertThat(List.of(narrow.exit(), stranger.exit())).containsOnly(1);
      softly.assertThat(narrow.err()).contains("port-1/credential does not grant evac");
      softly.assertThat(stranger.err()).contains("cannot instruct all of those devices");
      softly.assertThat(desk("hq-1", "assign").exit()).as("nothing was saved").isZero();

      nodes.get("hq-1").kill();
      field
          .ben
          .start(
              "harrow ca revoke ca hq-1 && harrow ca announce hq-1.revocation --socket /run/port-1")
          .shows("has taken");
      start("hq-1");
      nodes.get("hq-1").shows("ready");
      desk("hq-1", "status --watch").shows("a peer says");
      Job look = desk("hq-1", "fleet --wait 0");
      Job order = desk("hq-1", "assign port-1 --leave ops --wait 0");
      softly.assertThat(List.of(look.exit(), order.exit())).doesNotContain(0);
      softly.assertThat(look.out()).contains("a peer says that hq-1 is revoked");
      softly.assertThat(order.err()).contains("a peer says that hq-1 is revoked");
      softly.assertAll();
    }
  }

  /** The valley's directories are installed before its rows gain the group that it is sent to. */
  private void enrol() throws IOException {
    StringBuilder roster = new StringBuilder("name,groups,join,site,peers,coordinators\n");
    for (String name : SITES.keySet().stream().flatMap(FleetIT::at).toList()) {
      roster.append(
          "%s,ops,ops,%s,%s %s,hq-1 hq-2\n"
              .formatted(name, siteOf(name), field.ana.ip + ":7403", laptopOf(name).ip + ":7404"));
    }
    Files.writeString(dir.resolve("roster.csv"), roster);
    String apply = "harrow ca apply ca roster.csv --out keys";
    field.ana.run("harrow ca init ca && " + apply + " && cp -a keys devices");
    Files.writeString(
        dir.resolve("roster.csv"),
        roster.toString().replace(",ops,ops,valley", ",ops evac,ops,valley"));
    field.ana.run(apply).shows("0 new, 6 changed, 34 unchanged");
  }

  private void start(String name) {
    int port = 7400 + Integer.parseInt(name.split("-")[1]);
    String command =
        "HARROW_JAVA_OPTS=-Dharrow.drill=false exec harrow node --config devices/%s/harrow.toml"
            + " --listen 0.0.0.0:%d --socket /run/%1$s";
    nodes.put(name, laptopOf(name).start(command.formatted(name, port)));
  }

  private void restart(String name) {
    nodes.get(name).kill();
    start(name);
  }

  private Job desk(String coordinator, String command) {
    return field.ana.start("exec harrow " + command + " --socket /run/" + coordinator);
  }

  private static void awaitPage(Job watch, Predicate<JsonNode> test) {
    Job.until(
        () -> lastPage(watch).has("devices") && test.test(lastPage(watch)),
        () -> "the page that was expected after " + lastPage(watch) + watch.err());
  }

  private static JsonNode lastPage(Job watch) {
    String out = watch.out();
    int end = Math.max(0, out.lastIndexOf('\n'));
    try {
      return new ObjectMapper().readTree(out.substring(out.lastIndexOf('\n', end - 1) + 1, end));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<JsonNode> devices(JsonNode page, String site) {
    return page.get("devices").valueStream().filter(it -> it.get("site").asText().startsWith(site));
  }

  private static boolean isCurrentIn(JsonNode device, String group) {
    return is(device, "current")
        && device.get("report").get("groups").findValuesAsText("group").equals(List.of(group));
  }

  private static boolean is(JsonNode json, String state) {
    return json.get("state").asText().equals(state);
  }

  private static Stream<String> at(String site) {
    return IntStream.rangeClosed(1, SITES.get(site)).mapToObj(i -> site + "-" + i);
  }

  private static String siteOf(String name) {
    return name.split("-")[0];
  }

  private Laptop laptopOf(String name) {
    return Map.of("hq", field.ana, "port", field.ben, "valley", field.cho).get(siteOf(name));
  }
}
