package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Send;
import harrow.store.Claims;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A claim that has ended, and is still on the disk. */
final class Ending {
  final long id;
  final int bytes;
  final Consumer<Claims> restore;
  boolean fire;
  boolean keyed;
  long retryUs = NEVER;

  /** When its will was first sent, from which that ages. */
  long firstSentUs = NEVER;

  /** The time in its will's stamp, which a failed transaction does not keep. */
  long firedUs;

  /** It ends once its will is both confirmed and, if that has a key, on this disk. */
  boolean confirmed;

  boolean stored;

  /** Whether the store has yet to answer a firing. */
  boolean atDisk;

  /** Whether its will's message awaits an outcome. Nothing ends until both have come. */
  boolean isOut;

  /** That message, unless it was refused at once. */
  @Nullable Send send;

  /** It is null unless a client has fired its will, and the first attempt is still to be made. */
  @Nullable Turn turn;

  Ending(long id, int bytes, boolean fire, Consumer<Claims> restore) {
    this.restore = restore;
    this.id = id;
    this.bytes = bytes;
    this.fire = fire;
  }
}
