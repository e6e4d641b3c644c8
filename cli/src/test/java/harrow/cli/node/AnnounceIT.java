package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A revocation that shuts nobody out must not look like success. */
@Timeout(120)
class AnnounceIT {
  @TempDir Path directory;
  @AutoClose private Machine machine;
  private Device ana;
  private Device ben;
  private Path signer;

  @BeforeEach
  void enrol() throws Exception {
    machine = new Machine(directory);
    ana = machine.device("ana");
    ben = machine.device("ben").with("peer", ana.listen);
    machine.device("thief");
    signer = directory.resolve("ca");
    CredentialFiles.saveCa(signer, machine.ca());
  }

  @Test
  void anOldCopyOfADeputyShutsOutWhatItHasForgotten() throws Exception {
    CertificateAuthority deputy = useADeputy();
    EarlierAuthority.revoke(deputy, "ben");
    try (Line atAna = ana.start().connect().join();
        Line _ = startBenFrom(deputy)) {
      atAna.awaitMembers(2);

      assertThat(revoke("ben").status()).isZero();
      atAna.awaitMembers(1);
      assertThat(harrow("status").output()).contains("Revoked: ben");
    }
  }

  @Test
  void andACredentialBeyondItsWarrantWhichAnEarlierVersionsFileMisses() throws Exception {
    Path narrow = directory.resolve("narrow.revocation");
    CredentialFiles.saveRevocation(narrow, EarlierAuthority.revoke(useADeputy(), "ben"));
    try (Line atAna = ana.start().connect().join();
        Line _ = startBenFrom(machine.ca())) {
      atAna.awaitMembers(2);

      assertThat(harrow("ca", "announce", narrow.toString()).output())
          .contains("warning", "NOT shut out");
      assertThat(harrow("status").output())
          .contains("ben (generation 1100)")
          .doesNotContain("Revoked: ben");

      assertThat(revoke("ben").status()).isZero();
      atAna.awaitMembers(1);
      assertThat(harrow("status").output()).contains("Revoked: ben");
    }
  }

  private Line startBenFrom(CertificateAuthority issuer) throws Exception {
    Path later = directory.resolve("later");
    CredentialFiles.saveIdentity(
        later, EarlierAuthority.issue(issuer, "ben", List.of("ops"), Entropy.system()));
    return ben.with("credentials", later).start().connect().join();
  }

  @Test
  void aNodesOwnRevocationGoesLastAndAfterItNoOtherIsTaken() throws Exception {
    try (Line atAna = ana.start().connect().join();
        Line atBen = ben.start().connect().join()) {
      atAna.awaitMembers(2);
      atBen.awaitMembers(2);

      assertThat(revoke("ana", "thief").output())
          .containsSubsequence(
              "has taken " + directory + "/thief", "has taken " + directory + "/ana");
      atBen.awaitMembers(1);
      assertThat(atBen.status().get("revoked").toString()).contains("ana", "thief");

      Ended late = revoke("ben");
      assertThat(late.status()).isOne();
      assertThat(late.output()).contains("ana is itself revoked");
      assertThat(harrow("status").output()).contains("this node's credential is revoked");
    }
  }

  @Test
  void aFileThatFailsDoesNotKeepTheOthersFromTheNode() throws Exception {
    Path obstacle = ana.state.resolve("memory.new/obstacle");
    Files.createDirectories(obstacle);
    ana.start();
    Ended unsaved = revoke("ben", "thief");
    assertThat(unsaved.status()).isOne();
    assertThat(unsaved.output())
        .contains("ben.revocation: it is in force", "thief.revocation: it is in force");

    Files.delete(obstacle);
    Ended damaged =
        harrow("ca", "announce", directory + "/absent", directory + "/thief.revocation");
    assertThat(damaged.status()).isOne();
    assertThat(damaged.output()).contains("absent", "has taken " + directory + "/thief");
  }

  /** Opening a pipe that nobody writes to never returns. */
  @Test
  void norDoesADiskThatHangs() throws Exception {
    try (Line atAna = ana.start().connect()) {
      assertThat(machine.run("", "mkfifo", ana.home + "/revocations").status()).isZero();
      Path output = directory.resolve("output");
      machine.start(
          output,
          machine.launcher,
          "ca",
          "revoke",
          directory + "/ca",
          "ben",
          "thief",
          "--out=" + directory,
          "--socket=" + ana.socket);

      while (!atAna.status().get("revoked").toString().contains("thief")) {
        Thread.sleep(50);
      }
      // Both are in force before the command has lost its patience.
      for (int look = 0; look < 100 && !Files.readString(output).contains("waiting"); look++) {
        Thread.sleep(50);
      }
      assertThat(output).content().contains("waiting for ana's disk");
    }
  }

  @Test
  void endingADeputyBlamesNobodyForTheDeviceThatIsKept() throws Exception {
    String keep = "--keep=" + ben.home;
    for (String verb :
        List.of(
            "appoint %s/ca north --out %1$s --groups ops ben",
            "revoke %s/ca --deputy north --out %1$s " + keep)) {
      machine.run("", (machine.launcher + " ca " + verb.formatted(directory)).split(" "));
    }
    try (Line atAna = ana.start().connect().join();
        Line _ = ben.start().connect().join()) {
      atAna.awaitMembers(2);

      Ended ended = revoke("--deputy=north", keep);
      assertThat(ended.output()).doesNotContain("NOT shut out");
      assertThat(ended.status()).isZero();
      assertThat(ben.connect().status().get("revoked_up_to").get("ben").asInt()).isEqualTo(1098);
    }
  }

  @Test
  void norForOneThatWasIssuedAgainToOutlastIt() throws Exception {
    for (String verb :
        List.of(
            "appoint %s/ca north --out %1$s --groups ops ben north-01",
            "issue %s/ca --out %1$s --groups ops* ben")) {
      String line = machine.launcher + " ca " + verb.formatted(directory);
      assertThat(machine.run("", line.split(" ")).status()).isZero();
    }
    try (Line atAna = ana.start().connect().join();
        Line atBen = ben.start().connect().join()) {
      atAna.awaitMembers(2);

      Ended ended = revoke("--deputy=north");
      assertThat(ended.output()).doesNotContain("NOT shut out", "old copy", "warning");
      assertThat(ended.status()).isZero();
      assertThat(atBen.status().get("revoked_up_to").get("ben").asInt()).isEqualTo(1098);
    }
  }

  /** Each answer takes a tenth of a second, and the last file must not wait for all of them. */
  @Test
  void manyShortWaitsDoNotAddUp() throws Exception {
    List<String> line = new ArrayList<>(List.of(machine.launcher, "ca", "announce"));
    for (int i = 0; i < 100; i++) {
      Path file = directory.resolve("lost-" + i + ".revocation");
      CredentialFiles.saveRevocation(file, machine.ca().revokeUnchecked("lost-" + i));
      line.add(file.toString());
    }
    Path slow = directory.resolve("slow.sock");
    line.add("--socket=" + slow);
    try (Line atAna = ana.start().connect();
        SlowSocket socket = new SlowSocket(slow, ana.socket, 100)) {
      machine.start(directory.resolve("output"), line.toArray(String[]::new));

      while (!atAna.status().get("revoked").toString().contains("lost-99")) {
        Thread.sleep(50);
      }
      assertThat(socket.mostDelays()).isLessThan(99);
    }
  }

  /** Not even the first save ends, and the files are more than a node serves clients. */
  @Test
  void noFileWaitsForAnothersSave() throws Exception {
    List<String> line = new ArrayList<>(List.of(machine.launcher, "ca", "announce"));
    for (int i = 0; i < 600; i++) {
      Path file = directory.resolve("lost-" + i + ".revocation");
      CredentialFiles.saveRevocation(file, machine.ca().revokeUnchecked("lost-" + i));
      line.add(file.toString());
    }
    line.add("--socket=" + ana.socket);
    try (Line atAna = ana.start().connect()) {
      assertThat(machine.run("", "mkfifo", ana.home + "/revocations").status()).isZero();
      machine.start(directory.resolve("output"), line.toArray(String[]::new));

      for (int look = 0; look < 200 && atAna.status().get("revoked").size() < 600; look++) {
        Thread.sleep(100);
      }
      assertThat(atAna.status().get("revoked").size()).isEqualTo(600);
    }
  }

  private CertificateAuthority useADeputy() throws Exception {
    var deputy = machine.ca().appoint(List.of("ben"), List.of("ops"), Entropy.system());
    signer = directory.resolve("deputy");
    CredentialFiles.saveCa(signer, deputy);
    return deputy;
  }

  private Ended revoke(String... words) throws Exception {
    List<String> line =
        new ArrayList<>(List.of("ca", "revoke", signer.toString(), "--out=" + directory));
    line.addAll(List.of(words));
    return harrow(line.toArray(String[]::new));
  }

  private Ended harrow(String... words) throws Exception {
    List<String> line = new ArrayList<>(List.of(machine.launcher));
    line.addAll(List.of(words));
    line.add("--socket=" + ana.socket);
    return machine.run("", line.toArray(String[]::new));
  }
}
