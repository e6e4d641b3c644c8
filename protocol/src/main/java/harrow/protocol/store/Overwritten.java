package harrow.protocol.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * What lay under a key's value before another device wrote it, in case that device is revoked (X1).
 * Every node notes its time, and only its author keeps its payload.
 */
final class Overwritten {
  /** A sweep reads all of this node's own, so those that expire are erased at most this late. */
  private static final long SWEEP_GAP_US = 600 * SECOND;

  private final Records records;
  private final long maxBytes;
  private long addedBytes;
  private long dueUs;
  private long sweepUs;

  /** Beyond so many bytes of this node's own values, the oldest are forgotten. */
  Overwritten(Records records, long maxBytes) {
    this.records = records;
    this.maxBytes = maxBytes;
  }

  /** One record has taken the other's place. */
  void onReplaced(Slot slot, Held was, Held by) {
    boolean isSameAuthor = was.author().equals(by.author());
    if (was.record().content().kind() != RecordKind.VALUE
        || (isSameAuthor && StandIn.of(was) == null)) {
      return;
    }
    if (!isSameAuthor) {
      add(slot, was);
    }
    if (records.hasOwnKey(by.author()) && StandIn.of(by) == null) {
      records.shelf.removeNote(NoteKinds.OWN_VALUE, slot.rest());
    }
  }

  void add(Slot slot, Held value) {
    long putUs = StandIn.putUs(value);
    Credential author = value.author();
    if (putUs > latestUs(slot)) {
      Writer out = new Writer(32).id(putUs).blob(author.encode());
      records.shelf.putNote(NoteKinds.OVERWRITTEN, slot.rest(), out.toBytes());
    }
    SignedRecord record = value.record();
    if (records.hasOwnKey(author) && !record.draft().clear() && !record.erased()) {
      Writer out = new Writer(256).id(value.bornUs() + records.shelf.posts().epochUs());
      records.shelf.putNote(NoteKinds.OWN_VALUE, slot.rest(), out.raw(record.encode()).toBytes());
      addedBytes += out.size();
      dueUs = Math.min(dueUs, value.dueUs());
    }
  }

  /** When the latest overwritten value was put, or 0 if none counts. */
  long latestUs(Slot slot) {
    if (!(records.shelf.note(NoteKinds.OVERWRITTEN, slot.rest()) instanceof byte[] note)) {
      return 0;
    }
    Reader in = new Reader(note);
    long putUs = in.id();
    return records.successors.isVoid(records.authors.check(in.blob())) ? 0 : putUs;
  }

  /** This node's last value of that key, unless it has expired. */
  @Nullable Held own(Slot slot) {
    return own(slot.rest());
  }

  private @Nullable Held own(long id) {
    if (!(records.shelf.note(NoteKinds.OWN_VALUE, id) instanceof byte[] note)) {
      return null;
    }
    Reader in = new Reader(note);
    long bornUs = in.id() - records.shelf.posts().epochUs();
    Held own = new Held(SignedRecord.read(in), records.self(), bornUs);
    return own.dueUs() > records.nowUs() ? own : null;
  }

  /** Erases those that have expired or exceed the bound, and returns when to look again. */
  long sweep() {
    if (records.nowUs() >= Math.max(dueUs, sweepUs) || addedBytes > maxBytes / 4) {
      addedBytes = 0;
      sweepUs = records.nowUs() + SWEEP_GAP_US;
      dueUs = NEVER;
      long bytes = 0;
      for (long id : records.shelf.notes(NoteKinds.OWN_VALUE).reversed()) {
        if (bytes < maxBytes && own(id) instanceof Held own) {
          bytes += own.record().encode().length;
          dueUs = Math.min(dueUs, own.dueUs());
        } else {
          records.shelf.removeNote(NoteKinds.OWN_VALUE, id);
          // This transaction may fail.
          dueUs = 0;
        }
      }
    }
    return Math.max(dueUs, sweepUs);
  }
}
