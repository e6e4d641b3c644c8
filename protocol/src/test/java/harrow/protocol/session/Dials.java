package harrow.protocol.session;

import static harrow.protocol.session.Packets.INITIATION_NOISE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.crypto.Authority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Noise;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** What can be done with the authority's public key, which relays and revoked devices hold too. */
public final class Dials {
  private Dials() {}

  /** An initiation with that first Noise message. */
  public static byte[] of(Authority authority, byte[] message) {
    byte[] sealed = SealedDial.seal(authority::tag, Noise.Initiation.parse(message).orElseThrow());
    return repeat(authority, unsealed(sealed), 0);
  }

  /** The same as an earlier version sends it. */
  static byte[] unsealed(byte[] message) {
    return ByteBuffer.allocate(INITIATION_NOISE + message.length)
        .put(Packets.INITIATION)
        .put(INITIATION_NOISE, message)
        .array();
  }

  /** What that device sends to begin a session, if its node speaks version 6. */
  public static byte[] ofVersionSix(Identity device) {
    byte[] credential = device.credential().encodeWithoutDhKey();
    Hello hello = new Hello(0, new Versions(6, 6), new byte[32], new byte[0], credential, false);
    return unsealed(
        new Noise(device, "harrow link 6".getBytes(US_ASCII))
            .initiate(hello.encode(100), Entropy.seeded(6))
            .message());
  }

  /** An initiation or a bare header with another stamp, and so with a new tag. */
  public static byte[] repeat(Authority authority, byte[] packet, int stamp) {
    byte[] repeat = packet.clone();
    Packets.writeInt(repeat, Packets.INITIATION_STAMP, stamp);
    DialTags.write(authority, repeat);
    return repeat;
  }

  public static Optional<Noise.Initiation> read(Authority authority, byte[] packet) {
    return packet[0] == Packets.INITIATION
        ? SealedDial.open(
            authority::tag, Arrays.copyOfRange(packet, INITIATION_NOISE, packet.length))
        : Optional.empty();
  }
}
