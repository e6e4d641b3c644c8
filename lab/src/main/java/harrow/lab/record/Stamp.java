package harrow.lab.record;

import harrow.lab.scenario.Priority;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * What a payload says of itself, so that any delivery can be checked where it arrives. The rest of
 * the payload follows from these fields and its length.
 *
 * @param serial counts this node's sends to this group, over all its lives
 */
public record Stamp(int group, int node, int serial, long dueUs, Priority priority) {
  /** No payload can be shorter. */
  public static final int MIN_BYTES = 24;

  private static final int FIELD_BYTES = 20;
  private static final List<Priority> PRIORITIES = List.of(Priority.values());

  public byte[] payload(int length) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.max(MIN_BYTES, length));
    bytes.putInt(groupAndPriority()).putInt(node).putInt(serial).putLong(dueUs);
    long word = fingerprint(bytes.capacity());
    while (bytes.remaining() >= Long.BYTES) {
      bytes.putLong(word++);
    }
    for (; bytes.hasRemaining(); word >>>= Byte.SIZE) {
      bytes.put((byte) word);
    }
    return bytes.array();
  }

  /** Empty unless every byte is as some sender wrote it. */
  public static Optional<Stamp> read(byte[] payload) {
    if (payload.length < MIN_BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(payload);
    int both = bytes.getInt();
    Priority priority = PRIORITIES.get(Math.floorMod(both, PRIORITIES.size()));
    int group = Math.floorDiv(both, PRIORITIES.size());
    Stamp stamp = new Stamp(group, bytes.getInt(), bytes.getInt(), bytes.getLong(), priority);
    long word = stamp.fingerprint(payload.length);
    long wrong = 0;
    int at = FIELD_BYTES;
    for (; at + Long.BYTES <= payload.length; at += Long.BYTES) {
      wrong |= bytes.getLong(at) ^ word++;
    }
    for (; at < payload.length; word >>>= Byte.SIZE) {
      wrong |= payload[at++] ^ (byte) word;
    }
    return wrong == 0 ? Optional.of(stamp) : Optional.empty();
  }

  /** Extends a running hash of deliveries by this one. */
  long chain(long hash) {
    return mix(hash + ((long) node << 32 | serial) + 0x9e3779b97f4a7c15L);
  }

  /** They share a field, so that the shortest payload still has four bytes to be checked by. */
  private int groupAndPriority() {
    return group * PRIORITIES.size() + priority.ordinal();
  }

  private long fingerprint(int length) {
    return mix(chain(dueUs) + ((long) groupAndPriority() << 32 | length));
  }

  /** SplitMix64's finaliser: this guards against mistakes, not against an adversary. */
  private static long mix(long value) {
    long z = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
    return z ^ z >>> 31;
  }
}
