package harrow.protocol.store;

import harrow.crypto.Credential;
import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what takes the place of a revoked device's values (X1). An honest value that was put
 * after the revocation stands again. An earlier one may have been rightly replaced before the
 * device was lost, so its key is cleared, and the clearing carries it.
 */
final class RevokedValues {
  /**
   * The clearings for one revoked author weigh at most this fraction of a share. They are kept for
   * good, so a thief that had invented keys would otherwise use up every honest member's room. Each
   * further key gets only a note of its time, and is cleared if an older value ever comes.
   */
  private static final int SHARE_DIVISOR = 4;

  private static final Payload NOTHING = new Payload(new byte[0], true);

  private final Records records;
  private final Limits limits;
  private final Map<Credential, Long> clearedBytes = new HashMap<>();

  RevokedValues(Records records, Limits limits) {
    this.records = records;
    this.limits = limits;
  }

  /** What is to take a void value's place, unless a note will do. */
  @Nullable Held clearingFor(Slot slot, Held held) {
    Credential author = held.author();
    records.savedClock.load();

    long timeUs = clearingTimeUs(held.record());
    if (clearedBytes.getOrDefault(author, 0L) < limits.authorBytes() / SHARE_DIVISOR
        || records.overwritten.own(slot) != null) {
      Held clearing = clearing(held.record(), timeUs, author.name());
      clearedBytes.merge(author, (long) clearing.record().weight(), Long::sum);
      return clearing;
    }
    records.shelf.putNote(
        NoteKinds.FLOOR, slot.rest(), new Writer(32).id(timeUs).text(author.name()).toBytes());
    return null;
  }

  /** The clearing for a key that has only a note, if that record is older than the note. */
  @Nullable Held clearingOver(Slot slot, SignedRecord record) {
    if (!(records.shelf.note(NoteKinds.FLOOR, slot.rest()) instanceof byte[] note)) {
      return null;
    }
    Reader floor = new Reader(note);
    long floorUs = floor.id();
    return record.stamp().timeUs() < floorUs
        ? clearing(record, floorUs, floor.remaining() > 0 ? floor.text() : "?")
        : null;
  }

  /**
   * It has the record's own time, so that it beats and loses to the same values. A time that no
   * clock follows is lowered, which frees the key.
   */
  private long clearingTimeUs(SignedRecord record) {
    records.clock.follow(record.stamp().timeUs());
    return Math.min(record.stamp().timeUs(), records.clock.nowUs());
  }

  private Held clearing(SignedRecord record, long timeUs, String revoked) {
    return records.sign(new StandIn(revoked, timeUs, 0).at(timeUs, nothingAt(record)));
  }

  private static Draft nothingAt(SignedRecord record) {
    return new Draft(record.draft().key(), NOTHING, true, Draft.FOR_EVER);
  }

  /** What is to follow a record that has just been stored, if this node knows of a later value. */
  @Nullable Content correctionOf(Slot slot, Held stored) {
    long timeUs = stored.record().stamp().timeUs();
    if (!(StandIn.of(stored) instanceof StandIn top)
        || records.authors.revoked().isEmpty()
        || !records.clock.canSucceed(timeUs)) {
      return null;
    }
    long latestUs = Math.max(records.overwritten.latestUs(slot), top.putUs());
    if (!(records.overwritten.own(slot) instanceof Held own) || StandIn.putUs(own) < latestUs) {
      // The key stays empty until the author of that later value hears of this.
      return top.putUs() != 0 && latestUs > top.putUs()
          ? new StandIn(top.device(), top.voidUs(), latestUs)
              .at(timeUs + 1, nothingAt(stored.record()))
          : null;
    }
    long putUs = StandIn.putUs(own);
    Draft was = own.record().draft();
    boolean isBare =
        stored.record().draft().clear()
            && stored.record().draft().payload().bytes().length == 0
            && (top.isRestored() || was.payload().bytes().length > 0);
    if (putUs == top.putUs() && !isBare) {
      return null;
    }
    boolean stands =
        top.isRestored()
            || putUs > top.voidUs()
            // The clearing's author did not know that this device has outlasted its deputy.
            || (putUs == top.voidUs() && top.device().equals(own.author().name()))
            || records.revocations.knownSinceUs(top.device()) < putUs;
    return (stands ? StandIn.restored(putUs) : new StandIn(top.device(), top.voidUs(), putUs))
        .at(timeUs + 1, own.whatIsLeftAt(records.nowUs(), !stands));
  }
}
