package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bridge as an operator runs it: started before its node, with TLS, and reloaded. */
class BridgeServiceIT {
  private static final String CERTIFICATE =
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
          + " -keyout %1$s.key -out %1$s.crt";

  @Test
  void itWaitsForItsNodeServesTlsAndReloadsOnSighup(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      ana.run(CERTIFICATE.formatted("tls") + "; " + CERTIFICATE.formatted("next"));
      ana.run("sed -i 's/$/ /' next.key next.crt");
      ana.run("printf 'gauge:river\\nthief:stolen\\n' > users");
      String command = "exec harrow mqtt --password-file users --tls-cert tls.crt --tls-key ";
      assertThat(ana.start(command + "next.key").complaint())
          .contains("tls.crt", "next.key", "does not work with");

      Job bridge = ana.start(command + "tls.key").shows("waiting, since no node is running");
      ana.startNode();
      bridge.shows("is served");
      String subscribe = "mosquitto_sub -p 1883 --cafile tls.crt -t '$harrow/views/ops' -t ops/x ";
      Job gauge = ana.start(subscribe + "-u gauge -P river -i gauge").shows("key_id");
      ana.start(subscribe + "-u thief -P stolen -i thief").shows("key_id");
      assertThat(ana.start("mosquitto_pub -t ops/x -m 1 -u gauge -P river").exit()).isNotZero();
      bridge.shows("it does not use TLS");

      String reload = "; kill -HUP " + bridge.process().pid();
      ana.run("echo nonsense > users" + reload);
      bridge.shows("not reloaded.*users, line 1");
      ana.run(
          "printf 'gauge:river\\npump:well\\n' > users; cp next.crt tls.crt; cp next.key tls.key"
              + reload);
      bridge.shows("dropped thief").shows("(?m)^reloaded");
      ana.run("mosquitto_pub -p 1883 --cafile next.crt -q 1 -t ops/x -m 4.2 -u pump -P well");
      gauge.shows("4.2");
      assertThat(bridge.err()).doesNotContain("dropped gauge");
    }
  }

  @Test
  void aBridgeThatEndsByItselfSavesItsSessions(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops,maps --out keys ana");
      ana.startNode();
      String command = "exec harrow mqtt --state sessions --group ops";
      Job bridge = ana.start(command + " --group maps").shows("is served");
      String subscribe = "mosquitto_sub -c -i pump -q 1 -t ops/x ";
      ana.run(subscribe + "-E");
      Job gauge =
          ana.start(
                  "n=1; while mosquitto_pub -q 1 -t ops/x -m \"<$n>\"; do echo \"<$n>\"; n=$((n+1)); done")
              .shows("<3>");

      var _ = ana.start("harrow leave maps --wait 0").exit();
      assertThat(bridge.exit()).isOne();
      var _ = gauge.exit();
      ana.start(command).shows("is served");
      ana.run("mosquitto_pub -q 1 -t ops/x -m end");

      assertThat(ana.start(subscribe).shows("end").out()).startsWith(gauge.out());
    }
  }

  /** Either it has been given a peer, or it has met a member before its state was emptied. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadingThatWouldBeKeptForNobodyIsRefused(boolean isEmptied, @TempDir Path dir) {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben");
      field.ben.startNode();
      String node = "harrow node --credentials keys/ana --group ops ";
      if (isEmptied) {
        Job earlier = ana.start(node + "--state lost");
        ana.sees(2);
        earlier.kill();
      }
      field.isolate(ana);
      ana.start(isEmptied ? node : node + "--peer " + field.ben.ip);
      Job bridge = ana.start("harrow mqtt --group ops --keep 1h").shows("is served");
      String publish = "mosquitto_pub -V 5 -d -q 1 -t ops -m ";

      assertThat(ana.start(publish + "early").shows("PUBACK").out()).contains("RC:128");
      bridge.shows("would keep it for nobody");

      field.heal();
      ana.sees(2);
      assertThat(ana.run(publish + "late").out()).contains("RC:0");
      assertThat(field.ben.run("harrow sub ops --count 1").out()).isEqualTo("late\n");
    }
  }

  /** B2287: it looks like the group's only device. */
  @Test
  void whatALoneNewDeviceConfirmsIsAGapToThoseItHadNotMet(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben");
      field.ben.startNode();
      field.ben.sees(1);
      field.isolate(ana);
      ana.start("harrow node --credentials keys/ana --group ops");
      ana.start("harrow mqtt --group ops --keep 1h").shows("is served");
      ana.run("mosquitto_pub -q 1 -t ops -m early");

      field.heal();
      field.ben.start("harrow sub ops --json").shows("may_have_belonged");
    }
  }

  @Test
  void localTopicsNeedNoNodeAndAKeptMessageOutlastsTheBridgeWithoutState(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      String command = "exec harrow mqtt --local 'tele/#' --keep 1h";
      Job bridge = ana.start(command).shows("waiting, since no node is running");
      ana.run("mosquitto_pub -q 1 -r -t tele/x -m early");
      ana.start("mosquitto_sub -t tele/x -C 1").shows("early");

      ana.start("harrow node --credentials keys/ana --group ops");
      bridge.shows("is served");
      String subscribe = "mosquitto_sub -c -i pump -q 1 -t ops/x ";
      ana.run(subscribe + "-E && mosquitto_pub -q 1 -t ops/x -m evacuate");
      ana.run("kill " + bridge.process().pid());
      var _ = bridge.exit();

      ana.start(command).shows("is served");
      ana.start(subscribe).shows("evacuate");
    }
  }
}
