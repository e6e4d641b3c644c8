package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How the real process starts, fails to start, and stops. */
@Timeout(120)
class LifecycleIT {
  private static final int BACKLOG = 80;

  @AutoClose private Machine machine;

  @BeforeEach
  void setUp(@TempDir Path directory) {
    machine = new Machine(directory);
  }

  @Test
  void itsOwnAddressInAListOfPeersIsNoPeer() throws Exception {
    Device ana = machine.device("ana");
    ana.with("peer", ana.listen).with("listen", ana.listen.replace("127.0.0.1", "0.0.0.0"));
    try (Line line = ana.start().connect().join()) {
      line.awaitMembers(1);

      assertThat(line.status().get("peers")).isEmpty();
    }
  }

  @Test
  void aStopThatComesDuringTheStartExitsWith0() throws Exception {
    Device ana = machine.device("ana").with("peer", "hq.example");
    Path hosts = ana.home.resolve("hosts");
    machine.run("", "mkfifo", hosts.toString());
    String[] command =
        Stream.concat(
                Stream.of("env", "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=" + hosts),
                Stream.of(ana.command()))
            .toArray(String[]::new);
    Process node = machine.start(ana.home.resolve("log"), command);

    // This returns once the node looks its peer up, for which it waits a second.
    try (var _ = Files.newOutputStream(hosts)) {
      node.destroy();
      assertThat(node.waitFor()).isZero();
    }
  }

  @Test
  void eachAddressOfANameIsTried() throws Exception {
    Device ana = machine.device("ana");
    Device hq = machine.device("hq").with("listen", ana.listen.replace("127.0.0.1", "127.0.0.2"));
    Path hosts =
        Files.writeString(
            ana.home.resolve("hosts"), "127.0.0.3 hq.example\n127.0.0.2 hq.example\n");
    ana.environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    ana.with("peer", ana.listen.replace("127.0.0.1", "hq.example"));
    try (Line there = hq.start().connect().join();
        Line _ = ana.start().connect().join()) {
      there.awaitMembers(2);
    }
  }

  @Test
  void aNameThatLeadsToItselfIsLookedUpAgain() throws Exception {
    Device ana = machine.device("ana");
    Device hq = machine.device("hq").with("listen", ana.listen.replace("127.0.0.1", "127.0.0.2"));
    Path hosts = Files.writeString(ana.home.resolve("hosts"), "127.0.0.1 hq.example\n");
    ana.environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    ana.with("peer", ana.listen.replace("127.0.0.1", "hq.example"));
    try (Line here = ana.start().connect().join();
        Line there = hq.start().connect().join()) {
      here.awaitMembers(1);
      Files.writeString(hosts, "127.0.0.2 hq.example\n");

      there.awaitMembers(2);
    }
  }

  @Test
  void whatIsInUseOrWrongEndsTheStartWithOneLine() throws Exception {
    Device ana = machine.device("ana").start();
    refused(machine.device("a").with("listen", ana.listen), "in use");
    refused(machine.device("b").with("socket", ana.socket), "in use");
    refused(machine.device("c").with("state", ana.state), "in use");
    refused(machine.device("d").with("socket", ana.home.resolve("credential")), "not a socket");
    refused(machine.device("e").with("credentials", ana.state), "authority");
    refused(machine.device("f").with("peer", "10.0.0.1:99999"), "not an address");
    refused(machine.device("g").with("group", "medics"), "not granted");
    refused(machine.device("h").with("config", ana.home.resolve("absent")), "no such file");
    refused(machine.device("i").with("colour", "red"), "--colour");
    ana.connect().join().awaitMembers(1);
  }

  @Test
  void aCrashAndACorruptDiskCostOnlyTheMembership() throws Exception {
    Device ana = machine.device("ana").start();
    JsonNode before = ana.connect().join().awaitMembers(1);
    ana.kill();
    byte[] junk = new byte[100_000];
    new Random(1).nextBytes(junk);
    Files.write(ana.state.resolve("memory"), junk);
    assertThat(ana.socket).exists();

    JsonNode after = ana.start().connect().join().awaitMembers(1);
    assertThat(ana.log()).contains("damaged");
    for (String field : new String[] {"me", "view", "key_id"}) {
      assertThat(after.get(field)).isNotEqualTo(before.get(field));
    }
  }

  @Test
  void aRevocationThatWasConfirmedSurvivesACrash() throws Exception {
    machine.device("thief");
    Device ana = machine.device("ana").start();
    String statement = Base64.getEncoder().encodeToString(machine.ca().revoke("thief").encode());
    ana.connect().say("{'op':'revoke','data':'" + statement + "'}").await("revoked");
    ana.kill();
    JsonNode status = ana.start().connect().status();
    assertThat(status.get("revoked").toString()).contains("thief");
  }

  @Test
  void aRevocationThatWasDamagedOnTheDiskIsWarnedOf() throws Exception {
    machine.device("thief");
    Device ana = machine.device("ana");
    byte[] statement = machine.ca().revoke("thief").encode();
    statement[statement.length - 10] ^= 1;
    Files.createDirectories(ana.state);
    Files.writeString(
        ana.state.resolve("memory"), "revocation " + Base64.getEncoder().encodeToString(statement));
    assertThat(ana.start().log()).contains("ignored 1 revocations");
  }

  @Test
  void sigtermLeavesPolitelyAndPeersAreRemembered() throws Exception {
    Device bo = machine.device("bo");
    Path config = Files.writeString(bo.home.resolve("harrow.toml"), "groups = ['ops']");
    bo.with("config", config).start();
    Device ana = machine.device("ana").with("peer", bo.listen).start();
    Line client = ana.connect().join();
    JsonNode view = client.awaitMembers(2);

    ana.process.destroy();
    assertThat(client.await("left").get("confirmed").asBoolean()).isTrue();
    assertThat(ana.process.waitFor()).isZero();
    assertThat(ana.socket).doesNotExist();
    assertThat(ana.log()).containsOnlyOnce("view=" + view.get("view").asText() + " members=2");
    assertThat(ana.state.resolve("memory")).content().contains(bo.listen);

    ana.flags.remove("peer");
    ana.start().connect().join().awaitMembers(2);
  }

  @Test
  void sigtermWaitsForAClientToReadWhatWasDelivered() throws Exception {
    Device ana = machine.device("ana").start();
    Line reader = readerThatIsBehind(ana);

    ana.process.destroy();
    while (Files.exists(ana.socket)) {
      Thread.sleep(10);
    }
    assertCatchesUp(reader);
    assertThat(ana.process.waitFor()).isZero();
  }

  @Test
  void aClientCanReadWhatWasDeliveredAfterItsNodeHasEndedAndTheNextHasStarted() throws Exception {
    Device ana = machine.device("ana").with("metrics", Machine.freeTcpAddress()).start();
    Line reader = readerThatIsBehind(ana);

    ana.process.destroy();
    assertThat(ana.process.waitFor()).isZero();
    ana.start();
    assertCatchesUp(reader);
  }

  @Test
  void aNodeThatWaitsForAClientMakesWayForTheNext() throws Exception {
    Device ana = machine.device("ana").with("metrics", Machine.freeTcpAddress()).start();
    Line reader = readerThatIsBehind(ana);
    Process old = ana.process;
    old.destroy();
    // The lock is given up last, since that waits for the disk.
    try (FileChannel lock = FileChannel.open(ana.state.resolve("lock"), StandardOpenOption.WRITE)) {
      lock.lock().release();
    }

    ana.start().connect().join().awaitMembers(1);
    assertThat(reader.await("left").get("reason").asText()).isEqualTo("shutdown");
    assertThat(old.waitFor()).isZero();
    assertThat(ana.socket).exists();
  }

  @Test
  void noUmaskLetsOtherUsersOntoTheSocket(@TempDir Path directory) throws Exception {
    Path careless = directory.resolve("careless");
    Files.writeString(careless, "#!/bin/sh\numask 000; exec '" + machine.launcher + "' \"$@\"\n");
    Files.setPosixFilePermissions(careless, PosixFilePermissions.fromString("rwx------"));
    machine.launcher = careless.toString();
    Device ana = machine.device("ana").start();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(ana.socket)))
        .isEqualTo("rwxrwxr-x");
  }

  @Test
  void checkingTheSettingsStartsNothing() throws Exception {
    Device ana = machine.device("ana").with("check", true);
    assertThat(machine.run("", ana.command()).status()).isZero();
    assertThat(ana.state).doesNotExist();
  }

  /** It has more to read than its socket holds. */
  private static Line readerThatIsBehind(Device device) throws Exception {
    Line reader = device.connect().join();
    reader.awaitMembers(1);
    Line sender = device.connect().join();
    for (int i = 0; i < BACKLOG; i++) {
      sender.send("x".repeat(10_000)).await("outcome");
    }
    return reader;
  }

  private static void assertCatchesUp(Line reader) throws Exception {
    for (int seq = 1; seq <= BACKLOG; seq++) {
      assertThat(reader.await("message").get("seq").asInt()).isEqualTo(seq);
    }
    assertThat(reader.await("left").get("reason").asText()).isEqualTo("shutdown");
  }

  private void refused(Device device, String reason) throws Exception {
    Ended ended = machine.run("", device.command());
    assertThat(ended.status()).isNotZero();
    assertThat(ended.output()).hasLineCount(1).contains(reason);
  }
}
