package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Aead;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import harrow.protocol.link.RoutePacket;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.network.Network;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import harrow.security.mesh.Mesh.Datagram;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W3 and W6: forged addresses, forged requests to a relay, and relays that lie. */
class FalseRouteTest {
  private static final Address ELSEWHERE = Address.v4(0xc0000207, 7);

  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> relays = List.of(mesh.startRelay("east"), mesh.startRelay("west"));
  private final Host relay = relays.getFirst();
  private final Host ana = mesh.start(mesh.enrol("ana", GROUP), "hill").join(GROUP);
  private final Host ben = mesh.start(mesh.enrol("ben", GROUP), "dale").join(GROUP);
  private final List<Host> members = List.of(ana, ben);

  @BeforeEach
  void form() {
    mesh.runFor(HEAL_US);
    mesh.awaitView(0, members);
    members.forEach(Host::forgetEvents);
  }

  /** The attacker sees every packet, and its copy comes first. It may also pass on the answers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesFromAnotherAddressMoveNoTraffic(boolean answers) {
    List<byte[]> drawn = new ArrayList<>();
    mesh.eavesdrop(sent -> {
      Host other = sent.from().equals(ana.address()) ? ben : ana;
      boolean fromMember = members.stream().anyMatch(each -> each.address().equals(sent.from()));
      if (sent.to().equals(ELSEWHERE)) {
        drawn.add(sent.bytes());
      }
      if (fromMember
          && (sent.to().equals(other.address()) || (answers && sent.to().equals(ELSEWHERE)))) {
        mesh.at(mesh.nowUs() + 10 * MS, () -> other.receive(ELSEWHERE, sent.bytes()));
      }
    });

    talk(HEAL_US);

    assertThat(drawn).as("challenges and responses alone").isNotEmpty();
    assertThat(drawn).allMatch(bytes -> isRouting(bytes) && bytes.length <= 34);
    assertThat(peer(ben, "ana").address()).isEqualTo(ana.address());
    assertUndisturbed();
  }

  @Test
  void aRelayPassesOnNothingThatWasChangedOrSentBefore() {
    byte[] request = ana.sealRouting(relay, encode(forBen(100)));
    long before = relay.count(Counter.PACKETS_FORWARDED);

    for (int i = 0; i < request.length; i++) {
      byte[] changed = request.clone();
      changed[i] ^= 0x10;
      relay.receive(ana.address(), changed);
    }
    assertThat(relay.count(Counter.PACKETS_FORWARDED)).isEqualTo(before);
    List.of(ana.address(), ana.address(), ELSEWHERE).forEach(from -> relay.receive(from, request));

    assertThat(relay.count(Counter.PACKETS_FORWARDED)).isEqualTo(before + 1);
  }

  @Test
  void norAnythingFromOrToARevokedDevice() {
    byte[] fromAna = ana.sealRouting(relay, encode(forBen(100)));
    byte[] toAna =
        ben.sealRouting(relay, encode(new Relayed(Relayed.deviceOf("ana"), new byte[9])));
    long before = relay.count(Counter.PACKETS_FORWARDED);

    relay.revoke(mesh.ca.revoke("ana").encode());
    relay.receive(ana.address(), fromAna);
    relay.receive(ben.address(), toAna);

    assertThat(relay.count(Counter.PACKETS_FORWARDED)).isEqualTo(before);
  }

  @Test
  void aDeviceThatFloodsGetsItsOwnShareAndNobodyElses() {
    Host thief = mesh.start(mesh.enrol("thief", "other"), "den");
    mesh.sever(ana, ben);
    talk(2 * SECOND);
    Host used = usedByAna();
    int[] passed = {0};
    mesh.eavesdrop(sent -> passed[0] += sent.bytes().length == 1250 + 32 ? 1 : 0);

    for (int ms = 0; ms < 1000; ms++) {
      mesh.at(
          mesh.nowUs() + ms * MS,
          () -> {
            for (int i = 0; i < 10; i++) {
              used.receive(thief.address(), thief.sealRouting(used, encode(forBen(1250))));
            }
          });
    }
    talk(2 * SECOND);

    assertThat(passed[0]).as("5 MB a second, and a quarter more at once").isBetween(4_900, 5_000);
    assertUndisturbed();
  }

  @Test
  void aDeviceThatCallsItselfARelayIsNotUsedUnlessItWasNamed() {
    Host intruder = mesh.startRelay("intruder");
    members.forEach(member -> intruder.engine().probe(mesh.nowUs(), 1, member.address()));
    mesh.runFor(SECOND);
    long rejected = ben.count(Counter.FRAMES_REJECTED);

    ben.receive(intruder.address(), intruder.sealRouting(ben, encode(forBen(100))));
    ben.receive(ana.address(), ana.sealRouting(ben, encode(forBen(100))));
    mesh.sever(ana, ben);
    talk(3 * SECOND);

    assertThat(ben.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 2);
    assertThat(intruder.count(Counter.PACKETS_FORWARDED)).isZero();
    assertUndisturbed();
  }

  /** It passes nothing; or only challenges; or all but the packets that carry messages. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "challenges", "short"})
  void aRelayThatPicksWhatToPassIsLeftForTheOther(String passes) {
    mesh.sever(ana, ben);
    talk(3 * SECOND);
    Host liar = usedByAna();
    Predicate<byte[]> passed =
        switch (passes) {
          case "challenges" -> FalseRouteTest::isRouting;
          case "short" -> inner -> inner.length < 200;
          default -> _ -> false;
        };
    intercept(
        liar,
        (from, datagram) -> {
          if (!(innerOf(liar, datagram) instanceof byte[] inner) || passed.test(inner)) {
            liar.receive(mesh.nowUs(), from, datagram);
          }
        });

    talk(3 * HEAL_US);

    assertThat(usedByAna()).isNotSameAs(liar);
    assertThat(ana.all(Event.View.class)).hasSizeLessThanOrEqualTo(1);
    mesh.runFor(SECOND);
    mesh.awaitAllHeard(SECOND, members);
  }

  @Test
  void aRelayReadsNothingAndCannotSpeakForAnother() {
    mesh.sever(ana, ben);
    talk(3 * SECOND);
    Host liar = usedByAna();
    List<byte[]> seen = new ArrayList<>();
    mesh.eavesdrop(sent -> {
      if (sent.from().equals(ana.address())
          && innerOf(liar, sent.bytes()) instanceof byte[] inner) {
        seen.add(inner);
        byte[] changed = inner.clone();
        changed[changed.length / 2] ^= 1;
        for (Relayed lie :
            List.of(
                new Relayed(Relayed.deviceOf("ana"), changed),
                new Relayed(Relayed.deviceOf("cho"), inner))) {
          mesh.inject(
              new Datagram(liar.address(), ben.address(), liar.sealRouting(ben, encode(lie))));
        }
      }
    });

    talk(3 * SECOND);

    assertThat(seen).hasSizeGreaterThan(50).allMatch(inner -> open(liar, inner) == null);
    assertThat(seen).noneMatch(inner -> new String(inner, ISO_8859_1).contains("water"));
    assertUndisturbed();
    assertThat(ben.heard()).hasSize(240).isEqualTo(ana.heard());
  }

  private void talk(long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; mesh.runFor(50 * MS)) {
      members.forEach(member -> member.send(GROUP, "water ".repeat(40)));
    }
  }

  private void assertUndisturbed() {
    mesh.runFor(2 * SECOND);
    for (Host member : members) {
      assertThat(member.all(Event.View.class)).isEmpty();
      assertThat(member.results()).hasSize(member.heard().size() / 2);
      assertThat(member.results()).isNotEmpty().allMatch(Result.Stable.class::isInstance);
    }
  }

  private void intercept(Host host, BiConsumer<Address, byte[]> receiver) {
    mesh.plug(
        host.address(),
        new Network.Program() {
          @Override
          public void receive(long nowUs, Address from, byte[] datagram) {
            receiver.accept(from, datagram);
          }

          @Override
          public long advance(long nowUs) {
            return host.advance(nowUs);
          }
        });
  }

  private Host usedByAna() {
    String name = peer(ana, "ben").way().through();
    return relays.stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
  }

  /** The datagram that a packet asks that relay to pass on, or null if it is no such packet. */
  private static byte[] innerOf(Host relay, byte[] packet) {
    return isRouting(packet)
            && open(relay, packet) instanceof byte[] plain
            && RoutePacket.read(new Reader(plain)) instanceof Relayed relayed
        ? relayed.datagram()
        : null;
  }

  /** Tries every key that the host has. */
  private static byte[] open(Host host, byte[] packet) {
    if (packet.length < 23) {
      return null;
    }
    byte[] plain = new byte[packet.length - 23];
    int counter = ByteBuffer.wrap(packet).getInt(3);
    for (Aead cipher : host.internals().receivingCiphers()) {
      int lane = isRouting(packet) ? 1 : 0;
      if (cipher.open(lane, counter, packet, 0, 7, packet, 7, packet.length - 7, plain, 0)) {
        return plain;
      }
    }
    return null;
  }

  private static boolean isRouting(byte[] packet) {
    return packet[0] >> 3 == 3;
  }

  private static Relayed forBen(int bytes) {
    return new Relayed(Relayed.deviceOf("ben"), new byte[bytes]);
  }

  private static byte[] encode(RoutePacket packet) {
    Writer out = new Writer(64);
    packet.write(out);
    return out.toBytes();
  }

  private static Status.Peer peer(Host of, String name) {
    return of.status().peers().stream()
        .filter(peer -> peer.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
