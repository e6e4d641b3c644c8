package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import harrow.client.Send;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as scripts run them, where the exit status is all that anyone looks at. */
@Timeout(120)
class ScriptsIT {
  @TempDir Path directory;
  @AutoClose private Machine machine;
  @AutoClose private Line member;
  private Device ana;

  @BeforeEach
  void startANode() throws Exception {
    machine = new Machine(directory);
    ana = machine.device("ana").start();
    member = ana.connect().join();
    member.awaitMembers(1);
  }

  @Test
  void aMessageThatLooksLikeAnOptionIsSentOrFails() throws Exception {
    for (String text : List.of("-help is on its way", "-Valley is closed", "-h", "--version")) {
      Ended ended = shell("harrow pub ops --min-members 1 '" + text + "'");
      assertThat(ended.status()).as(text).isNotZero();
      assertThat(ended.output()).hasLineCount(1);
    }
    assertThat(shell("echo lost | harrow pub ops --min-members 1 --whole words").status())
        .isNotZero();
    assertSends("harrow pub ops --min-members 1 -- -h", "-h");
    assertSends("harrow pub ops --min-members 1 -5 degrees", "-5 degrees");
    assertThat(shell("harrow pub --help").status()).isZero();
  }

  @Test
  void whatPubSendsWithAPriorityOrAViewIsDelivered() throws Exception {
    assertSends("harrow pub ops --min-members 1 --priority urgent first", "first");
    Ended refused = shell("harrow pub ops --view 0123 lost");
    assertThat(refused.status()).isNotZero();
    assertThat(refused.output()).hasLineCount(1).startsWith("refused: it was only for view 0123");
    String view =
        shell("harrow pub ops --min-members 1 --json second")
            .output()
            .replaceAll("(?s).*\"view\":\"(\\w+)\".*", "$1");
    assertThat(member.await("message").get("text").asText()).isEqualTo("second");
    assertSends("harrow pub ops --min-members 1 --view " + view + " third", "third");
  }

  @Test
  void pubFailsIfNoOtherMemberHoldsItThoughClientsHereDo() throws Exception {
    Ended ended = shell("harrow pub ops anyone");
    assertThat(ended.status()).isOne();
    assertThat(ended.output()).contains("1 message may have reached nobody else in ops");
    assertThat(member.await("message").get("text").asText()).isEqualTo("anyone");
  }

  @Test
  void textIsSentAsItWasGivenOrRefused() throws Exception {
    String absent = "unset LC_ALL LC_CTYPE; export LANG=xx_XX.UTF-8; ";
    assertThat(shell(absent + "harrow pub ops --min-members 1 $'caf\\351'").status()).isOne();
    assertThat(shell(absent + "echo $'caf\\351' | harrow chat ops").status()).isOne();
    assertSends(absent + "harrow pub ops --min-members 1 $'caf\\303\\251'", "caf\u00e9");
    assertSends(absent + "echo $'caf\\303\\251' | harrow chat ops", "caf\u00e9");
  }

  @Test
  void outputThatCannotBeWrittenIsAnErrorUnlessItsReaderHasSeenEnough() throws Exception {
    for (Ended full :
        List.of(
            subHearing("harrow sub ops > /dev/full", "x"), shell("harrow status > /dev/full"))) {
      assertThat(full.status()).isOne();
      assertThat(full.output()).contains("cannot write the output: No space left on device");
    }
    assertThat(subHearing("exec > >(true); wait $!; harrow sub ops", "x").status()).isZero();
  }

  @Test
  void aReaderThatHasSeenEnoughIsNoErrorInAnyLanguage() throws Exception {
    Ended ended = shell("exec > >(true); wait $!; LC_ALL=C.UTF-8 LANGUAGE=de harrow status");
    assertThat(ended.status()).as(ended.output()).isZero();
  }

  @Test
  void aSocketInTmpIsUsedOnlyIfItsDirectoryIsTheUsersAlone() throws Exception {
    Path place = Files.createTempDirectory(Path.of("/tmp"), "harrow-");
    Path socket = Files.createSymbolicLink(place.resolve("harrow.sock"), ana.socket);
    String user = place.getFileName().toString().substring("harrow-".length());
    String pub = "USER=%s HARROW_SOCKET=%s harrow pub ops --min-members 1 ".formatted(user, socket);
    try {
      assertThat(shell(pub + "secret").status()).isZero();
      Files.setPosixFilePermissions(place, PosixFilePermissions.fromString("rwxrwxrwx"));
      assertThat(shell(pub + "secret").output()).contains("not private");
      Files.setPosixFilePermissions(place, PosixFilePermissions.fromString("rwx------"));
      // The directory is now somebody else's, as the command sees it.
      assertThat(shell("HARROW_JAVA_OPTS=-Duser.name=victim " + pub + "secret").output())
          .contains("not private");
    } finally {
      Files.delete(socket);
      Files.delete(place);
    }
  }

  @Test
  void aDirectoryInTmpThatTheNodeMadeForItsSocketIsTrusted() throws Exception {
    Path place = Files.createTempDirectory(Path.of("/tmp"), "harrow-");
    Files.delete(place);
    Path socket = place.resolve("harrow.sock");
    String user = place.getFileName().toString().substring("harrow-".length());
    String node = String.join("' '", machine.device("ben").with("socket", socket).command());
    Path log = directory.resolve("log");
    try {
      machine.start(log, bash("umask 002; exec '" + node + "'"));
      while (!Files.readString(log).contains(" ready ")) {
        Thread.sleep(20);
      }
      Ended ended = shell("USER=%s harrow status --socket %s".formatted(user, socket));
      assertThat(ended.status()).as(ended.output()).isZero();
    } finally {
      Files.deleteIfExists(socket);
      Files.deleteIfExists(place);
    }
  }

  @Test
  void aTabThatIsTypedInChatIsSent() throws Exception {
    Path output = directory.resolve("screen");
    Process chat =
        machine.start(
            output,
            bash("TERM=xterm script -qec 'stty cols 120 rows 30; harrow chat ops' /dev/null"));
    while (!Files.readString(output).contains("> ")) {
      Thread.sleep(20);
    }
    chat.getOutputStream().write("12\t5\r".getBytes(UTF_8));
    chat.getOutputStream().flush();
    assertThat(member.await("message").get("text").asText()).isEqualTo("12\t5");
    chat.descendants().forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void subShowsAValuesKeyAndItsClearing() throws Exception {
    Path output = directory.resolve("values");
    Process sub = machine.start(output, bash("harrow sub ops --from --count 2 2>&1"));
    while (Files.readString(output).isEmpty()) {
      Thread.sleep(20);
    }
    try (Mirror author = new Mirror(ana.socket)) {
      author.put(Mirror.of("north-bridge", "closed"));
      author.put(Mirror.of("north-bridge", "closed").clearing());
    }
    assertThat(sub.waitFor()).isZero();
    assertThat(output)
        .content()
        .containsSubsequence("north-bridge = closed", "north-bridge is cleared");
  }

  @Test
  void aPausedProgramIsNotToldThatAnExpiredValueOrMessageIsFresh() throws Exception {
    Path output = directory.resolve("late");
    Process sub = machine.start(output, bash("exec harrow sub ops --json --count 2"));
    while (!Files.readString(output).contains("view")) {
      Thread.sleep(20);
    }
    assertThat(shell("kill -STOP " + sub.pid()).status()).isZero();
    try (Mirror author = new Mirror(ana.socket)) {
      author.put(Mirror.of("gate", "open").expiringAfter(Duration.ofSeconds(1)));
      author
          .client
          .keeping()
          .send(Send.text("ops", "cross"), Duration.ofSeconds(1))
          .join()
          .outcome()
          .join();
    }
    Thread.sleep(2000);
    assertThat(shell("kill -CONT " + sub.pid()).status()).isZero();

    assertThat(sub.waitFor()).isZero();
    assertThat(Files.readAllLines(output))
        .filteredOn(line -> line.contains("expires_ms"))
        .hasSize(2)
        .allMatch(line -> line.contains("\"expires_ms\":0"));
  }

  @Test
  void netcheckFailsForADeadNodeWhoseAddressAnotherHasTaken() throws Exception {
    Device cho = machine.device("cho").with("peer", ana.listen).with("group", "ops").start();
    member.awaitMembers(2);
    cho.kill();
    member.awaitMembers(1);
    machine
        .device("dan")
        .with("listen", cho.listen)
        .with("peer", ana.listen)
        .with("group", "ops")
        .start();
    member.awaitMembers(2);

    Ended checked = shell("harrow netcheck cho");
    assertThat(checked.status()).isOne();
    assertThat(checked.output()).contains("cho at " + cho.listen + ": no answer");
  }

  @Test
  void subEndsWellAfterItsCountThoughMoreIsComing() throws Exception {
    Path output = directory.resolve("told");
    Process sub = machine.start(output, bash("harrow sub ops --count 2 > '" + directory + "/got'"));
    while (!Files.readString(output).contains("You are")) {
      Thread.sleep(20);
    }
    member.send("one").send("two").send("three");
    assertThat(sub.waitFor()).isZero();
    assertThat(directory.resolve("got")).hasContent("one\ntwo\n");
  }

  @Test
  void aNodeThatHasMetNoMemberDoesNotClaimToKnowWhoIsMissing() throws Exception {
    assertThat(shell("harrow status").output()).contains("others may be missing");
  }

  @Test
  void statusSaysWhereEachMemberIs() throws Exception {
    assertThat(shell("harrow status --json").output())
        .contains("\"addresses\":{\"ana\":\"" + ana.listen + "\"}");
  }

  @Test
  void aNodeThatHasNoRoomForAClientIsNotCalledStopped() throws Exception {
    List<Line> crowd = new ArrayList<>();
    try {
      while (crowd.size() < 255) {
        crowd.add(ana.connect());
      }
      for (String verb : List.of("status", "pub ops hi", "ca announce ben.revocation")) {
        Ended ended = shell("harrow " + verb);
        assertThat(ended.status()).isOne();
        assertThat(ended.output()).hasLineCount(1).contains("already has 256 clients");
      }
    } finally {
      for (Line line : crowd) {
        line.close();
      }
    }
  }

  /** Runs a script that has a sub in it, which is sent the text once it has joined. */
  private Ended subHearing(String script, String text) throws Exception {
    Path output = Files.createTempFile(directory, "output", "");
    Process sub = machine.start(output, bash(script));
    while (!Files.readString(output).contains("You are")) {
      Thread.sleep(20);
    }
    member.send(text);
    return new Ended(sub.waitFor(), Files.readString(output));
  }

  private void assertSends(String script, String text) throws Exception {
    Ended ended = shell(script);
    assertThat(ended.status()).as(ended.output()).isZero();
    assertThat(member.await("message").get("text").asText()).isEqualTo(text);
  }

  private Ended shell(String script) throws Exception {
    return machine.run("", bash(script));
  }

  private String[] bash(String script) {
    String path = Path.of(machine.launcher).toAbsolutePath().getParent().toString();
    String exports = "export PATH='%s':$PATH HARROW_SOCKET='%s'; ".formatted(path, ana.socket);
    return new String[] {"bash", "-o", "pipefail", "-c", exports + script};
  }
}
