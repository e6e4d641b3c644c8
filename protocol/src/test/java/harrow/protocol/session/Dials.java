package harrow.protocol.session;

import static harrow.protocol.session.Packets.INITIATION_NOISE;

import harrow.crypto.Authority;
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
