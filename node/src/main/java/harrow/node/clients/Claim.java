package harrow.node.clients;

import harrow.store.Claims;
import harrow.store.Stamp;
import harrow.store.Will;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A claim that a client holds. It is whole in memory, so that its will outlasts the disk's copy.
 */
final class Claim {
  final long id;
  final Session owner;
  final String name;
  final @Nullable Will will;
  final int bytes;

  /** It is null until the disk has taken the claim. */
  @Nullable Stamp stamp;

  boolean withdrawn;

  Claim(long id, Session owner, StoreRequest.Claim request, int bytes) {
    this.id = id;
    this.owner = owner;
    this.bytes = bytes;
    name = request.name();
    will = request.will();
  }

  /** A later claim of its name has been withdrawn, and the disk may hold that and its end. */
  void outlast(Stamp later) {
    stamp = stamp == null ? null : new Stamp(later.timeUs() + 1, stamp.digest());
  }

  /** Work for the store's thread, which writes the claim again if the disk has lost it. */
  Consumer<Claims> restoring() {
    return stamp instanceof Stamp stored
        ? claims -> claims.restore(id, name, stored, will)
        : _ -> {};
  }
}
