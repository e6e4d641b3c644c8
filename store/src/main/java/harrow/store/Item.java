package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** As much of a record as it takes to tell whether another member's copy is worth fetching. */
public record Item(long position, long timeUs, long fingerprint) {
  /** Whether a member that holds this has no use for the other. */
  boolean covers(Item other) {
    return position == other.position
        && (timeUs > other.timeUs || fingerprint == other.fingerprint);
  }

  void write(Writer out) {
    out.id(position).id(timeUs).id(fingerprint);
  }

  static Item read(Reader in) {
    return new Item(in.id(), in.id(), in.id());
  }
}
