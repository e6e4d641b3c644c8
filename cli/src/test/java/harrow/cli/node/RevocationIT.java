package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import harrow.crypto.CredentialFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Year;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stolen radio, from the authority's command to the other members' keys. */
@Timeout(180)
class RevocationIT {
  /** Not asked of the faketime command, which can fail on a semaphore that a killed node left. */
  private static final String LIBFAKETIME = "/usr/$LIB/faketime/libfaketime.so.1";

  @TempDir private Path directory;
  @AutoClose private Machine machine;

  @Test
  void aRevokedDeviceIsShutOutWhateverTheClocksAndDisksSay() throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    Device past = startYearsOff(machine.device("past").with("peer", ana.listen), -20);
    Device future = startYearsOff(machine.device("future").with("peer", ana.listen), 20);
    Device thief = machine.device("thief").with("peer", ana.listen).start();
    try (Line atAna = ana.connect().join();
        Line atPast = past.connect().join();
        Line atFuture = future.connect().join();
        Line atThief = thief.connect().join()) {
      List<Line> honest = List.of(atAna, atPast, atFuture);
      for (Line line : List.of(atAna, atPast, atFuture, atThief)) {
        line.awaitMembers(4);
      }
      revoke("thief", past);
      for (Line line : honest) {
        assertThat(line.awaitMembers(3).path("members").toString()).doesNotContain("thief");
      }
    }

    future.kill();
    Files.delete(future.state.resolve("memory"));
    Files.deleteIfExists(future.home.resolve("revocations"));
    future.start();
    thief.kill();
    Files.deleteIfExists(thief.state.resolve("memory"));
    Files.deleteIfExists(thief.home.resolve("revocations"));
    try (Line atAna = ana.connect().join();
        Line atFuture = future.connect().join()) {
      atFuture.awaitMembers(2);
      assertThat(atFuture.status().path("revoked").toString()).contains("thief");
      try (Line atThief = thief.with("peer", future.listen).start().connect().join()) {
        assertThat(atThief.await("view").path("members")).hasSize(1);
        while (!atThief.status().path("peers").toString().contains("refuses_us")) {
          Thread.sleep(100);
        }
      }
      assertThat(atAna.status().at("/groups/0/members").toString()).doesNotContain("thief");
    }
  }

  /** The only way between the two sides is a node that has yet to start. */
  @Test
  void itCrossesAHealAndReachesANodeBackFromAnOldDisk() throws Exception {
    machine = new Machine(directory);
    Device relay = machine.device("relay");
    Device ana = machine.device("ana").with("peer", relay.listen).start();
    Device bo = machine.device("bo").with("peer", relay.listen).start();
    Device thief = machine.device("thief").with("peer", bo.listen).start();
    Path memory = bo.state.resolve("memory");
    try (Line atAna = ana.connect().join();
        Line atThief = thief.connect().join()) {
      byte[] old;
      try (Line atBo = bo.connect().join()) {
        atAna.awaitMembers(1);
        atBo.awaitMembers(2);
        atThief.awaitMembers(2);
        while (!Files.exists(memory)) {
          Thread.sleep(100);
        }
        old = Files.readAllBytes(memory);
        assertThat(revoke("thief", ana, 1)).contains("only ana is known to have it");
        assertThat(atBo.status().path("revoked")).isEmpty();

        relay.start();
        long healedNs = System.nanoTime();
        assertThat(atBo.await("view").path("members").toString()).doesNotContain("thief");
        System.out.printf(
            "a key without the device %d ms after the heal%n",
            (System.nanoTime() - healedNs) / 1_000_000);
        String members;
        do {
          members = atAna.await("view").path("members").toString();
          assertThat(members).doesNotContain("thief");
        } while (!members.contains("bo/"));
      }

      bo.kill();
      Files.write(memory, old);
      Files.deleteIfExists(bo.home.resolve("revocations"));
      try (Line atBo = bo.start().connect().join()) {
        JsonNode view = atBo.await("view");
        while (!view.path("members").toString().contains("ana/")) {
          view = atBo.await("view");
        }
        assertThat(view.path("members")).hasSize(2);
        assertThat(atBo.status().path("revoked").toString()).contains("thief");
      }
    }
  }

  @Test
  void itOutlastsAnEmptiedStateDirectory() throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    machine.device("thief");
    revoke("thief", ana);

    ana.kill();
    Files.delete(ana.state.resolve("memory"));

    try (Line atAna = ana.start().connect()) {
      assertThat(atAna.status().path("revoked").toString()).contains("thief");
    }
  }

  @Test
  void theCommandSaysHowManyPeersTookIt() throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    machine.device("thief");
    machine.device("burglar");
    assertThat(revoke("burglar", ana)).contains("no peer has taken it").doesNotContain("passes");

    Device bo = machine.device("bo").with("peer", ana.listen).start();
    try (Line atAna = ana.connect().join();
        Line atBo = bo.connect().join()) {
      atAna.awaitMembers(2);
      atBo.awaitMembers(2);
      assertThat(revoke("thief", ana)).contains("1 peer has taken it from ana");
    }
  }

  @Test
  void theCommandFailsWithoutItsPeersReceipts() throws Exception {
    machine = new Machine(directory);
    Device ana = machine.device("ana").start();
    Device bo = machine.device("bo").with("peer", ana.listen).start();
    Path file = directory.resolve("thief.revocation");
    CredentialFiles.saveRevocation(file, machine.ca().revokeUnchecked("thief"));
    String[] announce = {
      machine.launcher, "ca", "announce", file.toString(), "--socket=" + ana.socket
    };
    try (Line atAna = ana.connect().join();
        Line _ = bo.connect().join()) {
      atAna.awaitMembers(2);
      bo.kill();
      atAna.awaitMembers(1);

      Ended ended = machine.run("", announce);

      assertThat(ended.output()).contains("no peer has taken it", "announce it");
      assertThat(ended.status()).isOne();
    }
  }

  /** Returns what the command printed. */
  private String revoke(String name, Device messenger) throws Exception {
    return revoke(name, messenger, 0);
  }

  private String revoke(String name, Device messenger, int exitStatus) throws Exception {
    Path ca = directory.resolve("ca");
    CredentialFiles.saveCa(ca, machine.ca());
    Ended ended =
        machine.run(
            "",
            machine.launcher,
            "ca",
            "revoke",
            ca.toString(),
            name,
            "--out=" + directory,
            "--socket=" + messenger.socket);
    assertThat(ended.status()).as(ended.output()).isEqualTo(exitStatus);
    return ended.output();
  }

  private Device startYearsOff(Device device, int years) throws Exception {
    device.environment.putAll(
        Map.of(
            "LD_PRELOAD",
            LIBFAKETIME,
            "FAKETIME",
            "%+dy".formatted(years),
            "FAKETIME_DONT_FAKE_MONOTONIC",
            "1",
            "FAKETIME_FORCE_MONOTONIC_FIX",
            "0"));
    String ready =
        device.start().log().lines().filter(l -> l.contains(" ready ")).findFirst().orElseThrow();
    assertThat(Integer.parseInt(ready.substring(0, 4)) - Year.now().getValue())
        .as("how far its clock is off")
        .isBetween(years - 1, years + 1);
    return device;
  }
}
