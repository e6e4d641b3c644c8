package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Identity;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.DeviceFrame.Challenge;
import harrow.protocol.frame.DeviceFrame.Resign;
import harrow.protocol.frame.DeviceFrame.StillGone;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.ordering.View;
import harrow.protocol.register.Registration;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G4 to G8: who belongs is signed, is on disk, and reaches every member. */
class RegisterTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));

  @Test
  void whoIsMissingOutlastsARestartOfAll() {
    Host lost = loseOne();
    restartAll();

    assertAllMiss(lost.name());
  }

  /** Its registration never arrives, so the view is all that they have seen of it. */
  @Test
  void evenIfTheyAreKilledJustAfterItsFirstView() {
    List<Host> all = new ArrayList<>(hosts);
    hosts.forEach(RegisterTest::dropRegistrations);
    Host late = mesh.start(mesh.enrol("late", GROUP), "far").join(GROUP);
    all.add(late);
    mesh.awaitView(10 * SECOND, all);
    late.freeze(true);
    hosts.forEach(Host::forgetEvents);
    restartAll();

    assertThat(hosts).allMatch(host -> absenceAt(host).missing().equals(List.of("late")));
    hosts.add(mesh.start(mesh.enrol("later", GROUP), "far").join(GROUP));
    settle();
    assertThat(absenceAt(hosts.getLast()).missing()).containsExactly("late");
    for (Host host : hosts) {
      assertThat(
              Stream.concat(
                  host.all(Event.View.class).stream().map(Event.View::absence),
                  host.all(Event.Missing.class).stream().map(Event.Missing::absence)))
          .isNotEmpty()
          .allMatch(list -> !list.complete() || list.missing().contains("late"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anEmptiedDiskNeverSaysThatNobodyIsMissing(int place) {
    Host lost = loseOne();
    Host emptied = hosts.get(place).restart(Memory.EMPTY).join(GROUP);
    mesh.await(10 * SECOND, "it has caught up", () -> absenceAt(emptied).complete());

    assertThat(absenceAt(emptied).missing()).containsExactly(lost.name());
  }

  /** Large groups put off more, so most registrations are still on their way at the cut. */
  @Test
  void norInALargeGroup() {
    for (int i = 0; i < 20; i++) {
      hosts.add(mesh.start(mesh.enrol("more-" + i, GROUP), "camp-" + i / 5).join(GROUP));
    }
    settle();
    Host lost = loseOne();
    mesh.runFor(20 * SECOND);
    assertAllMiss(lost.name());

    Host emptied = hosts.get(5).restart(Memory.EMPTY).join(GROUP);
    mesh.await(300 * SECOND, "it has caught up", () -> absenceAt(emptied).complete());
    assertThat(absenceAt(emptied).missing()).containsExactly(lost.name());
  }

  @Test
  void norWhileItIsCutOff() {
    Host emptied = hosts.getFirst();
    mesh.split(List.of(emptied));
    mesh.awaitView(20 * SECOND, List.of(emptied.restart(Memory.EMPTY).join(GROUP)));
    mesh.runFor(5 * SECOND);

    assertThat(absenceAt(emptied).complete()).isFalse();
  }

  @Test
  void aPlainLeaveDoesNotEndBelongingAndASignedOneDoes() {
    Host leaver = hosts.removeLast();
    leaver.leave(GROUP);
    settle();
    assertAllMiss(leaver.name());

    assertThat(leaver.resign(GROUP)).isEmpty();
    mesh.runFor(SECOND);
    assertThat(leaver.resign(GROUP)).isNotEmpty();
    leaver.freeze(true);
    assertAllMiss();
    restartAll();
    assertAllMiss();
  }

  @Test
  void aLeaveThatNobodyHeardSpreadsAfterARestartAndAHeal() {
    Host leaver = hosts.removeLast();
    mesh.split(List.of(leaver));
    settle();
    leaver.resign(GROUP);
    mesh.runFor(6 * SECOND);
    leaver.restart(leaver.disk());
    assertAllMiss(leaver.name());

    mesh.heal();
    mesh.runFor(10 * SECOND);
    assertAllMiss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinFromAnEmptiedDiskBeatsItsOwnEarlierLeave(boolean lostAtOnce) {
    Host device = hosts.getLast();
    device.resign(GROUP);
    mesh.runFor(5 * SECOND);
    if (lostAtOnce) {
      hosts.forEach(RegisterTest::dropRegistrations);
    }
    device.restart(Memory.EMPTY).join(GROUP);
    settle();
    loseOne();

    assertThat(hosts).allMatch(host -> absenceAt(host).missing().equals(List.of(device.name())));
    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
  }

  @Test
  void aLeaveFromAnEmptiedDiskBeatsItsOwnEarlierJoins() {
    Host device = hosts.getLast();
    device.resign(GROUP);
    mesh.runFor(5 * SECOND);
    device.join(GROUP);
    settle();
    loseOne().restart(Memory.EMPTY).resign(GROUP);
    mesh.runFor(5 * SECOND);

    assertAllMiss();
  }

  @Test
  void aVisitorIsToldWhoIsMissingAndIsNotMissed() {
    Host lost = loseOne();
    Host visitor = mesh.start(mesh.enrol("visitor", GROUP), "far");
    visitor.engine().visit(mesh.nowUs(), GROUP);
    hosts.add(visitor);
    settle();
    assertAllMiss(lost.name());
    assertThat(absenceAt(hosts.getFirst()).passing()).containsExactly("visitor");

    loseOne();
    assertAllMiss(lost.name());
  }

  /** B2100. What is kept for the last one is given to nobody, once that one is revoked. */
  @Test
  void aNamesNextDeviceIsKeptForBeforeItsRegistrationComes() {
    settle();
    String name = loseOne().name();
    hosts.forEach(RegisterTest::dropRegistrations);
    var next = mesh.enrol(name, GROUP);
    Host replacement = mesh.start(next, "far");
    dropRegistrations(replacement);
    hosts.add(replacement.join(GROUP));
    settle();

    assertThat(hosts)
        .map(host -> host.engine().bulk().belonging(GROUP).generations().get(name))
        .containsOnly(next.credential().generation());
  }

  @Test
  void aRevocationEndsBelonging() {
    hosts.getFirst().revoke(mesh.ca.revoke(loseOne().name()).encode());
    settle();
    assertAllMiss();
    restartAll();
    assertAllMiss();
  }

  /** B236. It replays the device's old leave, borrows one of another group, and forges one. */
  @Test
  void aMemberCannotMakeOthersForgetWhoIsMissing() {
    Host lost = hosts.getLast();
    lost.resign(GROUP);
    mesh.runFor(5 * SECOND);
    lost.join(GROUP);
    settle();
    View view = new Implant(lost).view(GROUP);
    int join = view.roster().get(view.me()).serial();
    loseOne();
    Implant thief = new Implant(hosts.getLast());
    for (byte[] leave :
        List.of(
            signed(lost.identity(), GROUP, join - 1),
            signed(lost.identity(), "maps", join + 5),
            forged(lost.identity(), join + 5))) {
      for (Host victim : hosts.subList(0, 2)) {
        thief.say(victim, new Updates(GROUP, true, List.of(leave)));
        thief.say(victim, new Resign(GROUP, leave));
      }
      mesh.runFor(SECOND);
      assertAllMiss(lost.name());
    }

    thief.say(
        hosts.getFirst(),
        new Updates(GROUP, true, List.of(signed(lost.identity(), GROUP, join + 5))));
    mesh.runFor(SECOND);
    assertThat(absenceAt(hosts.getFirst()).missing()).as("after a true leave").isEmpty();
  }

  /** It has kept the device's new join from them, so that they know of it only from their views. */
  @Test
  void norByListingItWithANumberFromBeforeItsLeave() {
    Host lost = hosts.getLast();
    lost.resign(GROUP);
    mesh.runFor(5 * SECOND);
    hosts.forEach(RegisterTest::dropRegistrations);
    lost.join(GROUP);
    settle();
    View view = new Implant(lost).view(GROUP);
    Member outdated = view.roster().get(view.me()).withSerial(1);
    loseOne();
    Host root = hosts.getFirst();
    assertThat(absenceAt(root).missing()).containsExactly(lost.name());

    new Implant(root).rewrite(Answer.class, answer -> withJoiner(answer, outdated));
    hosts.removeLast().leave(GROUP);
    mesh.await(5 * SECOND, "it is listed", () -> !absenceAt(root).missing().contains(lost.name()));
    dropRegistrations(root);
    hosts.removeLast().leave(GROUP);
    settle();
    assertThat(absenceAt(root).missing()).contains(lost.name());
  }

  /** G9. No leave that the device could sign is later than the highest number. */
  @ParameterizedTest
  @ValueSource(ints = {1001, Member.MAX_SERIAL})
  void aMemberCannotKeepADeviceMissingByListingItWithAHighNumber(int serial) {
    Host victim = hosts.removeLast();
    View view = new Implant(victim).view(GROUP);
    Member inflated = view.roster().get(view.me()).withSerial(serial);
    victim.leave(GROUP);
    settle();
    Host root = hosts.getFirst();
    Implant liar = new Implant(root);
    liar.rewrite(Answer.class, answer -> withJoiner(answer, inflated));
    hosts.removeLast().resign(GROUP);
    mesh.await(
        5 * SECOND, "it is listed", () -> !absenceAt(root).missing().contains(victim.name()));
    liar.tamper((_, frame) -> List.of(frame));
    settle();
    assertThat(hosts).allMatch(host -> absenceAt(host).missing().equals(List.of(victim.name())));

    victim.resign(GROUP);
    mesh.runFor(12 * SECOND);

    assertAllMiss();
    victim.freeze(true);
    restartAll();
    assertAllMiss();
  }

  /** Its join is known only from their views, and its node is back with a disk from before that. */
  @Test
  void aTrueSightingOutlastsTheChallengeAndAnswersThatWereNotAskedFor() {
    Host device = hosts.getLast();
    device.resign(GROUP);
    mesh.runFor(5 * SECOND);
    Memory old = device.disk();
    hosts.forEach(RegisterTest::dropRegistrations);
    device.join(GROUP);
    settle();
    List<Frame> heard = new ArrayList<>();
    Implant hand = new Implant(loseOne().restart(old));
    hand.record(heard, _ -> true);

    mesh.runFor(35 * SECOND);
    assertThat(heard).anyMatch(Challenge.class::isInstance);
    for (Frame frame : List.copyOf(heard)) {
      if (frame instanceof Challenge challenge) {
        hand.say(hosts.getFirst(), new StillGone(GROUP, challenge.nonce() + 1));
        new Implant(hosts.getLast()).say(hosts.getFirst(), new StillGone(GROUP, challenge.nonce()));
      }
    }
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> absenceAt(host).missing().equals(List.of(device.name())));
  }

  private static Answer withJoiner(Answer answer, Member joiner) {
    List<Party> parties = new ArrayList<>(answer.parties());
    parties.add(
        new Party(new Holding(0, 0, 0, new BitSet()), new Delta(0, new BitSet(), List.of(joiner))));
    return new Answer(GROUP, answer.attempt(), answer.blinded(), parties, answer.bases());
  }

  /** G10. Its neighbours pass on no registration, and say that they are done. */
  @ParameterizedTest
  @ValueSource(strings = {"site-0", "site-1", "far"})
  void aParentCannotWithholdNamesFromANewNodeThatHasAnotherPeer(String site) {
    withholdFromANewNode(site, false);
  }

  @Test
  void norIfThatPeerIsAcrossACongestedUplink() {
    withholdFromANewNode("far", true);
  }

  private void withholdFromANewNode(String site, boolean isCongested) {
    hosts.add(1, mesh.start(mesh.enrol("fifth", GROUP), "site-0").join(GROUP));
    settle();
    Host lost = loseOne();
    Host newcomer = mesh.start(mesh.enrol("new", GROUP), site);
    if (isCongested) {
      new Implant(newcomer).thinUplink(mesh.nowUs(), 32_000);
    }
    Set<String> witnesses = new HashSet<>();
    for (Host host : hosts) {
      new Implant(host)
          .rewrite(
              RegisterFrame.Inquiry.class,
              inquiry -> {
                witnesses.add(host.name());
                return inquiry;
              });
    }
    new Implant(newcomer)
        .tamper((from, frame) ->
            List.of(
                namesDevices(frame) && !witnesses.contains(from)
                    ? new Updates(GROUP, true, List.of())
                    : frame));

    hosts.add(newcomer.join(GROUP));
    settle();
    mesh.runFor(10 * SECOND);

    assertAllMiss(lost.name());
  }

  /** The only member that it can reach withholds the name. */
  @ParameterizedTest
  @ValueSource(strings = {"site-0", "far"})
  void oneWithNoOtherPeerDoesNotTakeItsListForComplete(String site) {
    loseOne();
    Host newcomer = mesh.start(mesh.enrol("new", GROUP), site);
    hosts.stream().skip(1).forEach(other -> mesh.sever(newcomer, other));
    List<Frame> attestations = new ArrayList<>();
    new Implant(newcomer)
        .tamper((_, frame) -> {
          if (frame instanceof RegisterFrame.Attestation) {
            attestations.add(frame);
          }
          return List.of(namesDevices(frame) ? new Updates(GROUP, true, List.of()) : frame);
        });

    hosts.add(newcomer.join(GROUP));
    mesh.awaitView(15 * SECOND, hosts);

    for (int i = 0; i < 100; i++) {
      mesh.runFor(SECOND / 10);
      assertThat(absenceAt(newcomer).missing()).isEmpty();
      assertThat(absenceAt(newcomer).complete()).isFalse();
    }
    assertThat(attestations).as("signatures on the short list").isEmpty();
  }

  @Test
  void norIfTheSecondOpinionIsForged() {
    Host newcomer = mesh.start(mesh.enrol("new", GROUP), "site-0");
    new Implant(newcomer)
        .rewrite(
            RegisterFrame.Attestation.class,
            real ->
                new RegisterFrame.Attestation(GROUP, real.list(), real.witness(), new byte[64]));

    hosts.add(newcomer.join(GROUP));
    settle();

    assertThat(absenceAt(newcomer).complete()).isFalse();
  }

  @Test
  void norInventNames() {
    Identity stranger =
        CertificateAuthority.create(mesh.entropy).issue("nobody", List.of(GROUP), mesh.entropy);
    for (byte[] join :
        List.of(
            forged(mesh.start(mesh.enrol("idle", GROUP), "far").identity(), 1),
            signed(mesh.start(mesh.enrol("outsider", "maps"), "far").identity(), GROUP, 1),
            signed(stranger, GROUP, 1))) {
      mesh.runFor(SECOND);
      new Implant(hosts.get(1)).say(hosts.getFirst(), new Updates(GROUP, true, List.of(join)));
    }
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> absenceAt(host).missing().isEmpty());
  }

  @Test
  void aMemberThatKeepsSigningCostsTheOthersOneFrameASecond() {
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.getLast()).record(heard, _ -> true);
    Implant thief = new Implant(hosts.get(1));
    for (int serial = 2; serial < 302; serial++) {
      thief.say(
          hosts.getFirst(),
          new Updates(GROUP, true, List.of(signed(hosts.get(1).identity(), GROUP, serial))));
      mesh.runFor(30 * MS);
    }

    assertThat(heard)
        .filteredOn(frame -> frame instanceof Updates updates && !updates.registrations().isEmpty())
        .hasSizeBetween(3, 12);
  }

  @Test
  void comparingCostsInProportionToWhatDiffers() {
    for (int i = 0; i < 300; i++) {
      Identity absent = mesh.enrol("absent-" + i, GROUP);
      hosts.getFirst().internals().station().credentials.add(absent.credential());
      new Implant(hosts.get(1))
          .say(hosts.getFirst(), new Updates(GROUP, true, List.of(signed(absent, GROUP, 2))));
    }
    mesh.runFor(30 * SECOND);
    Host returning = loseOne();
    assertThat(returning.disk().tables().values()).anyMatch(table -> table.size() == 304);
    Host leaver = hosts.remove(1);
    leaver.resign(GROUP);
    settle();
    hosts.add(returning.restart(returning.disk()));
    List<Frame> heard = new ArrayList<>();
    hosts.forEach(host -> new Implant(host).record(heard, _ -> true));
    returning.join(GROUP);
    leaver.freeze(true);
    settle();

    assertAllMiss();
    assertThat(
            heard.stream()
                .filter(RegisterFrame.class::isInstance)
                .mapToInt(frame -> Codec.encode(frame).length)
                .sum())
        .as("bytes, where the fingerprints alone would take 2,432")
        .isLessThan(1200);
  }

  private byte[] signed(Identity device, String group, int serial) {
    Contact contact = new Contact(device.name(), "far", hosts.getFirst().address());
    return Registration.sign(device, group, contact, serial, 1).encoded();
  }

  /** Its fields are the device's, and its signature another member's. */
  private byte[] forged(Identity device, int serial) {
    byte[] forged = signed(device, GROUP, serial);
    byte[] other = signed(hosts.getFirst().identity(), GROUP, serial);
    System.arraycopy(other, other.length - 64, forged, forged.length - 64, 64);
    return forged;
  }

  private static boolean namesDevices(Frame frame) {
    return frame instanceof Updates
        || frame instanceof RegisterFrame.Sightings
        || frame instanceof RegisterFrame.Headcount;
  }

  private static void dropRegistrations(Host host) {
    new Implant(host)
        .rewrite(Updates.class, updates -> new Updates(GROUP, updates.done(), List.of()));
  }

  private Host loseOne() {
    Host lost = hosts.removeLast();
    lost.freeze(true);
    settle();
    return lost;
  }

  private void restartAll() {
    hosts.forEach(host -> host.restart(host.disk()).join(GROUP));
    settle();
  }

  private void settle() {
    mesh.awaitView(15 * SECOND, hosts);
    mesh.runFor(2 * SECOND);
  }

  private void assertAllMiss(String... names) {
    for (Host host : hosts) {
      assertThat(absenceAt(host).missing()).as("missing at %s", host).containsExactly(names);
      assertThat(absenceAt(host).complete()).as("complete at %s", host).isTrue();
    }
  }

  private static Status.Absence absenceAt(Host host) {
    return host.status().groups().getFirst().absence();
  }
}
