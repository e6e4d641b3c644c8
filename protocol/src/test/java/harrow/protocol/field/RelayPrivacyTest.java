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
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.SharedKey;
import harrow.protocol.network.Node;
import harrow.protocol.session.Dials;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 10, S18 and D11: neither a relay nor an eavesdropper learns the name of a group. */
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

  @Test
  @OpenBug(id = "B816", failsWith = "grants at the relay")
  void aDeviceWithoutAPassShowsNoGrantsEither() throws IOException {
    meet("on");

    assertThat(relay.status().peers())
        .flatMap(Status.Peer::grants)
        .as("grants at the relay")
        .isEmpty();
  }

  @Test
  @OpenBug(id = "B817", failsWith = "sites at the relay")
  void aRelayLearnsNoSite() throws IOException {
    meet("nn");

    assertThat(framesAtRelays)
        .map(RelayPrivacyTest::text)
        .as("sites at the relay")
        .noneMatch(it -> it.contains("camp-"));
  }

  @Test
  @OpenBug(id = "B817", failsWith = "claims that the relay can match")
  void norWhoLooksForTheSameGroup() throws IOException {
    meet("nn");

    assertThat(claims().stream().map(Claim::group).distinct())
        .as("claims that the relay can match")
        .hasSizeGreaterThan(1);
  }

  private void assertNothingLeaked() {
    List<byte[]> readable = new ArrayList<>(framesAtRelays);
    for (byte[] datagram : datagrams) {
      Dials.read(relay.identity.authority(), datagram)
          .ifPresent(dial -> readable.add(dial.payload()));
    }
    assertThat(readable).hasSizeGreaterThan(framesAtRelays.size());
    readable.addAll(datagrams);
    assertThat(readable).map(RelayPrivacyTest::text).noneMatch(it -> it.contains(GROUP));
  }

  /** Starts a device behind a carrier's NAT for each letter: n has a pass, and o has none. */
  private void meet(String kinds) throws IOException {
    for (int i = 0; i < kinds.length(); i++) {
      Machine member = field.add("device-" + i, "camp-" + i, GROUP);
      Path home = Files.createTempDirectory(directory, "device");
      CredentialFiles.saveIdentity(home, member.identity);
      if (kinds.charAt(i) == 'o') {
        Files.delete(home.resolve(Pass.FILE));
      }
      member.identity = CredentialFiles.loadIdentity(home);
      member.outside = Address.v4(0xcb007101 + i, 30_000);
      member.onlyDials = member.symmetricNat = true;
      member.tap = (_, datagram) -> datagrams.add(datagram);
      members.add(member.start(relay).join(GROUP));
    }
    field.await(HEAL_US, "one view", () -> Node.shareView(GROUP, members));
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
