package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * Notes of one kind that are deleted at a set time. Each has a second note of another kind, whose
 * id sorts by that time.
 */
final class TokenNotes {
  /** Notes are deleted together at the end of each period, so that few commits serve only that. */
  private static final long PERIOD_US = 60 * SECOND;

  /** The id of a deletion's note is its period, and then so many bits of the other's id. */
  private static final int SPREAD_BITS = 32;

  /** About what both notes take on the disk. */
  private static final int DISK_BYTES = 256;

  final long most;
  private final Records records;
  private final GroupStorage shelf;
  private final int kind;
  private final int endKind;
  private long dueUs;

  /** It is negative until it is first needed, since counting reads them all. */
  private long count = -1;

  TokenNotes(Records records, int kind, int endKind, long roomBytes) {
    this.records = records;
    this.kind = kind;
    this.endKind = endKind;
    shelf = records.shelf;
    most = roomBytes / DISK_BYTES;
    dueUs = firstDueUs();
  }

  /** A note that is damaged counts too. */
  boolean has(long id) {
    return has(kind, id);
  }

  private boolean has(int ofKind, long id) {
    return shelf.notesFrom(ofKind, id, 1).contains(id);
  }

  boolean isFull() {
    count = count < 0 ? shelf.countNotes(kind) : count;
    return count >= most;
  }

  /** The id must be free. */
  void add(long id, byte[] note, long untilUs) {
    shelf.putNote(kind, id, note);
    count += count < 0 ? 0 : 1;
    long period = Math.ceilDiv(untilUs + shelf.posts().epochUs(), PERIOD_US);
    long endId = period << SPREAD_BITS | id >>> (Long.SIZE - SPREAD_BITS);
    while (has(endKind, endId)) {
      endId++;
    }
    shelf.putNote(endKind, endId, new Writer(Long.BYTES).id(id).toBytes());
    dueUs = Math.min(dueUs, dueUsOf(endId));
  }

  /** Deletes some that are due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    if (nowUs < dueUs) {
      return dueUs;
    }
    for (long endId : shelf.notesFrom(endKind, Long.MIN_VALUE, Posts.BATCH_ROWS)) {
      if (dueUsOf(endId) > nowUs) {
        break;
      }
      if (shelf.note(endKind, endId) instanceof byte[] note) {
        shelf.removeNote(kind, new Reader(note).id());
        count--;
      }
      shelf.removeNote(endKind, endId);
    }
    dueUs = firstDueUs();
    return Math.max(dueUs, nowUs);
  }

  boolean awaitsExpiry() {
    return dueUs != NEVER;
  }

  private long firstDueUs() {
    List<Long> first = shelf.notesFrom(endKind, Long.MIN_VALUE, 1);
    return first.isEmpty() ? NEVER : dueUsOf(first.getFirst());
  }

  private long dueUsOf(long endId) {
    return (endId >> SPREAD_BITS) * PERIOD_US - shelf.posts().epochUs();
  }
}
