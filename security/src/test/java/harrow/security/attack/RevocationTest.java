package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Caller;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R1, R2: nine members at three sites, and one node that is in no group. */
class RevocationTest {
  private static final long DEADLINE_US = 5 * SECOND;

  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = new ArrayList<>();
  private final Host bystander;

  RevocationTest() {
    for (int i = 0; i < 9; i++) {
      members.add(mesh.start(mesh.enrol("n" + i, GROUP), "site-" + i / 3).join(GROUP));
    }
    members.sort(Comparator.comparingLong(Host::rank));
    bystander = mesh.start(mesh.enrol("bystander", "medics"), "site-0");
    mesh.awaitView(10 * SECOND, members);
    // Long enough for the links that built the tree to fall idle.
    mesh.runFor(15 * SECOND);
  }

  /** The root, a site's head and a leaf, each revoked by way of every other node. */
  static Stream<Object[]> thievesAndMessengers() {
    return Stream.of(0, 3, 8)
        .flatMap(thief -> IntStream.range(0, 9).mapToObj(told -> new Object[] {thief, told}));
  }

  @ParameterizedTest
  @MethodSource("thievesAndMessengers")
  void itSpreadsFromAnyNodeAndTheDeviceCannotComeBack(int stolen, int told) {
    Host thief = steal(stolen);
    (told < members.size() ? members.get(told) : bystander).revoke(revocationOf(thief));
    mesh.awaitView(DEADLINE_US, members);
    members.forEach(Host::forgetEvents);
    members.getFirst().send(GROUP, "secret");
    mesh.runFor(5 * SECOND);
    ignoreRevocations(thief.restart(Memory.EMPTY).join(GROUP));
    mesh.runFor(15 * SECOND);
    assertThat(thief.heard()).isEmpty();
    for (Host member : members) {
      assertThat(member.all(Event.View.class)).isEmpty();
      assertThat(member.disk().revocations()).hasSize(1);
    }
  }

  @Test
  void aNodeThatKnowsHoldsItsSendsAtOnce() {
    Host thief = steal(8);
    members.get(4).revoke(revocationOf(thief));
    assertThat(members.get(4).view(GROUP)).isNull();
    members.get(4).send(GROUP, "secret");
    mesh.runFor(DEADLINE_US);
    assertThat(thief.heard()).isEmpty();
    assertThat(members.getFirst().heard()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8})
  void itCrossesAHeal(int stolen) {
    List<Host> side = List.copyOf(members.subList(stolen / 3 * 3, stolen / 3 * 3 + 3));
    mesh.split(side);
    mesh.awaitView(DEADLINE_US, side);
    Host thief = steal(stolen);
    List<Host> others = members.stream().filter(member -> !side.contains(member)).toList();
    others.getLast().revoke(revocationOf(thief));
    mesh.runFor(20 * SECOND);
    others.forEach(Host::forgetEvents);
    mesh.heal();
    mesh.await(
        10 * SECOND, "word to cross", () -> side.stream().anyMatch(h -> h != thief && knows(h)));
    mesh.await(
        DEADLINE_US, "keys without it", () -> members.stream().allMatch(m -> isRidOf(m, thief)));
    mesh.awaitView(10 * SECOND, members);
    others.forEach(member -> assertNeverWith(member, thief));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeBackFromAnOldDiskLearnsOfItBeforeItAgreesAKey(boolean empty) {
    Host thief = steal(8);
    Host sleeper = members.getFirst();
    Memory old = empty ? Memory.EMPTY : sleeper.disk();
    members.getLast().revoke(revocationOf(thief));
    mesh.awaitView(DEADLINE_US, members);
    // It meets the thief first, and cannot know better.
    mesh.split(List.of(sleeper, thief));
    sleeper.restart(old).join(GROUP);
    ignoreRevocations(thief.restart(new Memory(List.of(sleeper.address()), List.of())).join(GROUP));
    mesh.awaitView(10 * SECOND, List.of(sleeper, thief));
    members.forEach(Host::forgetEvents);
    mesh.heal();
    mesh.await(
        10 * SECOND,
        "a key with the others",
        () -> knows(sleeper) || !sleeper.all(Event.View.class).isEmpty());
    assertThat(knows(sleeper)).isTrue();
    mesh.awaitView(10 * SECOND, members);
    members.forEach(member -> assertNeverWith(member, thief));
  }

  @Test
  void itSurvivesARestartOfEveryNode() {
    Host thief = steal(8);
    bystander.revoke(revocationOf(thief));
    mesh.awaitView(DEADLINE_US, members);
    bystander.freeze(true);
    members.forEach(member -> member.restart(member.disk()).join(GROUP).forgetEvents());
    mesh.awaitView(10 * SECOND, members);
    mesh.runFor(10 * SECOND);
    members.forEach(member -> assertNeverWith(member, thief));
  }

  /** A node keeps one statement for each name. */
  @Test
  void theLatestCoversEveryEarlierDeviceAndAnEarlierOneDoesNotUndoIt() {
    Host first = steal(8);
    byte[] earlier = revocationOf(first);
    mesh.enrol(first.name(), GROUP);
    byte[] latest = revocationOf(first);
    bystander.revoke(latest);
    mesh.awaitView(DEADLINE_US, members);

    bystander.revoke(earlier);
    mesh.runFor(SECOND);
    assertThat(bystander.disk().revocations()).containsExactly(latest);
  }

  @Test
  void aReplacementThatAnEarlierVersionIssuedHasTheName() {
    Host thief = steal(8);
    bystander.revoke(EarlierAuthority.revoke(mesh.ca, thief.name()).encode());
    mesh.awaitView(DEADLINE_US, members);
    members.add(mesh.start(mesh.enrol(thief.name(), GROUP), thief.contact().site()).join(GROUP));
    mesh.awaitView(10 * SECOND, members);
    members.getFirst().send(GROUP, "secret");
    mesh.runFor(SECOND);
    assertThat(members.getLast().heard()).hasSize(1);
    assertThat(thief.heard()).isEmpty();
  }

  /** A node tells the runs of a peer apart by a number that anyone can read in its handshakes. */
  @Test
  void aThiefCannotShelterOnTheLinkOfItsReplacement() {
    Host thief = members.removeLast();
    Host root = members.getFirst();
    byte[] revocation = EarlierAuthority.revoke(mesh.ca, thief.name()).encode();
    Identity replacement = mesh.enrol(thief.name(), GROUP);
    byte[] greeting = new Writer(16).text("").toBytes();
    RunKey runKey = new RunKey(replacement, mesh.entropy);
    thief.freeze(true);
    Caller stolen = new Caller(mesh, thief.identity(), runKey, greeting, root);
    new Caller(mesh, replacement, runKey, greeting, root);
    root.revoke(revocation);
    mesh.runFor(DEADLINE_US);
    long stray = root.count(Counter.PACKETS_STRAY);
    stolen.send(new byte[8]);
    mesh.runFor(100 * MS);
    assertThat(root.count(Counter.PACKETS_STRAY)).as("its session is closed").isEqualTo(stray + 1);
  }

  @Test
  void onlyTheAuthorityRevokes() {
    CertificateAuthority other = CertificateAuthority.create(mesh.entropy);
    other.issue("n0", List.of(), mesh.entropy);
    byte[] forged = other.revoke("n0").encode();
    members.forEach(Host::forgetEvents);
    assertThatThrownBy(() -> bystander.revoke(forged)).hasMessageContaining("authority");
    Implant hand = new Implant(bystander);
    members.forEach(member -> hand.say(member, new Revoked(Revoked.Why.NEWS, List.of(forged))));
    mesh.runFor(DEADLINE_US);
    for (Host member : members) {
      assertThat(member.count(Counter.FRAMES_REJECTED)).isPositive();
      assertThat(member.all(Event.class)).isEmpty();
      assertThat(knows(member)).isFalse();
    }
  }

  private Host steal(int index) {
    return ignoreRevocations(members.remove(index));
  }

  private static Host ignoreRevocations(Host thief) {
    new Implant(thief).rewrite(Revoked.class, news -> new Revoked(news.why(), List.of()));
    return thief;
  }

  private byte[] revocationOf(Host thief) {
    return mesh.ca.revoke(thief.name()).encode();
  }

  private static boolean knows(Host host) {
    return !host.disk().revocations().isEmpty();
  }

  private static boolean isRidOf(Host member, Host thief) {
    return member.view(GROUP) != null && !lists(member.view(GROUP), thief);
  }

  private static boolean lists(Event.View view, Host host) {
    return view.members().stream().anyMatch(member -> member.startsWith(host + "/"));
  }

  private static void assertNeverWith(Host member, Host thief) {
    assertThat(member.all(Event.View.class)).isNotEmpty().noneMatch(view -> lists(view, thief));
  }
}
