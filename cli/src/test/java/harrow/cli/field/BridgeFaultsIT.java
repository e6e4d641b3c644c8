package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retained values, wills and streams, while real bridges and nodes stop, die and are cut off. */
class BridgeFaultsIT {
  private static final Map<Laptop, Job> BRIDGES = new HashMap<>();
  private static Field field;

  @BeforeAll
  static void startNodes(@TempDir Path dir) {
    field = new Field(dir).withNodes();
  }

  @AfterAll
  static void stop() {
    field.close();
  }

  @BeforeEach
  void restartWhatHasStopped() {
    field.heal();
    for (Laptop laptop : field.laptops()) {
      if (!laptop.node.process().isAlive()) {
        laptop.startNode();
      }
      if (!BRIDGES.containsKey(laptop) || !BRIDGES.get(laptop).process().isAlive()) {
        BRIDGES.put(laptop, laptop.start("exec harrow mqtt --group ops"));
      }
    }
    BRIDGES.values().forEach(bridge -> bridge.shows("is served"));
    field.laptops().forEach(laptop -> awaitMembers(laptop, 3));
  }

  @Test
  void acknowledgedValuesAndClearingsOutlastEveryBridgeAndNode() {
    field.ana.run("seq 50 | xargs -P 10 -I@ mosquitto_pub -q 1 -r -t ops/well/@ -m safe");
    field.ben.run("mosquitto_pub -q 1 -r -t ops/well/1 -n");
    field.cho.run("mosquitto_pub -q 1 -r -t ops/well/2 -m dry");
    for (Laptop laptop : field.laptops()) {
      BRIDGES.get(laptop).kill();
      laptop.node.kill();
    }
    restartWhatHasStopped();
    for (Laptop laptop : field.laptops()) {
      // The newest comes last.
      Job sub = laptop.start("mosquitto_sub -v -t 'ops/well/#'").shows("well/2 dry");
      sub.kill();
      assertThat(sub.out().lines()).hasSize(49).doesNotContain("ops/well/1 safe");
    }
  }

  @Test
  void aSmallMachinesBridgeHasRoomForAFullStoreAndEndsIfItRunsOut() {
    String flags =
        field
            .ana
            .run("HARROW_JAVA_OPTS='-XX:MaxRAM=1g -XX:+PrintCommandLineFlags' harrow mqtt --help")
            .out();
    assertThat(flags).contains("+ExitOnOutOfMemoryError").containsPattern("MaxHeapSize=6\\d{8} ");
  }

  @Test
  void aNewBridgeGetsAllThatWasRetainedWhileItsNodeWasAway() {
    BRIDGES.get(field.cho).kill();
    field.cho.node.kill();
    field.ana.run("seq 1100 | xargs -P 20 -I@ mosquitto_pub -q 1 -r -t ops/d/@ -m @");
    restartWhatHasStopped();
    assertThat(field.cho.run("mosquitto_sub -t 'ops/d/+' -C 1100").out().lines())
        .containsExactlyInAnyOrderElementsOf(numbers(1100));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--will-retain"})
  void theWillsOfAKilledBridgeGoOut(String flags) {
    String name = "lamp" + flags.length();
    Job sub = subscribe(field.ben, "ops/" + name);
    Job lamp = online(field.ana, name, flags);
    BRIDGES.get(field.ana).kill();
    sub.shows(name + " offline").kill();
    lamp.kill();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void aWillOutlastsTheEndOfItsBridgeAndNodeTogether(String signal) {
    Job sub = subscribe(field.ben, "ops/" + signal);
    Job gauge = online(field.ana, signal, "--will-retain");
    Job bridge = BRIDGES.get(field.ana);
    signal(field.ana.node, signal);
    signal(bridge, signal);
    bridge.exit();
    field.ana.node.exit();
    gauge.kill();
    if (signal.equals("KILL")) {
      field.ana.startNode();
    }
    sub.shows(signal + " offline").kill();
  }

  /** The old connection ends only after the new one has said "online". */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWillNeverGoesOverItsClientsLaterConnection(boolean inASplit) {
    String name = "truck-" + inASplit;
    Job old = online(field.cho, name, "--will-retain");
    if (inASplit) {
      field.isolate(field.cho);
      awaitMembers(field.cho, 1);
    }
    Job sub = subscribe(field.cho, "ops/" + name);
    Job moved = online(field.ben, name, "--will-retain");
    old.kill();
    if (inASplit) {
      sub.shows("offline");
      field.heal();
      sub.shows("(?s)offline.*online");
    } else {
      // A later will from the same node shows that the first has had its chance.
      Job later = subscribe(field.ben, "ops/witness");
      online(field.cho, "witness", "--will-retain").kill();
      later.shows("witness offline").kill();
      assertThat(sub.out()).doesNotContain("offline");
    }
    for (Laptop laptop : field.laptops()) {
      assertThat(laptop.run("mosquitto_sub -C 1 -t ops/" + name).out()).isEqualTo("online\n");
    }
    sub.kill();
    moved.kill();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-q 0", "-q 0 -r", "-q 1", "-q 2 -r"})
  void clientsOfOneBridgeLoseNothingOfEachOthersInASplit(String flags) {
    String topic = "ops/" + flags.replace(" ", "") + "/";
    List<Job> subs =
        field.laptops().stream().map(each -> subscribe(each, topic + each.name)).toList();
    field.isolate(field.cho);
    String stream = "for i in $(seq 60); do echo $i; sleep .05; done | mosquitto_pub -l %s -t %s";
    field.laptops().forEach(each -> each.start(stream.formatted(flags, topic + each.name)));
    awaitMembers(field.cho, 1);
    field.heal();
    for (Job sub : subs) {
      sub.shows(" 60\n").kill();
      assertThat(sub.out().lines().filter(line -> line.startsWith("ops")))
          .map(line -> line.split(" ")[1])
          .containsExactlyElementsOf(numbers(60));
    }
  }

  @Test
  void aDashboardIsToldOfASplit() {
    Job gaps = subscribe(field.ana, "'$harrow/gaps/ops'");
    Job sub = subscribe(field.ana, "ops/told -V 5 -F '%p %P'");
    field.isolate(field.cho);
    awaitMembers(field.ana, 2);
    gaps.shows("\"reason\":\"split\",\"devices\":\\[\"cho\"]").kill();
    field.ana.run("mosquitto_pub -t ops/told -m 4.2");
    sub.shows("4.2 harrow-gap:").kill();
  }

  /** Stays connected with a will of "offline", once its retained "online" is confirmed. */
  private static Job online(Laptop laptop, String name, String flags) {
    String command =
        "exec stdbuf -oL mosquitto_pub -d -i %1$s -q 1 -r -t ops/%1$s -l"
            + " --will-topic ops/%1$s --will-payload offline --will-qos 1 %2$s";
    try {
      return laptop.start(command.formatted(name, flags)).type("online\n").shows("received PUBACK");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The retained view is the sign that the subscription stands. */
  private static Job subscribe(Laptop laptop, String topic) {
    return laptop.start("mosquitto_sub -q 2 -v -t '$harrow/views/ops' -t " + topic).shows("key_id");
  }

  private static void awaitMembers(Laptop laptop, int members) {
    subscribe(laptop, "ops/none").shows("\"members\":\\[(\"[^\"]+\",?){" + members + "}]").kill();
  }

  private static void signal(Job job, String signal) {
    var _ =
        signal.equals("KILL")
            ? job.process().toHandle().destroyForcibly()
            : job.process().toHandle().destroy();
  }

  private static List<String> numbers(int last) {
    return IntStream.rangeClosed(1, last).mapToObj(Integer::toString).toList();
  }
}
