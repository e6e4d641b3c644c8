package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** S14: handshakes on a path that silently drops every datagram of more than 548 bytes. */
class NarrowPathTest {
  /** With this many grants of one letter, a credential for a name of three is as long as any. */
  private static final int MOST_GRANTS = 431;

  private final Devices devices = new Devices(1);
  private final Random random = new Random(1);

  @Test
  void credentialsOfEverySizeMeet() {
    Device smallest = device("min", 0);
    Device largest = device("max", MOST_GRANTS);
    assertThat(largest.identity.credential().encode().length)
        .isGreaterThan(Credential.MAX_BYTES - 2);
    for (int grants = 0; grants <= MOST_GRANTS; grants++) {
      long nowUs = grants * 1_000_000L;
      for (Device other : List.of(smallest, largest)) {
        assertThat(meet(nowUs, device("ann", grants), other, _ -> true)).isTrue();
        assertThat(meet(nowUs, other, device("bob", grants), _ -> true)).isTrue();
      }
    }
  }

  @Test
  void piecesOfDifferentRepeatsAddUp() {
    Device ann = device("ann", MOST_GRANTS);
    Device bob = device("bob", MOST_GRANTS);
    boolean met = false;
    for (int repeat = 0; repeat < 12 && !met; repeat++) {
      // No repeat gets through whole. It takes two to make an initiation, and so to draw a
      // response.
      int lostOut = repeat % 2;
      int lostBack = repeat / 2 % 2;
      met =
          meet(
              repeat,
              ann,
              bob,
              packet ->
                  switch (packet[0]) {
                    case Packets.INITIATION_PIECE ->
                        !isNumbered(Pieces.Kind.INITIATION, packet, lostOut);
                    case Packets.RESPONSE_PIECE ->
                        !isNumbered(Pieces.Kind.RESPONSE, packet, lostBack);
                    default -> true;
                  });
    }
    assertThat(met).isTrue();
  }

  @Test
  void piecesFromUnprovedAddressesAreNotKeptAndDrawFewerBytes() {
    Device ann = device("ann", MOST_GRANTS);
    Device bob = device("bob", MOST_GRANTS);
    byte[] bare = ann.dial(0, bob);
    byte[] cookie = bob.hear(0, ann, bare).take();
    byte[] piece = ann.hear(0, bob, cookie).take();
    for (int i = 0; i < 100; i++) {
      assertThat(
              bob.hear(0, Address.v4(i, 9), Dials.repeat(ann.identity.authority(), piece, i))
                  .take()[0])
          .isEqualTo(Packets.COOKIE);
    }
    assertThat(cookie.length).isLessThan(bare.length);
    assertThat(bob.sessions.unfinishedHeld()).isZero();

    assertThat(bob.hear(0, ann, piece).sessions.unfinishedHeld()).isOne();
    bob.sessions.expire(Responder.PATIENCE_US + 1);
    assertThat(bob.sessions.unfinishedHeld()).isZero();
  }

  @Test
  void anOrdinaryHandshakeTakesTwoSmallPackets() {
    Device ann = devices.enrol("ann", "ops-*");
    Device bob = devices.enrol("bob", "ops-*");
    byte[] initiation = ann.dial(0, bob);

    assertThat(initiation).hasSize(301);
    assertThat(bob.hear(0, ann, initiation).take()).hasSize(269);
  }

  private static boolean isNumbered(Pieces.Kind kind, byte[] packet, int number) {
    return packet.length > kind.headerBytes && packet[kind.headerBytes] >> 4 == number;
  }

  private Device device(String name, int grants) {
    Device plain = devices.enrol(name, Collections.nCopies(grants, "g").toArray(String[]::new));
    byte[] greeting = new byte[Sessions.MAX_GREETING_BYTES];
    return new Device(plain.identity, (int) plain.address.low(), random.nextLong(), greeting);
  }

  /** Dials once. Returns whether the other end then has a new session. */
  private boolean meet(long nowUs, Device dialler, Device other, Predicate<byte[]> arrives) {
    int dialled = dialler.established.size();
    int answered = other.established.size();
    dialler.sessions.dial(nowUs, other.address);
    while (!dialler.outbox.isEmpty()) {
      carry(nowUs, dialler, other, arrives);
      carry(nowUs, other, dialler, arrives);
    }
    if (dialler.established.size() > dialled) {
      other.hear(nowUs, dialler, dialler.say("proof"));
    }
    return other.established.size() > answered;
  }

  private void carry(long nowUs, Device from, Device to, Predicate<byte[]> arrives) {
    List<Device.Sent> flight = new ArrayList<>(from.outbox);
    from.outbox.clear();
    Collections.shuffle(flight, random);
    for (Device.Sent sent : flight) {
      if (sent.bytes().length <= 548 && arrives.test(sent.bytes())) {
        to.hear(nowUs, from, sent.bytes());
      }
    }
  }
}
