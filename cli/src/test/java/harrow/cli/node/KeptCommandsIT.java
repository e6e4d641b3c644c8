package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import harrow.client.KeptFile;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands for kept messages, on real nodes. */
@Timeout(180)
class KeptCommandsIT {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;
  private Machine machine;
  private Device hq;
  private Device convoy;
  private Process lastBridge;

  /** Headquarters only ever passes through the group. It meets the convoy, which then goes away. */
  @BeforeEach
  void meet() throws Exception {
    machine = new Machine(directory);
    hq = machine.device("hq").with("keep-chat", "op*=1h").start();
    convoy = machine.device("convoy").with("group", "ops").with("peer", hq.listen).start();
    assertThat(harrow(hq, "", "pub", "ops", "hello").status()).isZero();
    convoy.kill();
  }

  @AfterEach
  void stop() {
    machine.close();
  }

  @Test
  void ordersReachAConvoyAfterPubHasEndedAndItsNodeWasKilled() throws Exception {
    Ended sent = harrow(hq, "one\ntwo\nthree\n", "pub", "ops", "--keep", "24h", "--hold", "5");
    assertThat(sent.status()).as(sent.output()).isZero();
    assertThat(sent.output())
        .contains("this node has yet to learn who belongs to ops")
        .contains("line 3: kept: only on this node's disk so far; owed to convoy; id hq.");
    String id = sent.output().replaceAll("(?s).*; id (\\S+).*", "$1");
    assertThat(harrow(hq, "", "receipts", "ops", id))
        .isEqualTo(new Ended(1, "on the disks of hq; no receipt from convoy\n"));
    hq.kill();
    hq.start();
    convoy.start();

    String place = directory.resolve("place").toString();
    assertThat(
            harrow(convoy, "", "sub", "ops", "--from", "--count", "2", "--resume", place).output())
        .containsSubsequence("(late, sent ", "hq: one", "hq: two")
        .doesNotContain("three");
    assertThat(
            harrow(convoy, "", "sub", "ops", "--from", "--count", "1", "--resume", place).output())
        .contains("hq: three");
    assertThat(harrow(convoy, "", "sub", "ops", "--json", "--count", "3").output())
        .containsSubsequence("\"event\":\"kept\"", "\"text\":\"one\"", id);
    List<String> log = harrow(convoy, "", "log", "ops", "--json").output().lines().toList();
    assertThat(log).hasSize(3);
    assertThat(log.getLast())
        .contains("\"id\":\"" + id + "\",\"from\":\"hq\"", "\"text\":\"three\"");
    assertThat(harrow(hq, "", "receipts", "ops", id, "--watch").output())
        .endsWith("on the disks of convoy, hq; owed to nobody\n");
  }

  @Test
  void eachSubGoesOnWhereTheLastEndedWhateverOthersHaveRead() throws Exception {
    harrow(hq, "one\ntwo\nthree\n", "pub", "ops", "--keep", "24h", "--hold", "5");
    try (Line other = convoy.start().connect().join()) {
      other.await("kept");
    }
    String sub = "exec $0 sub ops --count 1 --socket=$1 >/dev/full";
    assertThat(
            machine.run("", "sh", "-c", sub, machine.launcher, convoy.socket.toString()).status())
        .isOne();

    for (String order : List.of("one", "two", "three")) {
      assertThat(harrow(convoy, "", "sub", "ops", "--from", "--count", "1").output())
          .contains("hq: " + order);
    }
    assertThat(harrow(convoy, "", "sub", "ops", "--from", "--count=1", "--consumer=log").output())
        .contains("hq: one");
  }

  @Test
  void aWatchOfReceiptsEndsWhenItsMessageIsReplaced() throws Exception {
    String[] pub = {"pub", "ops", "--keep=1h", "--key=position", "--min-members=1", "--json", "x"};
    String id = JSON.readTree(harrow(hq, "", pub).output()).path("id").asText();
    Path said = directory.resolve("said");
    Process watch =
        machine.start(
            said, machine.launcher, "receipts", "ops", id, "--watch", "--socket=" + hq.socket);
    while (!Files.readString(said).contains("no receipt from convoy")) {
      Thread.sleep(50);
    }
    harrow(hq, "", pub);

    assertThat(watch.waitFor()).isOne();
    assertThat(Files.readString(said)).contains("expired or been replaced");
  }

  @Test
  void aFileGoesByOneCommandAndALargerThanTheLimitIsRefused() throws Exception {
    byte[] bytes = new byte[1_000_000];
    new Random(1).nextBytes(bytes);
    Path map = Files.write(directory.resolve("map.pdf"), bytes);
    Ended sent =
        harrow(
            hq,
            "",
            "pub",
            "ops",
            "--keep",
            "1h",
            "--hold",
            "5",
            "--json",
            "--file",
            map.toString());
    String id = JSON.readTree(sent.output()).path("id").asText();
    Path copy = directory.resolve("copy.pdf");

    assertThat(syncsOf(convoy.start(), "get", "ops", id, "--out", copy.toString()))
        .containsSubsequence(".part>", "rename", directory.toRealPath() + ">");
    assertThat(syncsOf(convoy, "sub", "ops", "--count=1", "--resume=" + directory.resolve("place")))
        .contains("place>", directory.toRealPath() + ">");
    assertThat(Files.mismatch(map, copy)).isEqualTo(-1);
    assertThat(harrow(convoy, "", "log", "ops").output())
        .contains("[file map.pdf, 1.0 MB: harrow get ops " + id + "]");

    try (RandomAccessFile large = new RandomAccessFile(map.toFile(), "rw")) {
      large.setLength(KeptFile.MAX_BYTES + 1);
    }
    assertThat(harrow(hq, "", "pub", "ops", "--keep", "1h", "--file", map.toString()))
        .isEqualTo(
            new Ended(
                1,
                "harrow pub: "
                    + map
                    + " is too large: it has 104857601 bytes, and the limit is 100 MiB\n"));
  }

  @Test
  void chatKeepsWhatIsTypedIfTheOperatorHasSaidSo() throws Exception {
    assertThat(harrow(hq, "turn back\n", "chat", "ops").output())
        .contains("hq: turn back  [kept: only on this node's disk so far; owed to convoy]");
    assertThat(harrow(hq, "", "status").output())
        .containsPattern("ops +1 message, .*some are on no other disk yet");
    assertThat(harrow(convoy.start(), "", "sub", "ops", "--count", "1").output())
        .contains("Late: hq sent this at ", "turn back\n");
  }

  @Test
  void aBridgeKeepsQos1ForOneThatWasAway() throws Exception {
    String near = bridge(hq, "--keep=1h");
    String far = bridge(convoy.start());
    Path heard = directory.resolve("heard");
    machine.start(
        heard, "mosquitto_sub", "-L", "mqtt://" + far + "/ops/#", "-q", "1", "-c", "-i", "driver");
    while (!Files.readString(heard).contains("ready")) {
      machine.run("", "mosquitto_pub", "-L", "mqtt://" + near + "/ops/test", "-m", "ready");
    }
    machine.run("", "kill", "-STOP", Long.toString(convoy.process.pid()));
    try (Line line = hq.connect().join()) {
      line.awaitMembers(1);
    }
    for (String qos : List.of("0", "1")) {
      machine.run(
          "",
          "mosquitto_pub",
          "-L",
          "mqtt://" + near + "/ops/alarm",
          "-q",
          qos,
          "-m",
          "flood at QoS " + qos);
    }
    machine.run("", "kill", "-CONT", Long.toString(convoy.process.pid()));
    while (!Files.readString(heard).contains("flood")) {
      Thread.sleep(50);
    }

    assertThat(Files.readAllLines(heard))
        .filteredOn(line -> line.contains("flood"))
        .containsExactly("flood at QoS 1");
  }

  /** The node tells its other client of the order, and so owes it to nobody. */
  @Test
  void aStoredSessionGetsWhatWasKeptAfterItsBridgeLastSavedIt() throws Exception {
    String state = "--state=" + hq.home.resolve("mqtt");
    String subscribe = "exec mosquitto_sub -q 1 -c -i driver -L mqtt://$0/ops ";
    try (Line other = hq.connect().join()) {
      String send = "{'op':'send','group':'ops','ref':'1','keep_s':3600,'text':'%s'}";
      other.say(send.formatted("before its time")).await("outcome");
      other.say("{'op':'follow','group':'ops'}").await("logged");
      machine.run("", "sh", "-c", subscribe + "-E", bridge(hq, state));
      while (!Files.exists(hq.home.resolve("mqtt/mqtt-sessions/cursors"))) {
        Thread.sleep(50);
      }
      lastBridge.destroy();
      lastBridge.waitFor();
      other.say(send.formatted("turn back")).await("outcome");

      assertThat(machine.run("", "sh", "-c", subscribe + "-C 1", bridge(hq, state)).output())
          .isEqualTo("turn back\n");
    }
  }

  /** Returns its address once it is in the group. */
  private String bridge(Device device, String... options) throws Exception {
    String address = Machine.freeTcpAddress();
    Path log = device.home.resolve("bridge");
    lastBridge =
        machine.start(
            log,
            Stream.concat(
                    Stream.of(
                        machine.launcher,
                        "mqtt",
                        "--group=ops",
                        "--listen=" + address,
                        "--socket=" + device.socket),
                    Stream.of(options))
                .toArray(String[]::new));
    while (!Files.readString(log).contains("MQTT is served")) {
      Thread.sleep(50);
    }
    return address;
  }

  /** Runs a command that must succeed, and returns the syncs and renames that it made. */
  private String syncsOf(Device device, String... words) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "strace",
                "-fqqy",
                "--seccomp-bpf",
                "-e",
                "trace=/sync$,/^rename",
                machine.launcher));
    command.addAll(List.of(words));
    command.add("--socket=" + device.socket);
    Ended traced = machine.run("", command.toArray(String[]::new));
    assertThat(traced.status()).as(traced.output()).isZero();
    return traced.output();
  }

  private Ended harrow(Device device, String input, String... words) throws Exception {
    List<String> command = new ArrayList<>(List.of(machine.launcher));
    command.addAll(List.of(words));
    command.add("--socket=" + device.socket);
    return machine.run(input, command.toArray(String[]::new));
  }
}
