package harrow.node.fleet;

import static harrow.node.fleet.Region.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Pass;
import harrow.node.clients.Notice;
import harrow.node.clients.Request;
import harrow.node.clients.StoreNotice;
import harrow.node.fleet.Answer.Result;
import harrow.node.fleet.Instruction.Given;
import harrow.node.fleet.Region.Device;
import harrow.node.store.InlineStore;
import harrow.store.Replica;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObedienceTest {
  private static final Instruction.Wish JOIN = new Instruction.Join();
  private static final Instruction.Wish LEAVE = new Instruction.Leave(List.of());

  @TempDir Path dir;
  @AutoClose private Region region;
  private Device hq;
  private Device north;
  private Device ana;
  private Device ben;

  @BeforeEach
  void start() {
    region = new Region(dir, 1);
    hq = region.add("hq", "hq", "fleet.*");
    north = region.add("north", "north", "fleet.*");
    ana = region.add("ana", "valley", "boats", "fleet.port");
    ben = region.add("ben", "valley", "boats");
    hq.coordinates = north.coordinates = true;
    ana.coordinators = List.of("hq", "north");
    region.start();
    region.run(20 * SECOND);
  }

  @Test
  void byDefaultADeviceObeysNobodyAndSaysWhy() {
    Given given = hq.instruct(ben, "boats", JOIN);

    assertThat(answerTo(given).reason()).isEqualTo("its settings do not name hq as a coordinator");
    assertThat(ben.groups()).containsExactly("ops");
  }

  @Test
  void aNeighbourCanNeitherInstructNorWriteInACoordinatorsName() {
    Instruction forged = new Instruction("ana", "ops", "hq", LEAVE);
    ben.put(ana, forged.key(), forged.text());
    Given own = ben.instruct(ana, "boats", JOIN);

    assertThat(answerTo(own).result()).isEqualTo(Result.REFUSED);
    assertThat(ana.groups()).containsExactly("ops");
  }

  @Test
  void norAnswerForAnother() {
    ana.kill();
    Given given = hq.instruct(ana, "boats", JOIN);
    String done = new Answer(given.stamp(), Result.DONE, "").text();
    ben.put(ana, Answer.keyFor(given.instruction()), done);

    assertThat(hq.boardOf(ana).answerTo(given)).isEmpty();
  }

  @Test
  void aCoordinatorStaysUntilASiteThatWasCutOffHasAnsweredEvenIfItRestarts() {
    region.cutOff.add("valley");
    hq.instruct(ana, "boats", JOIN);
    hq.restart();
    region.run(5 * MINUTE);

    region.cutOff.clear();

    region.await(2 * HEAL_US, () -> ana.groups().contains("boats"));
    region.await(HEAL_US, () -> !hq.memberships().contains(ana.fleet()));
  }

  @Test
  void anOldInstructionThatComesLateUndoesNoNewerOneEvenOnAnEmptiedDisk() {
    region.cutOff.add("north");
    Given old = north.instruct(ana, "ops", JOIN);
    region.run(SECOND);
    assertThat(answerTo(hq.instruct(ana, "ops", LEAVE)).result()).isEqualTo(Result.DONE);

    // No holder of the newer one is left, so only the spare copy of the assignments knows of it.
    ben.kill();
    north.kill();
    hq.kill();
    hq.emptyState();
    hq.start();
    ana.kill();
    ana.emptyState();
    ana.start();
    region.cutOff.clear();
    north.start();
    region.run(MINUTE);

    assertThat(answerTo(old))
        .isEqualTo(new Answer(old.stamp(), Result.OVERTAKEN, "it has a later instruction from hq"));
    assertThat(ana.groups()).isEmpty();
  }

  @Test
  void aCoordinatorWithASlowClockStillOutranksWhatItHasSeen() {
    north.wallErrorUs = -600 * MINUTE;
    north.kill();
    north.emptyState();
    hq.instruct(ana, "boats", JOIN);
    north.start();
    region.run(HEAL_US);

    assertThat(answerTo(north.instruct(ana, "boats", LEAVE)).result()).isEqualTo(Result.DONE);
    assertThat(ana.groups()).containsExactly("ops");
  }

  @Test
  void aDeviceLeavesNothingUntilItIsGrantedWhatItIsToJoin() {
    Given join = hq.instruct(ana, "evac", JOIN);
    Given leave = hq.instruct(ana, "ops", new Instruction.Leave(List.of("evac")));
    assertThat(answerTo(join).reason()).isEqualTo("it is not granted evac");
    assertThat(answerTo(leave).reason()).isEqualTo("it stays until it is granted evac");
    assertThat(answerTo(widen(ben)).reason()).contains("another name or key");
    assertThat(ana.groups()).containsExactly("ops");

    Given wider = widen(ana);

    assertThat(List.of(wider, join, leave)).allMatch(it -> answerTo(it).result() == Result.DONE);
    assertThat(ana.groups()).containsExactly("evac");
    ana.restart();
    assertThat(ana.groups()).containsExactly("evac");
  }

  /** Sends ana a wider credential of that device. */
  private Given widen(Device whose) {
    Credential wider = region.ca.widen(whose.identity().latest(), List.of("evac"));
    return hq.instruct(ana, "", Instruction.Widen.to(wider.encode(), new byte[0]));
  }

  @Test
  void nothingIsCalledDoneUntilItIsSaved() {
    ana.cannotSave = true;
    Given given = hq.instruct(ana, "boats", JOIN);
    assertThat(answerTo(given).reason()).endsWith("a restart may undo that: the disk is full");

    ana.cannotSave = false;
    region.run(HEAL_US);

    assertThat(answerTo(given).result()).isEqualTo(Result.DONE);
  }

  @Test
  void settingsThatLaterGainOrLoseTheGroupAreTheLaterWord() {
    hq.instruct(ana, "boats", JOIN);
    answerTo(hq.instruct(ana, "ops", LEAVE));
    assertThat(groupsUnder("ops")).containsExactly("boats");

    assertThat(groupsUnder("boats")).containsExactly("boats");

    assertThat(groupsUnder("ops")).containsExactly("ops");
  }

  @Test
  void anInstructionThatTheSettingsHaveUndoneIsNoLongerCalledDone() {
    Given join = hq.instruct(ana, "boats", JOIN);
    answerTo(join);
    groupsUnder("boats");
    assertThat(answerTo(join).result()).isEqualTo(Result.DONE);

    groupsUnder("ops");

    assertThat(answerTo(join).result()).isEqualTo(Result.OVERTAKEN);
  }

  @Test
  void norIsOneThatALeaveAtTheDeviceHasUndoneWhichAnEmptiedDiskDoesNotBringBack() {
    Given join = hq.instruct(ana, "boats", JOIN);
    answerTo(join);

    ana.visit(ana).ask(region.nowUs, new Request.Resign("boats", null));
    region.run(2 * HEAL_US);
    assertThat(answerTo(join).reason()).isEqualTo("it has since left boats at the device");
    ana.kill();
    ana.emptyState();
    ana.start();
    region.run(HEAL_US);

    assertThat(ana.groups()).containsExactly("ops");
    assertThat(answerTo(join).result()).isEqualTo(Result.OVERTAKEN);
    assertThat(answerTo(hq.instruct(ana, "boats", JOIN)).result()).isEqualTo(Result.DONE);
  }

  @Test
  void norALeaveAfterWhichAClientHasJoined() {
    Given leave = hq.instruct(ana, "ops", LEAVE);
    answerTo(leave);

    ana.switchboard().stayIn(region.nowUs, "ops");
    region.run(2 * HEAL_US);

    assertThat(answerTo(leave).reason()).isEqualTo("it has since joined ops at the device");
  }

  @Test
  void whatWasObeyedIsNotCalledRefusedWhenItsCoordinatorIsNoLongerNamed() {
    Given join = north.instruct(ana, "boats", JOIN);
    answerTo(join);

    ana.coordinators = List.of("hq");

    assertThat(groupsUnder("ops")).contains("boats");
    assertThat(answerTo(join).result()).isEqualTo(Result.DONE);
  }

  @Test
  void aFastClockAtItsFormerSiteDoesNotMakeADeviceDeafAtItsNext() {
    speedUpTheValley();
    answerTo(hq.instruct(ana, "boats", JOIN));
    ana.fleet = "fleet.port";
    ana.restart();
    hq.boardOf(ana);

    assertThat(answerTo(hq.instruct(ana, "boats", LEAVE)).result()).isEqualTo(Result.DONE);
  }

  @Test
  void norDoesItIfTheInstructionIsGivenWhileItTravels() {
    speedUpTheValley();
    answerTo(hq.instruct(ana, "boats", JOIN));
    ana.kill();
    ana.fleet = "fleet.port";

    Given leave = hq.instruct(ana, "boats", LEAVE);
    ana.start();
    region.run(2 * HEAL_US);

    assertThat(answerTo(leave).result()).isEqualTo(Result.DONE);
  }

  @Test
  @OpenBug(id = "B2344", failsWith = "(?s)after the later instruction.*boats")
  void norDoesTheSlowClockOfACoordinatorThatIsRestoredMeanwhile() {
    north.kill();
    assertThat(answerTo(hq.instruct(ana, "boats", JOIN)).result()).isEqualTo(Result.DONE);
    ana.kill();
    ana.fleet = "fleet.port";
    hq.kill();
    hq.emptyState();
    hq.wallErrorUs = -120 * MINUTE;
    hq.start();

    Given leave = hq.instruct(ana, "boats", LEAVE);
    ana.start();
    region.run(2 * HEAL_US);

    assertThat(answerTo(leave).result()).isIn(Result.DONE, Result.OVERTAKEN);
    assertThat(ana.groups()).as("after the later instruction").containsExactly("ops");
  }

  @Test
  void aRestoredCoordinatorsLaterInstructionOutranksItsOwnWithTheHigherStamp() {
    speedUpTheValley();
    north.kill();
    Given join = hq.instruct(ana, "boats", JOIN);
    answerTo(join);
    region.cutOff.add("valley");
    hq.kill();
    hq.emptyState();
    hq.start();
    region.run(HEAL_US);

    Given leave = hq.instruct(ana, "boats", LEAVE);
    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(leave.stamp()).isLessThan(join.stamp());
    assertThat(ana.groups()).containsExactly("ops");
    assertThat(answerTo(leave).result()).isEqualTo(Result.DONE);
    assertThat(hq.boardOf(ana).crossing(leave)).contains(join);
  }

  private void speedUpTheValley() {
    ben.wallErrorUs = 6000 * MINUTE;
    ben.kill();
    ben.emptyState();
    ben.start();
    region.run(MINUTE);
  }

  @Test
  void aCoordinatorStaysForADeviceThatWasKeptAtItsDeputysEnd() {
    var kept = keepAna();
    ana.installed = ana.installed.under(kept.credential());
    ana.restart();
    hq.switchboard().protocol().revoke(region.nowUs, kept.end().encode());
    region.run(HEAL_US);
    ana.kill();
    ben.kill();
    north.kill();

    hq.instruct(ana, "boats", JOIN);
    region.run(5 * MINUTE);

    assertThat(hq.memberships()).contains(ana.fleet());
  }

  @Test
  void aCredentialThatOutlastsADeputyIsDoneOnlyOnceTheDeviceRunsWithIt() throws IOException {
    var kept = keepAna();
    byte[] credential = kept.credential().encode();
    assertThat(
            answerTo(hq.instruct(ana, "", Instruction.Widen.to(credential, new byte[0]))).reason())
        .contains("needs the file `pass`");
    region.ca.passFor(kept.credential()).orElseThrow().save(dir);

    Given sent =
        hq.instruct(
            ana, "", Instruction.Widen.to(credential, Pass.beside(dir.resolve("credential"))));

    assertThat(answerTo(sent).reason()).contains("only at a restart");
    ana.restart();
    hq.switchboard().protocol().revoke(region.nowUs, kept.end().encode());
    region.run(2 * HEAL_US);
    assertThat(answerTo(sent).result()).isEqualTo(Result.DONE);
    assertThat(ana.identity().pass()).isPresent();
    assertThat(hq.switchboard().protocol().absence("ops").missing()).isEmpty();
  }

  @Test
  void itsPassStaysWhenAWiderCredentialIsThenInstalledByItself() throws IOException {
    Credential carried = keepAna().credential();
    region.ca.passFor(carried).orElseThrow().save(dir);
    String pass = Base64.getEncoder().encodeToString(Pass.beside(dir.resolve("credential")));
    Credential wider = region.ca.widen(carried, List.of("evacuation"));
    CredentialFiles.saveIdentity(dir.resolve("ana"), ana.installed);
    CredentialFiles.replaceCredential(dir.resolve("ana/credential"), wider);
    Identity installed = CredentialFiles.loadIdentity(dir.resolve("ana"));
    assertThat(installed.pass()).isEmpty();

    Identity starting = new Assignments(Map.of(), Optional.of(carried), pass).over(installed);

    assertThat(starting.credential()).isEqualTo(wider);
    assertThat(starting.pass()).isPresent();
  }

  @Test
  void norDoesAnOutdatedPassThatComesWithAWiderCredentialReplaceIt() throws IOException {
    ana.installed.pass().orElseThrow().save(dir);
    byte[] outdated = Pass.beside(dir.resolve("credential"));
    Credential kept = keepAna().credential();
    region.ca.passFor(kept).orElseThrow().save(dir);
    byte[] pass = Pass.beside(dir.resolve("credential"));
    answerTo(hq.instruct(ana, "", Instruction.Widen.to(kept.encode(), pass)));
    ana.restart();
    region.run(2 * HEAL_US);
    Credential wider = region.ca.widen(kept, List.of("evacuation"));

    Given sent = hq.instruct(ana, "", Instruction.Widen.to(wider.encode(), outdated));
    assertThat(answerTo(sent).result()).isEqualTo(Result.DONE);
    ana.restart();

    assertThat(ana.identity().credential()).isEqualTo(wider);
    assertThat(ana.identity().pass()).isPresent();
  }

  private CertificateAuthority.Kept keepAna() {
    var deputy = region.ca.appoint(List.of("ana"), List.of("ops"), Entropy.seeded(2));
    return region.ca.keep(deputy.warrants().getFirst(), List.of(ana.installed.credential()));
  }

  @Test
  void oneThatDropsAGrantIsNotCalledTaken() {
    Credential narrower = region.ca.signAgain("ana", List.of("ops", ana.fleet()));

    Given sent = hq.instruct(ana, "", Instruction.Widen.to(narrower.encode(), new byte[0]));

    assertThat(answerTo(sent).reason()).contains("lacks groups");
  }

  @Test
  void aNamedGroupIsStayedInAgainOnceAClientHasEndedTheLeave() {
    answerTo(hq.instruct(ana, "ops", LEAVE));
    ben.visit(ben).ask(region.nowUs, new Request.Resign("ops", null));
    region.run(HEAL_US);

    ana.join("ops", false).close();
    ben.join("ops", false).close();
    region.run(HEAL_US);

    assertThat(List.of(ana, ben)).allMatch(it -> it.groups().contains("ops"));
  }

  @Test
  void aLeaveThatAnOldStateDirectoryLosesIsMadeAgain() {
    ben.kill();
    north.kill();
    ana.coordinators = List.of("ana");
    ana.restart();
    region.run(HEAL_US);
    Runnable restore = ana.backUpState();
    for (Instruction.Wish wish : List.of(LEAVE, JOIN)) {
      ana.instruct(ana, "ops", wish);
      region.run(2 * HEAL_US);
    }
    region.cutOff.add("valley");
    ana.instruct(ana, "ops", LEAVE);
    region.run(2 * HEAL_US);
    ana.kill();
    restore.run();
    ana.start();
    region.run(HEAL_US);

    ana.restart();
    region.cutOff.clear();
    region.run(2 * MINUTE);

    assertThat(hq.switchboard().protocol().absence("ops").missing()).doesNotContain("ana");
  }

  @Test
  void aRevokedCoordinatorIsNotObeyedThoughAFullDiskKeepsItsInstruction() {
    answerTo(north.instruct(ana, "evac", JOIN));
    ana.store.fault = InlineStore.Fault.FULL;
    hq.switchboard().protocol().revoke(region.nowUs, region.ca.revoke("north").encode());
    region.run(3 * SECOND);

    ana.widen(region.nowUs, region.ca.widen(ana.identity().latest(), List.of("evac")));
    region.run(MINUTE);

    assertThat(ana.groups()).containsExactly("ops");
  }

  /** B2852: a stale board would bar every coordinator that was ever kept at a deputy's end. */
  @Test
  void butAnotherMembersDiskLeavesItsBoardSound() {
    Visit visit = new Visit(ana.switchboard(), "ana", ana.fleet(), _ -> true, () -> {});
    for (String reason : List.of("the disk is full", Replica.AWAITS_OTHERS_DISK)) {
      visit.tell(new Notice.FromStore(ana.fleet(), new StoreNotice.WatchFailed(reason)));
      var _ = visit.advance(region.nowUs);

      assertThat(visit.mayBeStale()).as(reason).isEqualTo(reason.contains("full"));
    }
  }

  @Test
  void aCredentialThatWasTakenStaysDoneWhenItsCoordinatorIsNoLongerNamed() {
    Given wider = widen(ana);
    answerTo(wider);
    ana.coordinators = List.of("north");

    groupsUnder("ops");

    assertThat(answerTo(wider).result()).isEqualTo(Result.DONE);
  }

  @Test
  void aThirdDevicesClockDoesNotOrderTwoCoordinators() {
    speedUpTheValley();
    region.cutOff.add("north");
    answerTo(hq.instruct(ana, "boats", JOIN));
    north.instruct(ana, "boats", LEAVE);

    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(ana.groups()).containsExactly("ops");
  }

  @Test
  void aRunningCoordinatorStaysAtTheSiteToWhichADeviceHasMoved() {
    ana.fleet = "fleet.port";
    ana.restart();
    region.cutOff.add("valley");
    hq.instruct(ana, "boats", JOIN);
    region.run(5 * MINUTE);

    region.cutOff.clear();

    region.await(2 * HEAL_US, () -> ana.groups().contains("boats"));
  }

  @Test
  void sitesThatOweAnAnswerLeaveACoordinatorRoomAndTakeTurns() {
    north.kill();
    region.cutOff.add("valley");
    hq.instruct(ana, "boats", JOIN);
    for (int i = 0; i < Rounds.MOST_STAYS + 60; i++) {
      hq.instruct(region.add("v" + i, "v" + i), "boats", JOIN);
    }
    region.run(HEAL_US);
    assertThat(hq.memberships()).hasSizeLessThan(Rounds.MOST_STAYS + 40);

    region.cutOff.clear();

    region.await(5 * MINUTE, () -> ana.groups().contains("boats"));
  }

  private List<String> groupsUnder(String named) {
    ana.named = List.of(named);
    ana.restart();
    region.run(HEAL_US);
    return ana.groups();
  }

  @Test
  void whatBothCopiesHaveLostIsObeyedAgainFromTheStore() throws IOException {
    answerTo(hq.instruct(ana, "ops", LEAVE));
    ana.kill();
    ana.emptyState();
    Files.writeString(dir.resolve("ana/assigned"), "{\"format\":1,\"dev");

    ana.start();

    region.await(2 * HEAL_US, () -> ana.groups().isEmpty());
    assertThat(ana.log).anyMatch(line -> line.contains("ana/assigned is damaged"));
  }

  @Test
  void aLeaveThatOnlyAnEmptiedDiskHadHeardOfIsMadeAgain() {
    ben.kill();
    region.cutOff.add("valley");
    ana.coordinators = List.of("ana");
    ana.restart();
    ana.instruct(ana, "ops", LEAVE);
    region.run(HEAL_US);
    ana.kill();
    ana.emptyState();

    ana.start();
    region.cutOff.clear();
    region.run(MINUTE);

    assertThat(hq.switchboard().protocol().absence("ops").missing()).containsExactly("ben");
  }

  @Test
  void theFirstFormatOfTheFileIsStillRead() throws IOException {
    ana.kill();
    Files.createDirectories(dir.resolve("ana"));
    Files.writeString(
        dir.resolve("ana/assigned"),
        """
        {"format":1,"device":"ana","groups":{
        "boats":{"joins":true,"stamp":"01-00","coordinator":"hq","named":false,"lapsed":false},
        "ops":{"joins":false,"stamp":"02-00","coordinator":"hq","named":true,"lapsed":false}}}
        """);

    ana.start();

    assertThat(ana.groups()).containsExactly("boats");
  }

  @Test
  void aRevokedCoordinatorsInstructionGoesNoFurther() {
    ana.kill();
    north.instruct(ana, "ops", LEAVE);
    region.run(HEAL_US);
    hq.switchboard().protocol().revoke(region.nowUs, region.ca.revoke("north").encode());
    region.run(HEAL_US);

    ana.start();
    region.run(MINUTE);

    assertThat(ana.groups()).containsExactly("ops");
  }

  @Test
  void whatWasObeyedIsShownAfterItsCoordinatorIsRevokedAndAtTheDevicesNextSite() {
    Given join = north.instruct(ana, "boats", JOIN);
    Obeyed done = new Obeyed(join, answerTo(join));
    assertThat(hq.boardOf(ana).obeyedBesides("ana")).isEmpty();

    hq.switchboard().protocol().revoke(region.nowUs, region.ca.revoke("north").encode());
    region.run(HEAL_US);
    assertThat(hq.boardOf(ana).obeyedBesides("ana")).containsExactly(done);

    ana.fleet = "fleet.port";
    ana.restart();
    region.run(HEAL_US);
    assertThat(hq.boardOf(ana).obeyedBesides("ana")).containsExactly(done);
  }

  private Answer answerTo(Given given) {
    return hq.boardOf(ana).answerTo(given).orElseThrow();
  }
}
