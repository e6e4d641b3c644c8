package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mosquitto's own clients, against a bridge on each of three real nodes. */
class MosquittoIT {
  private static Field field;
  private static List<Job> bridges;

  @BeforeAll
  static void startBridges(@TempDir Path dir) {
    field = new Field(dir);
    bridges =
        field.withNodes().laptops().stream().map(laptop -> laptop.start("harrow mqtt")).toList();
    bridges.forEach(bridge -> bridge.shows("served on 127.0.0.1:1883"));
  }

  @AfterAll
  static void stop() {
    field.close();
  }

  /** The retained view is the sign that the subscription stands. */
  private static Job subscribe(Laptop laptop, String flags) {
    return laptop.start("mosquitto_sub -q 1 -v -t '$harrow/views/ops' " + flags).shows("key_id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mqttv311", "mqttv5"})
  void eachSideGoesOnThroughASplitAndAllHearAfterTheHeal(String version) {
    String filter = "-V " + version + " -t 'ops/+/level'";
    String publish = "mosquitto_pub -V " + version + " -q 1 -t ops/river/level -m ";
    Job near = subscribe(field.ben, filter);
    Job far = subscribe(field.cho, filter);
    field.ana.run("mosquitto_pub -q 1 -t ops/river/flow -m unwanted; " + publish + "before");

    field.isolate(field.cho);
    field.ana.run(publish + "near");
    field.cho.run(publish + "far");
    far.shows("\"members\":\\[\"cho/[^\"]+\"]");

    field.heal();
    field.laptops().forEach(laptop -> laptop.sees(3));
    field.ana.run(publish + "after");

    near.shows("level after").kill();
    far.shows("level after").kill();

    assertThat(near.out().lines().filter(line -> line.startsWith("ops")))
        .containsExactly("ops/river/level before", "ops/river/level near", "ops/river/level after");
    assertThat(far.out().lines().filter(line -> line.startsWith("ops")))
        .containsExactly("ops/river/level before", "ops/river/level far", "ops/river/level after");
  }

  @Test
  void afterAHealEveryBridgeRetainsTheLatestValue() {
    String publish = "mosquitto_pub -q 1 -r -t ops/well/depth -m ";
    subscribe(field.ben, "-t ops/none").kill();
    Job dashboard = subscribe(field.cho, "-t ops/well/depth");
    field.ana.run(publish + "4.2");
    field.isolate(field.cho);
    field.ana.sees(2);
    field.ana.run(publish + "9.9");

    field.heal();
    dashboard.shows("depth 4.2\n").shows("depth 9.9\n").kill();
    for (Laptop laptop : field.laptops()) {
      assertThat(laptop.run("mosquitto_sub -t ops/well/depth -C 1").out()).isEqualTo("9.9\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mqttv311", "mqttv5"})
  void aSubscriberAndItsRetainedValuesComeThroughARestartOfTheNode(String version) {
    String topic = "ops/" + version;
    Job sub = subscribe(field.cho, "-V %s -i %1$s -t '%s/#'".formatted(version, topic));
    field.cho.run("mosquitto_pub -q 1 -r -m kept -t " + topic + "/a");
    sub.shows("/a kept");

    field.cho.node.kill();
    bridges.getLast().shows("dropped " + version + ": it cannot have");
    field.cho.startNode();
    field.laptops().forEach(laptop -> laptop.sees(3));

    sub.shows("(?s)/a kept.*/a kept");
    field.cho.run("mosquitto_pub -q 1 -m new -t " + topic + "/b");
    sub.shows("/b new").kill();
  }

  @Test
  void aTopicThatMosquittoWouldHangUpOnDoesNotReachIt() {
    Job sub = subscribe(field.ben, "-t 'ops/gauge/#'");
    field.ana.run("harrow pub ops '{\"mqtt\":\"ops/gauge/7\\r\",\"text\":\"1\",\"retain\":true}'");
    field.ana.run("mosquitto_pub -q 1 -t ops/gauge/8 -m 2");
    sub.shows("ops/gauge/8 2").kill();
  }

  @Test
  void aBridgeThatIsStoppedPublishesItsClientsWills() {
    Job sub = subscribe(field.ben, "-t ops/lamp");
    Job bridge = field.ana.start("exec harrow mqtt --listen 127.0.0.1:1884").shows("served on");
    Job lamp = subscribe(field.ana, "-p 1884 -t ops/none --will-topic ops/lamp --will-payload off");
    bridge.process().destroy();
    sub.shows("ops/lamp off").kill();
    lamp.kill();
  }

  @Test
  void beyondLoopbackOnlyARightPasswordGetsIn() {
    String bridge = "harrow mqtt --listen 0.0.0.0:1885";
    assertThat(field.ana.start(bridge).complaint())
        .contains("--password-file", "--allow-anonymous");

    field.ana.run("printf '# caf\\351\\ngauge:secret\\n' > passwords");
    assertThat(field.ana.start(bridge + " --password-file passwords").complaint())
        .contains("passwords", "UTF-8");
    field.ana.run("printf '\\357\\273\\277gauge : secret\\r\\n' > passwords");
    Job guarded = field.ana.start(bridge + " --password-file passwords").shows("served on");
    String publish = "mosquitto_pub -h " + field.ana.ip + " -p 1885 -q 1 -t ops/x -m 1 ";
    for (String wrong : List.of("", "-u gauge", "-u gauge -P guess", "-V 5 -u nobody -P secret")) {
      assertThat(field.ben.start(publish + wrong).shows("(?i)not authori[sz]ed").exit())
          .isNotZero();
    }
    field.ben.run(publish + "-u gauge -P secret");
    guarded.kill();
  }

  /** Longer than the bridge's queues, of 160 publications and of 256 events. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aBurstArrivesWholeAndInOrder(int qos) {
    Job sub = subscribe(field.ben, "-t ops/count");
    field.ana.run("seq 500 | mosquitto_pub -l -t ops/count -q " + qos);
    sub.shows("count 500\n").kill();
    assertThat(sub.out().lines().skip(1).map(line -> line.replace("ops/count ", "")))
        .containsExactlyElementsOf(field.ana.run("seq 500").out().lines().toList());
  }

  @Test
  void propertiesRetainedMessagesAndWillsCrossTheGroup() {
    Job sub = subscribe(field.ben, "-V 5 -t 'ops/pump/#' -F '%t %p %C %P'");
    field.ana.run(
        "mosquitto_pub -V 5 -q 1 -r -t ops/pump/state -m on"
            + " -D publish content-type text/plain -D publish user-property by ana");
    subscribe(field.cho, "-t ops/none --will-topic ops/pump/will --will-payload gone").kill();

    sub.shows("ops/pump/state on text/plain by:ana").shows("ops/pump/will gone").kill();
    assertThat(field.ben.run("mosquitto_sub -t ops/pump/+ -C 1").out()).isEqualTo("on\n");
  }

  @Test
  void theGroupsOwnTopicIsSharedWithPubAndSub() {
    Job mqtt = subscribe(field.ben, "-t ops");
    Job plain = field.cho.start("harrow sub ops").shows("You are in");
    field.ana.run("harrow pub ops one; mosquitto_pub -q 1 -t ops -m two");
    mqtt.shows("ops one\nops two").kill();
    plain.shows("(?m)^two\n").kill();
    assertThat(plain.out()).isEqualTo("one\ntwo\n");
  }

  @Test
  void refusalsAndJunkLeaveTheBridgeServing() {
    assertThat(field.cho.start("mosquitto_pub -q 1 -t medics/x -m 1").exit()).isNotZero();
    field.cho.start("mosquitto_pub -V 5 -q 1 -t medics/x -m 1").shows("Not authorized");
    field.cho.start("mosquitto_sub -t 'medics/#'").shows("denied");
    assertThat(field.cho.start("mosquitto_pub -q 2 -t medics/x -m 1").exit()).isNotZero();
    field.cho.start("head -c 100000 /dev/urandom | socat - TCP:127.0.0.1:1883").exit();
    field.cho.run("mosquitto_pub -q 1 -t ops/x -m 1");
  }
}
