package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Status;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.register.Registration;
import harrow.protocol.session.Dials;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G8, G13, G14: what one node knew of who belongs outlasts that node's going. */
class OutlastingTest {
  private static final Address OLD_NODE = Address.v4(0x0a0000f0, 7400);

  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(1, 1, 10 * SECOND));
  private final Host first = hosts.getFirst();

  /** More than 16 take several frames. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aSightingOutlastsTheOnlyMemberThatMadeIt(int count) {
    List<String> lost = loseUnregistered(count);
    arrive("ben", "far");
    arrive("cho", "far");
    mesh.runFor(10 * SECOND);
    hosts.removeFirst().resign(GROUP);
    settle();
    hosts.forEach(host -> host.restart(host.disk()).join(GROUP));
    arrive("eve", "further");
    mesh.runFor(10 * SECOND);

    for (Host host : hosts) {
      assertThat(absenceAt(host).missing()).hasSameElementsAs(lost);
      assertThat(absenceAt(host).complete()).isTrue();
      assertThat(host.engine().bulk().belonging(GROUP).generations().keySet()).containsAll(lost);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 100, 200, 400})
  void aListIsNotCompleteIfItsTellerWentBeforeItHadFinished(int afterMs) {
    List<String> lost = loseUnregistered(20);
    for (String name : List.of("ben", "cho")) {
      hosts.add(mesh.start(mesh.enrol(name, GROUP), "far", List.of(first.address())).join(GROUP));
    }
    mesh.awaitView(30 * SECOND, hosts);
    mesh.runFor(afterMs * MS);
    hosts.removeFirst().freeze(true);
    settle();
    assertNoShortListIsComplete(lost);

    hosts.forEach(host -> host.restart(host.disk()).join(GROUP));
    settle();
    assertNoShortListIsComplete(lost);
  }

  private void assertNoShortListIsComplete(List<String> lost) {
    assertThat(hosts)
        .map(OutlastingTest::absenceAt)
        .allMatch(list -> !list.complete() || list.missing().containsAll(lost));
  }

  /** No view lists it as one that belongs, so only its registration can tell. */
  @Test
  void aVisitorThatComesToBelongIsSoonKnownTo() {
    Host visitor = mesh.start(mesh.enrol("visitor", GROUP), "far");
    arrive("ben", "further");
    visitor.engine().visit(mesh.nowUs(), GROUP);
    hosts.add(visitor);
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(500 * MS);
    visitor.engine().belong(mesh.nowUs(), GROUP);
    mesh.runFor(500 * MS);

    assertThat(hosts).allMatch(host -> absenceAt(host).passing().isEmpty());
  }

  @Test
  void aLeaveFromAnEmptiedDiskOutlastsARestart() {
    Host dan = arrive("dan", "far");
    dan.resign(GROUP);
    mesh.runFor(6 * SECOND);
    dan.join(GROUP);
    settle();
    hosts.remove(dan);
    mesh.split(List.of(dan));
    dan.restart(Memory.EMPTY).resign(GROUP);
    dan.restart(dan.disk());
    settle();
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).isEmpty();
  }

  @Test
  void aDiskThatIsPutBackDoesNotRepeatItsLeave() {
    Host dan = arrive("dan", "far");
    dan.resign(GROUP);
    Memory beforeItWasNoted = dan.disk();
    mesh.runFor(6 * SECOND);
    dan.join(GROUP);
    settle();
    hosts.remove(dan.restart(beforeItWasNoted));
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).as("after its later join").containsExactly("dan");
  }

  @Test
  void theDoubtOutlastsThoseWhoHadIt() {
    loseUnregistered(20);
    Host ben = mesh.start(mesh.enrol("ben", GROUP), "far", List.of(first.address()));
    hosts.add(ben.join(GROUP));
    mesh.awaitView(30 * SECOND, hosts);
    hosts.removeFirst().freeze(true);
    arrive("cho", "far");
    Host eve = arrive("eve", "far");
    hosts.removeFirst().leave(GROUP);
    settle();

    assertThat(absenceAt(eve).complete() && absenceAt(eve).missing().size() < 20)
        .as("a short list is complete")
        .isFalse();
  }

  /** The note's last line is damaged, or the join was made by a build that does not know it. */
  @Test
  void aJoinOnTheDiskOutweighsAnOlderNoteThatALeaveIsOwed() {
    Host dan = arrive("dan", "far");
    mesh.split(List.of(dan));
    dan.resign(GROUP);
    mesh.runFor(6 * SECOND);
    var owed = new HashMap<>(dan.disk().tables());
    owed.keySet().removeIf(table -> !table.startsWith("owed/"));
    assertThat(owed).hasSize(1);
    mesh.heal();
    dan.join(GROUP);
    settle();
    var tables = new HashMap<>(dan.disk().tables());
    tables.putAll(owed);
    hosts.remove(dan.restart(dan.disk().withTables(tables)));
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("dan");
  }

  @Test
  void aDoubtEndsOnceAllAreNamedThoughItsTellerHasResigned() {
    List<String> lost = loseUnregistered(20);
    arrive("cho", "further");
    mesh.runFor(10 * SECOND);
    Host ben = cutOffAtItsFirstView();
    hosts.removeFirst().resign(GROUP);
    mesh.runFor(6 * SECOND);
    mesh.heal();
    settle();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(ben).missing()).hasSameElementsAs(lost);
    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
  }

  @Test
  void aDoubtEndsWhenAMemberThatItCountedComesWithTheRest() {
    loseUnregistered(20);
    Host cho = arrive("cho", "further");
    mesh.runFor(10 * SECOND);
    hosts.removeLast().leave(GROUP);
    settle();
    cutOffAtItsFirstView();
    hosts.removeFirst().leave(GROUP);
    mesh.runFor(6 * SECOND);
    mesh.heal();
    hosts.add(cho.join(GROUP));
    settle();
    mesh.runFor(30 * SECOND);

    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
  }

  @Test
  void aDoubtEndsAtAMemberThatItsHolderHadNeverReached() {
    List<String> lost = loseUnregistered(20);
    Host cho = arrive("cho", "further");
    mesh.runFor(10 * SECOND);
    Host ben = mesh.start(mesh.enrol("ben", GROUP), "far", List.of(first.address(), cho.address()));
    mesh.sever(ben, cho);
    hosts.add(ben.join(GROUP));
    mesh.awaitView(30 * SECOND, hosts);
    mesh.split(List.of(ben));
    mesh.runFor(5 * SECOND);
    hosts.removeFirst().resign(GROUP);
    mesh.runFor(2 * SECOND);
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(ben).missing()).hasSameElementsAs(lost);
    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
  }

  @Test
  void aNewcomerIsNotTakenForTheDeviceThatWasNeverNamed() {
    loseUnregistered(1);
    Host ben = cutOffAtItsFirstView();
    hosts.removeFirst().freeze(true);
    mesh.heal();
    arrive("cho", "far");
    mesh.runFor(10 * SECOND);

    assertThat(absenceAt(ben).complete() && !absenceAt(ben).missing().contains("lost-0"))
        .as("a short list is complete")
        .isFalse();
  }

  @Test
  void aLeaveFromAnEmptiedDiskOutlastsBeingNotedByAStaleMember() {
    assertLeaveOutlastsAStaleNote(true);
  }

  @Test
  void soDoesOneFromADiskThatHasLostALeaveAndAJoin() {
    assertLeaveOutlastsAStaleNote(false);
  }

  @Test
  void aLeaveThatNoJoinHasFollowedSpreadsAfterAReboot() {
    Host dan = arrive("dan", "far");
    mesh.split(List.of(dan));
    dan.resign(GROUP);
    mesh.runFor(6 * SECOND);
    dan.reboot(dan.disk());
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatIsPutBackDoesNotRepeatTheFirstOfTwoLeaves(boolean reboots) {
    Host dan = arrive("dan", "far");
    List<Memory> backups = new ArrayList<>();
    for (int turn = 0; turn < 2; turn++) {
      dan.resign(GROUP);
      backups.add(dan.disk());
      mesh.runFor(6 * SECOND);
      dan.join(GROUP);
      settle();
    }
    hosts.remove(reboots ? dan.reboot(backups.getFirst()) : dan.restart(backups.getFirst()));
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).as("after its last join").containsExactly("dan");
    assertThat(dan.overruled()).containsExactly(GROUP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaveOutlastsARestartOfItsNodeAndOfEveryMember(boolean membersReboot) {
    Host dan = leaveUnheardFromAnEmptiedDisk(arrive("dan", "far"), 20 * 60 * SECOND);
    dan.restart(dan.disk());
    (membersReboot ? first.reboot(first.disk()) : first.restart(first.disk())).join(GROUP);
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(dan.overruled()).isEmpty();
    assertThat(absenceAt(first).missing()).isEmpty();
  }

  /** The disk would look the same if it were a snapshot from before that join. */
  @Test
  void aLeaveThatARebootHasLeftUndatedGivesWayAndSaysSo() {
    Host dan = leaveUnheardFromAnEmptiedDisk(arrive("dan", "far"));
    dan.reboot(dan.disk());
    mesh.heal();
    mesh.runFor(30 * SECOND);
    assertThat(absenceAt(first).missing()).containsExactly("dan");
    assertThat(dan.engine().belongs(GROUP)).isTrue();
    assertThat(dan.overruled()).containsExactly(GROUP);
    assertThat(dan.status().overruled()).containsExactly(GROUP);
    dan.restart(dan.disk());
    mesh.runFor(30 * SECOND);
    assertThat(absenceAt(first).missing()).containsExactly("dan");
    assertThat(dan.status().overruled()).as("in a later run").containsExactly(GROUP);

    dan.resign(GROUP);
    mesh.runFor(10 * SECOND);
    assertThat(dan.status().overruled()).isEmpty();
    assertThat(absenceAt(first).missing()).isEmpty();
  }

  /** The join that the members hold is older than the leave, but has been confirmed since. */
  @Test
  void aLeaveThatNobodyHeardIsNotRepeatedOverAJoinThatFollowedIt() {
    Host dan = leaveUnheardFromAnEmptiedDisk(arrive("dan", "far"));
    Memory snapshot = dan.disk();
    hosts.add(dan.join(GROUP));
    mesh.heal();
    settle();
    hosts.remove(dan.restart(snapshot));
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("dan");
  }

  @Test
  void aJoinThatNobodyHeardIsNotRepeatedOverALeaveThatFollowedIt() {
    Host dan = mesh.start(mesh.enrol("dan", GROUP), "far", List.of(first.address()));
    mesh.split(List.of(dan));
    mesh.awaitView(30 * SECOND, List.of(dan.join(GROUP)));
    Memory snapshot = dan.disk();
    mesh.heal();
    dan.resign(GROUP);
    mesh.runFor(30 * SECOND);
    dan.restart(snapshot);
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).isEmpty();
    assertThat(dan.overruled()).containsExactly(GROUP);
  }

  @Test
  void aMemberThatNotedALeaveTellsItsDeviceOfAJoinThatOutnumbersIt() {
    Host cho = arrive("cho", "far");
    Host dan = arrive("dan", "far");
    hosts.remove(cho);
    cho.freeze(true);
    settle();
    leaveUnheardFromAnEmptiedDisk(dan);
    mesh.split(List.of(first));
    cho.freeze(false);
    mesh.runFor(30 * SECOND);
    assertThat(dan.resign(GROUP)).containsExactly("cho");

    mesh.heal();
    mesh.sever(dan, first);
    hosts.add(cho);
    settle();
    mesh.runFor(30 * SECOND);
    assertThat(absenceAt(first).missing()).isEmpty();
  }

  /** The members hold a join whose number is beyond that of the leave. */
  private Host leaveUnheardFromAnEmptiedDisk(Host dan) {
    return leaveUnheardFromAnEmptiedDisk(dan, 0);
  }

  private Host leaveUnheardFromAnEmptiedDisk(Host dan, long afterLastJoinUs) {
    for (int turn = 0; turn < 2; turn++) {
      dan.resign(GROUP);
      mesh.runFor(6 * SECOND);
      dan.join(GROUP);
      settle();
    }
    mesh.runFor(afterLastJoinUs);
    hosts.remove(dan);
    mesh.split(List.of(dan));
    dan.restart(Memory.EMPTY).resign(GROUP);
    settle();
    return dan;
  }

  private void assertLeaveOutlastsAStaleNote(boolean isEmptied) {
    Host cho = arrive("cho", "far");
    Host dan = arrive("dan", "far");
    Memory disk = isEmptied ? Memory.EMPTY : dan.disk();
    mesh.split(List.of(cho));
    mesh.runFor(10 * SECOND);
    // After two turns its number is beyond any that one leave could draw.
    for (int turn = 0; turn < 2; turn++) {
      dan.resign(GROUP);
      mesh.runFor(6 * SECOND);
      dan.join(GROUP);
      mesh.runFor(15 * SECOND);
    }
    mesh.heal();
    mesh.split(List.of(first));
    dan.restart(disk).resign(GROUP);
    mesh.runFor(10 * SECOND);
    hosts.remove(dan.restart(dan.disk()));
    mesh.heal();
    settle();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).as("after its leave").isEmpty();
  }

  @Test
  void norDoesAnEmptiedOneThatIsPutBackAfterItsLeaveWasNoted() {
    Host dan = arrive("dan", "far");
    dan.restart(Memory.EMPTY).resign(GROUP);
    mesh.runFor(15 * SECOND);
    Memory afterItsLeave = dan.disk();
    dan.join(GROUP);
    settle();
    mesh.readdress(dan, OLD_NODE);
    dan.restart(dan.disk()).join(GROUP);
    settle();
    hosts.remove(dan.restart(afterItsLeave));
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("dan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinThatNoMemberSawOutlastsARestart(boolean hadLeft) {
    Host dan = mesh.start(mesh.enrol("dan", GROUP), "far", List.of(first.address()));
    if (hadLeft) {
      dan.resign(GROUP);
      mesh.runFor(10 * SECOND);
    }
    mesh.split(List.of(dan));
    mesh.awaitView(30 * SECOND, List.of(dan.restart(Memory.EMPTY).join(GROUP)));
    dan.restart(dan.disk());
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("dan");
  }

  @Test
  void aDeviceWithoutAClientStillBelongsOnceItsEarlierCredentialIsRevoked() {
    Host earlier = arrive("ben", "far");
    hosts.remove(earlier);
    earlier.freeze(true);
    byte[] revocation = EarlierAuthority.revoke(mesh.ca, "ben").encode();
    mesh.start(mesh.enrol("ben", GROUP), "far", List.of(first.address())).restart(earlier.disk());
    mesh.runFor(20 * SECOND);
    first.revoke(revocation);
    mesh.runFor(10 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("ben");
  }

  private Host cutOffAtItsFirstView() {
    List<Address> peers = hosts.stream().map(Host::address).toList();
    Host ben = mesh.start(mesh.enrol("ben", GROUP), "far", peers).join(GROUP);
    hosts.add(ben);
    mesh.awaitView(30 * SECOND, hosts);
    mesh.split(List.of(ben));
    mesh.runFor(10 * SECOND);
    return ben;
  }

  @Test
  void anEarlierCredentialDoesNotStandInForTheDevice() {
    Host earlier = arrive("ben", "far");
    Identity later = mesh.enrol("ben", GROUP);
    first.internals().station().credentials.add(later.credential());
    byte[] join = Registration.sign(later, GROUP, earlier.contact(), 1, 0).encoded();
    new Implant(first).hear(earlier, new Updates(GROUP, true, List.of(join)));
    mesh.runFor(10 * SECOND);

    assertThat(absenceAt(first).missing()).containsExactly("ben");
  }

  @Test
  void aDeviceOfAnotherVersionLeavesListsIncompleteUntilItIsUpgraded() {
    arrive("ben", "far");
    Identity cleo = mesh.enrol("cleo", GROUP);
    mesh.inject(OLD_NODE, first.address(), Dials.ofVersionSix(cleo));
    mesh.runFor(3 * SECOND);
    assertThat(hosts).noneMatch(host -> absenceAt(host).complete());

    first.restart(first.disk()).join(GROUP);
    settle();
    assertThat(hosts).noneMatch(host -> absenceAt(host).complete());
    assertThat(first.engine().bulk().belonging(GROUP).generations()).containsKey("cleo");

    hosts.add(mesh.start(cleo, "far").join(GROUP));
    settle();
    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
  }

  @Test
  void unlessItIsNotGrantedTheGroup() {
    arrive("ben", "far");
    mesh.inject(OLD_NODE, first.address(), Dials.ofVersionSix(mesh.enrol("cleo", "maps")));
    mesh.runFor(3 * SECOND);

    assertThat(hosts).allMatch(host -> absenceAt(host).complete());
    assertThat(first.engine().bulk().belonging(GROUP).generations()).doesNotContainKey("cleo");
  }

  /** So many devices join and are lost, and no registration of theirs arrives. */
  private List<String> loseUnregistered(int count) {
    Implant hand = new Implant(first);
    hand.rewrite(Updates.class, updates -> new Updates(GROUP, updates.done(), List.of()));
    List<Host> lost = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      lost.add(mesh.start(mesh.enrol("lost-" + i, GROUP), "valley").join(GROUP));
    }
    hosts.addAll(lost);
    settle();
    lost.forEach(host -> host.freeze(true));
    hosts.removeAll(lost);
    settle();
    hand.tamper((_, frame) -> List.of(frame));
    return lost.stream().map(Host::name).toList();
  }

  private Host arrive(String name, String site) {
    List<Address> peers = hosts.stream().map(Host::address).toList();
    hosts.add(mesh.start(mesh.enrol(name, GROUP), site, peers).join(GROUP));
    settle();
    return hosts.getLast();
  }

  private void settle() {
    mesh.awaitView(30 * SECOND, hosts);
    mesh.runFor(4 * SECOND);
  }

  private static Status.Absence absenceAt(Host host) {
    return host.status().groups().getFirst().absence();
  }
}
