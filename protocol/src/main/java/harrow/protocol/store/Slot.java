package harrow.protocol.store;

import harrow.crypto.Authority;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;

/**
 * Where a key's record is kept. Every member finds the same slot for a key, and a disk without the
 * authority's key does not show which key a slot is for.
 *
 * @param position orders the records for the exchange
 * @param rest tells apart keys that share a position
 */
public record Slot(long position, long rest) {
  static Slot of(Authority authority, String group, RecordKind kind, String key) {
    byte[] name = new Writer(64).text(group).u8(kind.code()).text(key).toBytes();
    ByteBuffer hash = ByteBuffer.wrap(authority.tag("harrow record slot", name));
    long within = hash.getLong() >>> (Long.SIZE - RecordKind.POSITION_BITS);
    return new Slot(kind.range().from() + within, hash.getLong());
  }
}
