package harrow.protocol.session;

import static harrow.protocol.session.Packets.INITIATION_STAMP;
import static harrow.protocol.session.Packets.INITIATION_TAG;

import harrow.crypto.Authority;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * Tells the dials of this authority's devices from a stranger's (S10). Like WireGuard's first MAC,
 * a dial's tag takes a public key that no packet shows. It differs in every repeat, so a stranger
 * can only send junk, or tags that have been seen.
 */
final class DialTags {
  /** Overflow forgets the one that was seen longest ago. */
  private static final int MAX_SEEN = 8192;

  /** The network may duplicate a packet, or an eavesdropper's copy may come first. */
  private static final int FREE_COPIES = 2;

  private final Authority authority;
  private final LinkedHashMap<Long, Integer> copies = new LinkedHashMap<>();

  /** With ordinary credentials, the answers to these take a 25th of the thinnest uplink. */
  private final TokenBucket replays = new TokenBucket(16, 1);

  DialTags(Authority authority) {
    this.authority = authority;
  }

  /** Tags an initiation or its header, whose stamp and cookie are in place. */
  static void write(Authority authority, byte[] packet) {
    ByteBuffer.wrap(packet).putLong(INITIATION_TAG, tagOf(authority, packet));
  }

  boolean isTagged(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(INITIATION_TAG) == tagOf(authority, packet);
  }

  /** Counts a copy of a tagged dial, and returns whether it may draw a reply. */
  boolean mayAnswer(long nowUs, byte[] packet) {
    long tag = ByteBuffer.wrap(packet).getLong(INITIATION_TAG);
    int earlier = copies.getOrDefault(tag, 0);
    copies.putLast(tag, Math.min(earlier + 1, FREE_COPIES));
    if (copies.size() > MAX_SEEN) {
      copies.pollFirstEntry();
    }
    return earlier < FREE_COPIES || replays.take(nowUs);
  }

  private static long tagOf(Authority authority, byte[] packet) {
    byte[] covered =
        ByteBuffer.allocate(INITIATION_TAG - INITIATION_STAMP + Packets.ECHO_BYTES)
            .put(packet, INITIATION_STAMP, INITIATION_TAG - INITIATION_STAMP)
            .put(packet, Packets.INITIATION_NOISE, Packets.ECHO_BYTES)
            .array();
    return ByteBuffer.wrap(authority.tag("harrow dial tag", covered)).getLong();
  }
}
