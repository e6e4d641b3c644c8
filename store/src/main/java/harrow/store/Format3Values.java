package harrow.store;

import harrow.protocol.wire.Reader;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Reads the notes in which format 3 kept this device's values that others had overwritten. Each
 * becomes a record beneath its key's value, which every member then holds (X12).
 */
final class Format3Values {
  private final Records records;
  private final Queue<Long> ids = new ArrayDeque<>();
  private int kind = NoteKinds.FORMAT_3_OWN_VALUE;
  private boolean isDone;

  Format3Values(Records records) {
    this.records = records;
  }

  /** Does a batch, and returns whether more may be left. */
  boolean advance() {
    if (isDone || records.isRevoked()) {
      return false;
    }
    if (ids.isEmpty()) {
      kind = NoteKinds.FORMAT_3_OWN_VALUE;
      ids.addAll(records.shelf.notes(kind));
    }
    if (ids.isEmpty()) {
      // These had only the times of other devices' values, whose authors now supply them whole.
      kind = NoteKinds.FORMAT_3_OVERWRITTEN;
      ids.addAll(records.shelf.notes(kind));
    }
    isDone = ids.isEmpty();
    int bytes = 0;
    for (int rows = 0;
        rows < Posts.BATCH_ROWS && bytes < Posts.BATCH_BYTES && ids.poll() instanceof Long id;
        rows++) {
      if (kind == NoteKinds.FORMAT_3_OWN_VALUE
          && records.shelf.note(kind, id) instanceof byte[] note) {
        restore(new Reader(note));
        bytes += note.length;
      }
      records.shelf.removeNote(kind, id);
    }
    return !isDone;
  }

  /** It is signed again, since the old form would go into the one slot that its key had. */
  private void restore(Reader note) {
    long bornUs = note.id() - records.shelf.posts().epochUs();
    Content was = SignedRecord.read(note).content();
    long putUs = StandIn.of(was) instanceof StandIn standIn ? standIn.putUs() : was.timeUs();
    Held value =
        records.sign(new Content(RecordKind.VALUE, putUs, was.draft(), "", 0), Ancestry.NONE);
    if (records.merge(new Held(value.record(), value.author(), bornUs))) {
      records.onOwnAccord();
    }
  }

  void onRollback() {
    ids.clear();
    isDone = false;
  }
}
