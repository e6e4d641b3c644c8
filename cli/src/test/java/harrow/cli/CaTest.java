package harrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.crypto.Revocation;
import harrow.node.fleet.AssignmentFiles;
import harrow.node.fleet.Assignments;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In these command lines, {@code ~} is a directory of the test's own. */
class CaTest {
  private record Run(int exit, String out, String err) {}

  @TempDir Path home;

  @BeforeEach
  void enrolAnaAndBen() {
    succeed("init ~/ca");
    succeed("issue ~/ca --groups ops-* --groups medics --out ~/keys ana ben");
  }

  @Test
  void issuedDirectoriesAreReadyForANode() throws IOException {
    assertThat(identity("keys/ana").credential().grants()).containsExactly("ops-*", "medics");
    assertThat(succeed("show ~/keys/ben"))
        .containsPattern("name +ben")
        .containsPattern("groups +ops-\\* medics");
    assertThat(show("~/keys/ana/credential").get("authority"))
        .isEqualTo(show("~/ca").get("fingerprint"));
  }

  @Test
  void aKeyMadeOnTheDeviceIsEnrolledWithoutItsSecretMoving() throws IOException {
    String made = succeed("request --out ~/device cleo");
    Files.copy(home.resolve("device/cleo/request"), home.resolve("carried"));
    assertThat(made).contains(show("~/carried").get("fingerprint").asText());

    succeed("sign ~/ca --groups medics --out ~/signed ~/carried");
    assertThat(home.resolve("signed/cleo").toFile().list())
        .containsExactlyInAnyOrder("credential", "authority", "pass", "peers");
    for (String file : List.of("credential", "authority")) {
      Files.copy(home.resolve("signed/cleo/" + file), home.resolve("device/cleo/" + file));
    }
    assertThat(identity("device/cleo").credential().grants("medics")).isTrue();
  }

  @Test
  void aRevokedNamesReplacementGetsANewOne() throws IOException {
    assertThat(succeed("revoke ~/ca ben --out ~")).contains("no node knows yet");
    assertThat(show("~/ca").get("revoked")).hasToString("[\"ben\"]");
    assertThat(show("~/ben.revocation --authority ~/keys/ana").get("name").asText())
        .isEqualTo("ben");
    assertThat(revocationOfBen().covers(identity("keys/ben").credential())).isTrue();

    succeed("request --out ~/device ben");
    for (String line :
        List.of(
            "issue ~/ca --groups medics --out ~/new ben",
            "issue ~/ca --groups medics --out ~/keys ben",
            "sign ~/ca --groups medics --out ~/new ~/device/ben/request",
            "appoint ~/ca north --groups medics --out ~ ben")) {
      assertThat(run(line).err()).hasLineCount(1).contains("never used again", "such as ben-2");
    }
    succeed("issue ~/ca --groups medics --out ~/new ben-2");
  }

  @Test
  void issuingANameAgainSignsItsKeyWhereverThatIs() throws IOException {
    String key = Files.readString(home.resolve("keys/ben/device.key"));
    assertThat(run("issue ~/ca --groups boats --out ~/keys ben").err()).contains("stays valid");
    assertThat(identity("keys/ben").credential().grants()).containsExactly("boats");

    assertThat(run("issue ~/ca --groups medics --out ~/new ben").out()).contains("has no key");
    assertThat(home.resolve("new/ben").toFile().list())
        .containsExactlyInAnyOrder("credential", "authority", "pass", "peers");
    copy("new/ben", "keys/ben");
    assertThat(identity("keys/ben").credential().grants()).containsExactly("medics");
    assertThat(identity("keys/ben").pass()).isPresent();
    assertThat(home.resolve("keys/ben/device.key")).hasContent(key);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierVersionsLedgerLearnsTheKeyFromWhatItIssuedOrFromTheDevice(boolean hasIssued)
      throws IOException {
    Files.writeString(home.resolve("ca/ledger"), "ana 0 valid\nben 0 valid\n");
    String issue = "issue ~/ca --groups boats --out ~/new ben";
    if (!hasIssued) {
      Files.delete(home.resolve("ca/issued"));
      assertThat(run(issue).err()).hasLineCount(1).contains("the device's file `credential`");
      Files.createDirectories(home.resolve("new/ben"));
      copy("keys/ben/credential", "new/ben/credential");
    }

    assertThat(run(issue).exit()).isZero();

    copy("new/ben", "keys/ben");
    assertThat(identity("keys/ben").credential().grants()).containsExactly("boats");
  }

  @Test
  void butItNeverSignsAKeyThatThatVersionHadRevoked() throws IOException {
    Files.writeString(home.resolve("ca/ledger"), "ben 100 valid\n");

    assertThat(run("issue ~/ca --groups boats --out ~/keys ben").err())
        .contains("revoked or replaced");
    assertThat(identity("keys/ben").credential().generation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--unlisted", "--generation 0"})
  void revokingAnUnknownNameWarnsThatItMayBeMistyped(String option) {
    succeed("revoke ~/ca ben --out ~ " + option);
    assertThat(run("revoke ~/ca bne --out ~ " + option).err()).contains("check the name");
  }

  @Test
  void aRequestCannotOverwriteAnotherDevicesCredential() throws IOException {
    succeed("request --out ~/impostor ana");
    assertThat(run("sign ~/ca --groups * --out ~/keys ~/impostor/ana/request").err())
        .contains("has another key");
    assertThat(identity("keys/ana").credential().grants()).containsExactly("ops-*", "medics");
  }

  @Test
  void norDoesAnIssueOverwriteAnotherKey() throws IOException {
    succeed("request --out ~/device ana");
    succeed("request --out ~/device cleo");
    JsonNode before = show("~/ca");

    assertThat(run("issue ~/ca --groups a --out ~/device ana").err()).contains("holds another key");
    assertThat(run("issue ~/ca --groups a --out ~/device dan cleo").err())
        .contains("never overwritten");

    assertThat(show("~/ca")).isEqualTo(before);
    assertThat(home.resolve("device").toFile().list()).containsExactlyInAnyOrder("ana", "cleo");
  }

  @Test
  void anAuthorityWhoseKeyIsKeptElsewhereIsLeftAlone() throws IOException {
    JsonNode before = show("~/ca");
    succeed("init ~/other");
    succeed("request --out ~/device ca");
    Files.move(home.resolve("ca/authority.key"), home.resolve("stick"));

    assertThat(run("revoke ~/ca ben").err()).contains("put authority.key back");
    assertThat(run("init ~/ca").err()).contains("put authority.key back");
    assertThat(run("issue ~/other --groups a --out ~ ca").exit()).isOne();
    assertThat(run("sign ~/other --groups a --out ~ ~/device/ca/request").exit()).isOne();
    Files.move(home.resolve("stick"), home.resolve("ca/authority.key"));
    assertThat(show("~/ca")).isEqualTo(before);
  }

  @Test
  void theKeyAndTheLedgerAreAWholeBackup() throws IOException {
    JsonNode before = show("~/ca");
    Files.delete(home.resolve("ca/authority"));
    assertThat(show("~/ca")).isEqualTo(before);
    assertThat(run("init ~/ca").err()).contains("already holds an authority");
    succeed("revoke ~/ca ben --out ~");
  }

  @Test
  void anInitThatFailsCanBeRunAgain() throws IOException {
    Path obstacle = Files.createDirectories(home.resolve("new/authority/obstacle"));
    assertThat(run("init ~/new").exit()).isOne();
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    succeed("init ~/new");
    succeed("issue ~/new --groups a --out ~/keys cleo");
  }

  @Test
  void ofTwoCommandsThatBothFoundNoKeyTheSecondFails() throws IOException {
    String key = Files.readString(home.resolve("keys/ana/device.key"));
    assertThatThrownBy(
            () -> CredentialFiles.saveIdentity(home.resolve("keys/ana"), identity("keys/ben")))
        .hasMessageContaining("never overwritten");
    assertThat(home.resolve("keys/ana/device.key")).hasContent(key);
    assertThat(identity("keys/ana").name()).isEqualTo("ana");
  }

  @Test
  void everyDirectoryThatChangesIsSynced() throws IOException {
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      succeed("issue ~/ca --groups a --out ~/new cleo");
      recording.dump(home.resolve("recording"));
    }
    assertThat(RecordingFile.readAllEvents(home.resolve("recording")))
        .map(event -> Path.of(event.getString("path")))
        .contains(home, home.resolve("ca"), home.resolve("new"), home.resolve("new/cleo"));
  }

  @Test
  void anIssueThatIsKilledLeavesNoKeyWithoutItsOtherFiles() throws Exception {
    Path out = Files.createDirectories(home.resolve("new/cleo"));
    List<String> made = new ArrayList<>();
    try (WatchService watcher = out.getFileSystem().newWatchService()) {
      out.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      succeed("issue ~/ca --groups a --out ~/new cleo");
      while (!made.contains("device.key")) {
        WatchKey changes = watcher.take();
        changes.pollEvents().forEach(event -> made.add(event.context().toString()));
        changes.reset();
      }
    }

    assertThat(made.subList(0, made.indexOf("device.key")))
        .contains("credential", "authority", "pass", "peers");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init ~/ca                                         | already holds an authority
          init ~/keys/ana                                   | belongs to a device
          issue ~/none --groups a --out ~/keys cleo         | harrow ca init
          issue ~/ca --out ~/keys cleo                      | --groups
          revoke ~/ca --out ~ ben --rest-lost               | go with --deputy
          issue ~/ca --groups a --out ~/keys cleo ../dan    | is not a node's name
          issue ~/ca --groups a/b --out ~/keys cleo         | is not a group pattern
          request --out ~/keys ana                          | never overwritten
          sign ~/ca --groups a ~/keys/ana/credential        | is not a Harrow request file
          revoke ~/ca                                       | name a device
          revoke ~/ca --out ~ ben bne                       | issued nothing to 'bne'
          announce --socket ~/no.sock ~/ben.revocation      | no node is running
          show ~/keys/ana/device.key                        | is not a credential
          show ~/nothing                                    | no such file
          """)
  void aMistakeGetsOneLineAndChangesNothing(String line, String advice) throws IOException {
    JsonNode before = show("~/ca");
    Run run = run(line);

    assertThat(run.exit()).isNotZero();
    assertThat(run.err()).hasLineCount(1).contains(advice);
    assertThat(show("~/ca")).isEqualTo(before);
    assertThat(home.resolve("keys").toFile().list()).containsExactlyInAnyOrder("ana", "ben");
  }

  @Test
  void aLockedKeySignsOnlyWithItsPassphraseHoweverThatWasSaved() throws IOException {
    String open = Files.readString(home.resolve("ca/authority.key"));
    JsonNode before = show("~/ca");
    Files.writeString(home.resolve("right"), "r\u00edo grande");
    Files.writeString(home.resolve("windows"), "\ufeffri\u0301o grande \r\n");
    Files.writeString(home.resolve("wrong"), "rio grande");
    succeed("passphrase ~/ca --new-passphrase-file ~/right");
    assertThat(home.resolve("ca/authority.key")).content().startsWith("harrow-locked-");

    String issue = "issue ~/ca --groups ops --out ~/keys cho";
    assertThat(run(issue).err()).hasLineCount(1).contains("a passphrase is needed");
    assertThat(run(issue + " --passphrase-file ~/wrong").err())
        .hasLineCount(1)
        .contains("is wrong");
    assertThat(run("init ~/ca").err()).contains("already holds an authority");
    assertThat(show("~/ca")).isEqualTo(before);
    succeed(issue + " --passphrase-file ~/windows");
    succeed("passphrase ~/ca --remove --passphrase-file ~/right");
    assertThat(home.resolve("ca/authority.key")).hasContent(open);
  }

  @Test
  void aDeputySaysWhatItMayNotDo() throws IOException {
    succeed("appoint ~/ca north --groups ops-* --out ~ ben cho");
    assertThat(run("issue ~/north --groups medics --out ~/keys cho").err()).contains("only ops-*");
    assertThat(run("issue ~/north --groups ops-1 --out ~/keys cho dev").err())
        .contains("for 'dev'");
    assertThat(run("revoke ~/north --out ~ --credential ~/keys/ana/credential").err())
        .contains("not appointed for 'ana'");
    assertThat(run("appoint ~/north south --groups ops-1 --out ~ cho").err())
        .contains("only the authority");
    assertThat(run("revoke ~/ca --out ~ --deputy south").err()).contains("no deputy called south");
    assertThat(show("~/north").get("enrolled")).hasToString("[\"ben\"]");

    Path record = home.resolve("ca/deputies/north");
    Files.write(record, Files.readAllLines(record).subList(0, 2));
    assertThat(run("revoke ~/ca --out ~ --deputy north").err()).contains("is damaged");
  }

  @Test
  void aDeputyNamesTheGrantThatIsInItsWay() {
    succeed("appoint ~/ca north --groups evac-*,ops-* --out ~ ana");

    assertThat(run("grant ~/north --groups evac-1 ~/keys/ana").err()).contains("also have medics:");
    succeed("grant ~/ca --groups evac-1 ~/keys/ana");
  }

  @Test
  void aDeputyEndsOnlyOnceEachOfItsNamesIsKeptOrLost() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ben cho dev eve");
    succeed("issue ~/north --groups ops --out ~/keys cho");
    JsonNode before = show("~/ca");
    String end = "revoke ~/ca --deputy north --out ~ ";

    assertThat(run(end + "--keep ben --lost dev").err()).contains("what becomes of cho, eve:");
    assertThat(run(end + "--keep ben cho --rest-lost").err()).contains("no credential of 'cho'");
    assertThat(run(end + "--keep ben --lost ben --rest-lost").err()).contains("cannot be kept");
    assertThat(run(end + "--keep ~/keys/ana --rest-lost").err())
        .contains("not one of the deputy's");
    assertThat(show("~/ca")).isEqualTo(before);
    assertThat(home.resolve("ben.revocation")).doesNotExist();

    succeed(end + "--keep ben ~/keys/cho --lost dev eve");

    assertThat(show("~/ca").get("revoked")).hasToString("[\"dev\",\"eve\"]");
    for (String name : List.of("ben", "cho")) {
      var held = identity("keys/" + name).credential();
      copy(name, "keys/" + name);
      var next = identity("keys/" + name).credential();
      assertThat(revocationOf(name).covers(held) && revocationOf(name).spares(held)).isTrue();
      assertThat(revocationOf(name).covers(next)).isFalse();
      assertThat(next.grants()).isEqualTo(held.grants());
    }
  }

  @Test
  void withNoListItKeepsJustWhatTheAuthorityHasIssuedSince() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ana ben cho");
    var held = identity("keys/ben").credential();
    assertThat(run("issue ~/ca --groups ops --out ~/keys ben").exit()).isZero();

    assertThat(succeed("revoke ~/ca --deputy north --out ~")).contains("for ever: ana cho");

    assertThat(show("~/ca").get("revoked")).hasToString("[\"ana\",\"cho\"]");
    assertThat(revocationOf("ana").generation()).isEqualTo(Revocation.FOR_EVER);
    assertThat(revocationOfBen().covers(held) && revocationOfBen().spares(held)).isTrue();
    assertThat(revocationOfBen().covers(identity("keys/ben").credential())).isFalse();
  }

  @Test
  void butItAsksAboutANameThatALaterDeputyHas() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ben cho");
    succeed("appoint ~/ca south --groups ops --out ~ cho");
    JsonNode before = show("~/ca");

    assertThat(run("revoke ~/ca --deputy north --out ~").err()).contains("what becomes of cho:");

    assertThat(show("~/ca")).isEqualTo(before);
  }

  @Test
  void aKeptDeviceKeepsAGrantThatItsOwnFileLacks() throws IOException {
    succeed("appoint ~/ca north --groups ops-* --out ~ ben");
    copy("keys/ben/credential", "on-the-device");
    succeed("grant ~/ca --groups boats ~/keys/ben");

    succeed("revoke ~/ca --deputy north --keep ~/on-the-device --out ~/ended");

    assertThat(show("~/ended/ben").get("groups").toString()).contains("boats");
  }

  @Test
  void andOneThatItsDeputyHasSentToIt() throws IOException {
    carryADeputysGrantToBen();

    succeed("revoke ~/ca --deputy north --keep ~/device/credentials/credential --out ~/ended");

    assertThat(show("~/ended/ben").get("groups").toString()).contains("boats");
  }

  @Test
  void andIfTheAuthorityWasNotShownThatInstallSaysSo() throws IOException {
    carryADeputysGrantToBen();
    succeed("revoke ~/ca --deputy north --keep ben --out ~/ended");

    assertThat(run("install ~/ended/ben --to ~/device").err())
        .contains("ben loses boats", "harrow ca grant");
  }

  private void carryADeputysGrantToBen() throws IOException {
    succeed("appoint ~/ca north --groups ops-*,medics,boats --out ~ ben");
    succeed("install ~/keys/ben --to ~/device");
    succeed("grant ~/north --groups boats ~/keys/ben");
    Identity ben = identity("keys/ben");
    new AssignmentFiles(home.resolve("device/credentials"), List.of(), ben, _ -> {})
        .save(new Assignments(Map.of(), Optional.of(ben.credential()), ""));
  }

  @Test
  void andAboutOneThatWasKeptAtAnEarlierDeputysEnd() {
    succeed("appoint ~/ca north --groups ops-* --out ~ ben");
    succeed("appoint ~/ca south --groups ops-* --out ~ ben");
    succeed("revoke ~/ca --deputy north --keep ben --out ~/first");

    assertThat(run("revoke ~/ca --deputy south --out ~/second").err())
        .contains("say what becomes of ben");
  }

  @Test
  void theEndOfALaterDeputySaysWhatAnEarlierOneLoses() throws IOException {
    succeed("appoint ~/ca north --groups ops-* --out ~ ana ben");
    succeed("appoint ~/ca south --groups ops-* --out ~ ben");

    assertThat(run("revoke ~/ca --deputy south --keep ben --out ~").err())
        .contains("north was appointed earlier", "can still revoke, for ben:");
    succeed("revoke ~/north ben --out ~/field");
    assertThat(revocationOfBen().endsSignerOf(revocationOf("field/ben"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"north middle", "middle north", "north south"})
  void anEndTakesThePlaceOfNoOtherThatItDoesNotRepeat(String ended) throws IOException {
    List<String> all = List.of("first", "north", "middle", "south");
    all.forEach(it -> succeed("appoint ~/ca " + it + " --groups ops-* --out ~ ben"));
    all.forEach(it -> succeed("revoke ~/" + it + " ben --out ~/by-" + it));

    for (String deputy : ended.split(" ")) {
      assertThat(run("revoke ~/ca --deputy " + deputy + " --keep ben --out ~/ended").exit())
          .isZero();
    }

    List<Revocation> ends = new ArrayList<>();
    for (String file : home.resolve("ended").toFile().list((_, it) -> it.endsWith("revocation"))) {
      ends.add(revocationOf("ended/" + file.replace(".revocation", "")));
    }
    for (String deputy : all) {
      Revocation its = revocationOf("by-" + deputy + "/ben");
      assertThat(ends.stream().anyMatch(it -> it.endsSignerOf(its)))
          .as(deputy)
          .isEqualTo(ended.contains(deputy));
    }
  }

  @Test
  void aRequestThatAnEarlierVersionMadeIsSigned() throws IOException {
    Files.writeString(
        home.resolve("request"),
        "harrow-request SwNhbmFz5QPqPlOVw01T4NAsJIy94aIHwpIuaWYecT9qoRU/Sxry/0or5wP0Ofopiy0VQ0RkZ51G7WGrsqf+oKnPECqtj9dgArifwsXtoGZHW9Laq7q5O3EHMGy8s7zPGhvNOqqxDHHOAAYZUdGOWvV+FYO0v9pWFOe9x328tZB2cBRrBw==\n");
    succeed("init ~/other");

    succeed("sign ~/other --groups medics --out ~/signed ~/request");
  }

  @Test
  void anAuthorityListsItsDeputies() throws IOException {
    succeed("appoint ~/ca north --groups ops-* --out ~ cho dev");
    succeed("appoint ~/ca south --groups medics --out ~ eve");
    succeed("revoke ~/ca --deputy north --out ~");

    assertThat(succeed("show ~/ca").lines())
        .endsWith(
            "deputy       north (revoked): groups ops-*; names cho dev",
            "deputy       south: groups medics; names eve");
    assertThat(show("~/ca").at("/deputies/1/names")).hasToString("[\"eve\"]");
  }

  @Test
  void aGrantWidensACredentialButNeverARevokedOne() throws IOException {
    Identity before = identity("keys/ana");
    assertThat(succeed("grant ~/ca --groups boats ~/keys/ana")).contains("the name `credential`");
    assertThat(succeed("grant ~/ca --groups boats ~/keys/ana")).contains("already");
    assertThat(
            before
                .widenedBy(identity("keys/ana").credential())
                .in("boats")
                .credential()
                .generation())
        .isOne();

    succeed("revoke ~/ca --out ~ ben");
    assertThat(run("grant ~/ca --groups boats ~/keys/ben").err()).contains("has been revoked");
    assertThat(identity("keys/ben").credential().generation()).isZero();
  }

  @Test
  void aRestartIsNotAdvisedWhereItWouldFailOrLoseAGroup() throws IOException {
    var narrower = identity("keys/ana").credential();
    var anothers = identity("keys/ben").credential();
    succeed("grant ~/ca --groups boats ~/keys/ana");
    Identity running = identity("keys/ana");

    assertThatThrownBy(() -> running.widenedBy(narrower)).hasMessageContaining("would lose them");
    assertThatThrownBy(() -> running.widenedBy(anothers))
        .hasMessageContaining("another name or key");
  }

  @Test
  void anOldCopyRevokesWhatItNeverSaw() throws IOException {
    copy("ca", "backup");
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    succeed("revoke ~/ca --deputy north --keep ben --out ~/keys");
    succeed("grant ~/ca --groups boats ~/keys/ben");

    succeed("revoke ~/backup ben --out ~");

    assertThat(revocationOfBen().covers(identity("keys/ben").credential())).isTrue();
  }

  @Test
  void endingADeputyNarrowsNoRevocation() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    copy("ca", "backup");
    succeed("revoke ~/ca ben --out ~");

    succeed("revoke ~/ca --deputy north --out ~");
    succeed("revoke ~/backup --deputy north --keep ben --out ~");

    assertThat(revocationOfBen().generation()).isEqualTo(Revocation.FOR_EVER);
  }

  @ParameterizedTest
  @CsvSource({"ben, --deputy north", "--deputy north, ben"})
  void norThatOfADeviceWhichWasIssuedAgainToOutlastIt(String first, String second)
      throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    assertThat(run("issue ~/ca --groups ops --out ~/keys ben").exit()).isZero();

    succeed("revoke ~/ca --out ~ " + first);
    succeed("revoke ~/ca --out ~ " + second);

    assertThat(revocationOfBen().covers(identity("keys/ben").credential())).isTrue();
  }

  @Test
  void norAnEarlierVersionsWhichTheLedgerDoesNotKnow() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ ben");
    assertThat(run("issue ~/ca --groups ops --out ~/keys ben").exit()).isZero();
    var stolen = identity("keys/ben").credential();
    CredentialFiles.saveRevocation(
        home.resolve("ben.revocation"),
        EarlierAuthority.revoke(CredentialFiles.loadCa(home.resolve("ca")), "ben"));

    assertThat(run("revoke ~/ca --deputy north --out ~").exit()).isZero();

    assertThat(revocationOfBen().covers(stolen)).isTrue();
  }

  @Test
  void anAppointmentThatFailsChangesNothing() throws IOException {
    JsonNode before = show("~/ca");
    String appoint = "appoint ~/ca north --groups * --out ~/stick ben";
    Files.createFile(home.resolve("stick"));
    assertThat(run(appoint).exit()).isOne();
    assertThat(show("~/ca")).isEqualTo(before);

    Files.delete(home.resolve("stick"));
    assertThat(run(appoint).exit()).isZero();
    succeed("grant ~/stick/north --groups boats ~/keys/ben");
  }

  @Test
  void oneThatWasKilledAfterItsRecordIsFinishedByTheNextRun() throws IOException {
    String ledger = Files.readString(home.resolve("ca/ledger"));
    String appoint = "appoint ~/ca north --groups ops --out ~ cho";
    succeed(appoint);
    Files.move(home.resolve("north"), home.resolve(".north.unfinished"));
    Files.writeString(home.resolve("ca/ledger"), ledger);

    assertThat(run(appoint + " dan").err()).contains("`--groups 'ops' cho`");
    assertThat(run(appoint + " --groups boats").exit()).isOne();
    succeed(appoint);

    succeed("issue ~/north --groups ops --out ~/keys cho");
    assertThat(show("~/ca").get("enrolled").toString()).contains("cho");
  }

  @Test
  void anIssueThatFailsCanBeRunAgain() throws IOException {
    String issue = "issue ~/ca --groups ops --out ~/new cho dan";
    Path obstacle = Files.createDirectories(home.resolve("new/dan/credential/obstacle"));
    assertThat(run(issue).exit()).isOne();

    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    assertThat(run(issue).exit()).isZero();
    assertThat(identity("new/cho").name() + identity("new/dan").name()).isEqualTo("chodan");
  }

  @Test
  void aDeputyThatHasLostItsWarrantsIsNoNewAuthority() throws IOException {
    succeed("appoint ~/ca north --groups ops --out ~ cho");
    Files.delete(home.resolve("north/warrants"));
    Files.delete(home.resolve("north/authority"));

    assertThat(run("issue ~/north --groups ops --out ~/keys cho").exit()).isOne();
  }

  @Test
  void anInitThatWasKilledAfterItsKeyCanBeRunAgain() throws IOException {
    Path obstacle = Files.createDirectories(home.resolve("new/authority/obstacle"));
    run("init ~/new");
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    // A kill would have left the key, which a failure takes away.
    Files.copy(home.resolve("ca/authority.key"), home.resolve("new/authority.key"));

    succeed("init ~/new");
    succeed("issue ~/new --groups a --out ~/keys cleo");
  }

  @Test
  void aPassphraseLocksTheKeyThatALinkLeadsTo() throws IOException {
    Path onStick = Files.move(home.resolve("ca/authority.key"), home.resolve("stick"));
    Files.createSymbolicLink(home.resolve("ca/authority.key"), onStick);
    Files.writeString(home.resolve("words"), "rio grande");

    succeed("passphrase ~/ca --new-passphrase-file ~/words");

    assertThat(onStick).content().startsWith("harrow-locked-");
  }

  @Test
  void aDeviceIsIssuedAgainUnderTheKeyThatSealsItsStore() throws IOException {
    String key = Files.readString(home.resolve("keys/ana/device.key"));

    succeed("request --same-key --out ~/keys ana");
    run("sign ~/ca --groups boats --out ~/keys ~/keys/ana/request");

    assertThat(identity("keys/ana").credential().grants()).containsExactly("boats");
    assertThat(home.resolve("keys/ana/device.key")).hasContent(key);
  }

  @Test
  void alsoFromADirectoryThatDoesNotBearItsName() throws IOException {
    Files.move(home.resolve("keys/ana"), home.resolve("credentials"));

    assertThat(run("request --same-key --out ~/credentials ben").exit()).isOne();
    succeed("request --same-key --out ~/credentials ana");

    assertThat(show("~/credentials/request").get("name").asText()).isEqualTo("ana");
  }

  @Test
  void aNewDeputyRevokesWhatACopyHadIssued() throws Exception {
    copy("ca", "spare");
    run("issue ~/spare --groups ops --out ~/keys ben");
    run("appoint ~/ca north --groups ops --out ~ ben");

    succeed("revoke ~/north ben --out ~");

    assertThat(revocationOfBen().covers(identity("keys/ben").credential())).isTrue();
  }

  private void copy(String from, String to) throws IOException {
    Process cp = new ProcessBuilder("cp", "-aT", from, to).directory(home.toFile()).start();
    assertThat(cp.onExit().join().exitValue()).isZero();
  }

  private Revocation revocationOfBen() throws IOException {
    return revocationOf("ben");
  }

  private Revocation revocationOf(String name) throws IOException {
    byte[] statement = CredentialFiles.loadRevocation(home.resolve(name + ".revocation"));
    return identity("keys/ana").authority().checkRevocation(statement).orElseThrow();
  }

  private Identity identity(String directory) throws IOException {
    return CredentialFiles.loadIdentity(home.resolve(directory));
  }

  private JsonNode show(String what) throws IOException {
    return new ObjectMapper().readTree(succeed("show --json " + what));
  }

  private String succeed(String line) {
    Run run = run(line);
    assertThat(run.err()).isEmpty();
    assertThat(run.exit()).isZero();
    return run.out();
  }

  private Run run(String line) {
    String[] args =
        Arrays.stream(("ca " + line).split(" "))
            .map(word -> word.replace("~", home.toString()))
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Run(exit, out.toString(), err.toString());
  }
}
