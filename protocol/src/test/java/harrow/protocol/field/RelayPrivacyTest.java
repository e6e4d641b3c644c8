package harrow.protocol.field;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CredentialFiles;
import harrow.crypto.Pass;
import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Introduction;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.SharedKey;
import harrow.protocol.network.Node;
import harrow.protocol.session.Dials;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Promise 10, S18 and D11: neither a relay nor an eavesdropper learns the name of a group or a
 * site.
 */
class RelayPrivacyTest {
  private static final String GROUP = "triage-north";

  @TempDir static Path directory;

  private final Field field = new Field(1);
  private final List<Machine> members = new ArrayList<>();
  private final List<byte[]> framesAtRelays = new ArrayList<>();
  private final List<byte[]> datagrams = new ArrayList<>();
  private final Machine relay = relay("relay");

  @Test
  void aRelayThatAlsoHearsTheWholeNetworkLearnsNoGroup() throws IOException {
    meet("nnn");
    relay.start();
    listenAt(relay);
    field.run(HEAL_US);

    assertThat(claims()).isNotEmpty();
    assertThat(relay.status().peers()).hasSize(3).flatMap(Status.Peer::grants).isEmpty();
    assertThat(relay.internals().links().fleetKey()).isNull();
    assertNothingLeaked();
  }

  @Test
  void norByNamingItselfOrAnotherRelayAsARival() throws IOException {
    meet("nn");
    Machine other = relay("other");
    for (Machine named : List.of(relay, other)) {
      field.run(2 * Field.MINUTE);
      for (Machine member : members) {
        relay.say(
            member,
            new Referral(claims().getFirst().group(), member.name, List.of(contact(named))));
      }
    }
    field.run(HEAL_US);

    assertThat(other.status().peers()).isNotEmpty();
    assertNothingLeaked();
  }

  @Test
  void norByGuessingOne() throws IOException {
    meet("nn");
    field.run(HEAL_US);
    String pseudonym = claims().getFirst().group();
    Contact invented = new Contact("nobody", "", Address.v4(1, 1));

    relay.say(members.getFirst(), new Claim(GROUP, invented, true));
    field.run(SECOND);
    assertThat(framesAtRelays).noneMatch(frame -> text(frame).contains("nobody"));

    relay.say(members.getFirst(), new Claim(pseudonym, invented, true));
    field.run(SECOND);
    assertThat(framesAtRelays).anyMatch(frame -> text(frame).contains("nobody"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"oo", "on", "no", "oooon", "nnnno"})
  void devicesWithoutAPassMeetTheOthersAndAStrangerReadsNothing(String kinds) throws IOException {
    meet(kinds);

    assertThat(datagrams)
        .map(RelayPrivacyTest::text)
        .noneMatch(it -> it.contains(GROUP) || it.contains("device-"));
    assertThat(relay.status().peers().stream().filter(peer -> !peer.grants().isEmpty()))
        .hasSize(kinds.replace("n", "").length());
  }

  @Test
  void aFalseFleetKeyIsNotTaken() throws IOException {
    meet("oo");

    members.getFirst().say(members.getLast(), new SharedKey(new byte[64]));
    field.run(SECOND);

    assertThat(members.getLast().status().counters()).containsEntry("frames_rejected", 1L);
    assertThat(members.getLast().internals().links().fleetKey()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"oo", "on", "no"})
  void byDefaultADeviceWithoutAPassShowsARelayNothingAndStillMeetsItsNeighbour(String kinds)
      throws IOException {
    Machine first = device("device-0", "camp-0", kinds.charAt(0)).start(relay).join(GROUP);
    Machine second = device("device-1", "camp-0", kinds.charAt(1)).start(relay, first).join(GROUP);
    for (Machine member : members) {
      member.tap =
          (to, datagram) -> {
            if (to.equals(relay.address())) {
              datagrams.add(datagram);
            }
          };
    }
    field.await(HEAL_US, "one view", () -> Node.shareView(GROUP, members));
    Machine passless = kinds.charAt(0) == 'o' ? first : second;
    relay.start(passless);
    field.run(Field.MINUTE);

    assertThat(relay.status().peers()).flatMap(Status.Peer::grants).isEmpty();
    assertThat(readableAt(relay)).noneMatch(it -> it.contains(GROUP) || it.contains("camp-"));
    assertThat(passless.status().peers())
        .anyMatch(peer ->
            peer.address().equals(relay.address()) && peer.reach() == Status.Reach.NEEDS_PASS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"oo", "on", "no"})
  void norDoesAStrangerReadAnythingOfThatMeeting(String kinds) throws IOException {
    Machine first = device("device-0", "camp-0", kinds.charAt(0)).start().join(GROUP);
    device("device-1", "camp-0", kinds.charAt(1)).start(first).join(GROUP);
    field.await(HEAL_US, "one view", () -> Node.shareView(GROUP, members));

    assertThat(datagrams)
        .map(RelayPrivacyTest::text)
        .isNotEmpty()
        .noneMatch(it -> it.contains(GROUP) || it.contains("device-") || it.contains("camp-"));
  }

  /** That node answers as a relay would that claimed to have grants. */
  @Test
  void norDoesItTakeTheWordOfAPublicAddress() throws IOException {
    Machine unknown = field.add("unknown", "cloud", GROUP);
    unknown.moveTo(Address.v4(0xcb007101, 7400));
    Machine passless = device("device-0", "camp-0", 'o').start(unknown.start()).join(GROUP);
    field.run(Field.MINUTE);

    assertThat(readableAt(unknown)).isNotEmpty().noneMatch(it -> it.contains(GROUP));
    assertThat(passless.status().peers())
        .extracting(Status.Peer::reach)
        .containsExactly(Status.Reach.NEEDS_PASS);
  }

  /** B816, a limit: the same answer there may come from the only other device of its camp. */
  @Test
  void butItTakesThatOfAPrivateOne() throws IOException {
    Machine unknown = field.add("unknown", "cloud", GROUP);
    device("device-0", "camp-0", 'o').start(unknown.start()).join(GROUP);
    field.run(HEAL_US);

    assertThat(readableAt(unknown).stream().anyMatch(it -> it.contains(GROUP)))
        .as("grants at a private address")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayLearnsNoSiteHoweverNearItIs(boolean near) throws IOException {
    field.farUs = near ? field.nearUs : field.farUs;
    meet("nnn");
    members.forEach(member -> member.metered = true);
    members.forEach(member -> member.start(relay).join(GROUP));
    field.run(Field.MINUTE);

    assertThat(claims()).isNotEmpty();
    assertThat(readableAt(relay)).as("sites at the relay").noneMatch(it -> it.contains("camp-"));
    assertThat(relay.status().peers()).extracting(Status.Peer::site).containsOnly("");
  }

  @Test
  void norByGivingItselfOrAnotherOne() throws IOException {
    Machine guesser = field.add("guesser", "camp-0", "");
    guesser.relay = true;
    Machine member = device("device-0", "camp-0", 'n').start(guesser.start()).join(GROUP);
    field.run(HEAL_US);
    guesser.say(
        member, new Introduction(List.of(new Contact("nobody", "camp-0", Address.v4(1, 1)))));
    field.run(SECOND);
    boolean isNear = member.status().peers().getFirst().way().local();
    guesser.kill();
    field.run(Field.MINUTE);

    assertThat(isNear).as("the relay is taken for one of the site").isFalse();
    assertThat(member.status().peers())
        .filteredOn(peer -> peer.name().equals("nobody"))
        .extracting(Status.Peer::site)
        .containsExactly("");
  }

  /** Its frames, and the members' datagrams and what it can open of them. */
  private List<String> readableAt(Machine reader) {
    List<byte[]> readable = new ArrayList<>(framesAtRelays);
    for (byte[] datagram : datagrams) {
      Dials.read(reader.identity.authority(), datagram)
          .ifPresent(dial -> readable.add(dial.payload()));
    }
    assertThat(readable).hasSizeGreaterThan(framesAtRelays.size());
    readable.addAll(datagrams);
    return readable.stream().map(RelayPrivacyTest::text).toList();
  }

  private void assertNothingLeaked() {
    assertThat(readableAt(relay)).noneMatch(it -> it.contains(GROUP));
  }

  /**
   * Starts a device behind a carrier's NAT for each letter, which may show the relay its grants.
   */
  private void meet(String kinds) throws IOException {
    for (int i = 0; i < kinds.length(); i++) {
      Machine member = device("device-" + i, "camp-" + i, kinds.charAt(i));
      member.outside = Address.v4(0xcb007101 + i, 30_000);
      member.onlyDials = member.symmetricNat = member.showsGrants = true;
      member.start(relay).join(GROUP);
    }
    field.await(HEAL_US, "one view", () -> Node.shareView(GROUP, members));
  }

  /** One of the kind n has a pass, and one of the kind o has none. */
  private Machine device(String name, String site, char kind) throws IOException {
    Machine member = field.add(name, site, GROUP);
    Path home = Files.createTempDirectory(directory, "device");
    CredentialFiles.saveIdentity(home, member.identity);
    if (kind == 'o') {
      Files.delete(home.resolve(Pass.FILE));
    }
    member.identity = CredentialFiles.loadIdentity(home);
    member.tap = (_, datagram) -> datagrams.add(datagram);
    members.add(member);
    return member;
  }

  private Machine relay(String name) {
    Machine machine = field.add(name, "cloud-" + name, "");
    machine.relay = true;
    listenAt(machine.start());
    return machine;
  }

  private void listenAt(Machine machine) {
    machine
        .wiretap()
        .intercept((_, frame) -> {
          framesAtRelays.add(frame);
          return List.of(frame);
        });
  }

  private List<Claim> claims() {
    return framesAtRelays.stream()
        .filter(frame -> Codec.kindOf(frame) == Claim.class)
        .map(frame -> (Claim) Codec.decode(new Reader(frame)))
        .toList();
  }

  private static Contact contact(Machine machine) {
    return new Contact(machine.name, machine.site, machine.address());
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
