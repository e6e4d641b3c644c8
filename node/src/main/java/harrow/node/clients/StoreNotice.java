package harrow.node.clients;

import harrow.store.Replica;
import harrow.store.Stamp;

/** What the store tells one client about a group. */
public sealed interface StoreNotice
    permits StoreNotice.Stored,
        StoreNotice.Value,
        StoreNotice.Conflict,
        StoreNotice.Mark,
        StoreNotice.WatchFailed,
        KeptNotice {
  /** The request with that ref is on the disk. */
  record Stored(String ref, Stamp stamp) implements StoreNotice {}

  record Value(Replica.Value value) implements StoreNotice {}

  /** A value that the one with the stamp {@code winner} is not known to have seen. */
  record Conflict(Replica.Value value, Stamp winner) implements StoreNotice {}

  /** The stages of a watch. */
  enum Mark implements StoreNotice {
    SNAPSHOT_BEGIN,
    SNAPSHOT_END,
    CAUGHT_UP
  }

  record WatchFailed(String reason) implements StoreNotice {}

  /** About how many bytes of memory it keeps in use. */
  default long weight() {
    return switch (this) {
      case Stored stored -> (long) Character.BYTES * stored.ref.length();
      case Value value -> value.value.record().weight();
      case Conflict conflict -> conflict.value.record().weight();
      case Mark _, WatchFailed _, KeptNotice _ -> 0;
    };
  }
}
