package harrow.store;

import harrow.crypto.Authority;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;

/**
 * Where a record is kept. Every member finds the same slot for it, and a disk without the
 * authority's key does not show which key a slot is for.
 *
 * @param position orders the records for the exchange
 * @param rest stands for the key, and is the same in all of its slots
 */
public record Slot(long position, long rest) {
  static Slot of(Authority authority, String group, RecordKind kind, String key) {
    byte[] name = new Writer(64).text(group).u8(kind.code()).text(key).toBytes();
    ByteBuffer hash = ByteBuffer.wrap(authority.tag("harrow record slot", name));
    long within = hash.getLong() >>> (Long.SIZE - RecordKind.POSITION_BITS);
    return new Slot(kind.range().from() + within, hash.getLong());
  }

  public static Slot of(Authority authority, String group, Held held) {
    SignedRecord record = held.record();
    return of(authority, group, record.content().kind(), record.draft().key())
        .inLane(authority, Versions.laneOf(held));
  }

  /** The slot of the same key for that {@linkplain Versions#laneOf lane}. */
  private Slot inLane(Authority authority, String lane) {
    if (lane.isEmpty()) {
      return this;
    }
    byte[] name = new Writer(64).id(position).id(rest).text(lane).toBytes();
    long hash = ByteBuffer.wrap(authority.tag("harrow value slot", name)).getLong();
    long within = hash >>> (Long.SIZE - RecordKind.POSITION_BITS);
    return new Slot(RecordKind.VALUE.range().from() + within, rest);
  }
}
