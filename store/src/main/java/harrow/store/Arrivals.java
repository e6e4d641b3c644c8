package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Cursor;
import java.util.ArrayList;
import java.util.List;

/** Numbers a group's kept messages in the order in which clients are told of them (H6). */
final class Arrivals {
  /** Earlier runs have a note each, so that the one which every commit writes stays small. */
  private static final int MAX_EPOCHS = 64;

  final Holes holes;
  private final GroupStorage shelf;

  /**
   * Each run that has numbered any, with the last number before it, as in Kafka's leader epochs.
   */
  private final List<Cursor> epochs = new ArrayList<>();

  private long last;
  private long lastUnread;
  private long read;
  private boolean hasEpoch;
  private boolean changed;

  Arrivals(GroupStorage shelf) {
    this.shelf = shelf;
    holes = new Holes(shelf);
    if (shelf.note(NoteKinds.ARRIVALS, 0) instanceof byte[] note) {
      Reader in = new Reader(note);
      last = in.number();
      lastUnread = in.number();
      read = in.number();
      epochs.addAll(in.list(MAX_EPOCHS, Cursor::read));
    } else {
      last = shelf.posts().lastArrival();
      lastUnread = last;
      if (last > 0) {
        // The note was damaged. Without an epoch, no cursor would lead past the first page.
        beginEpoch();
      }
    }
  }

  private void beginEpoch() {
    hasEpoch = true;
    changed = true;
    epochs.add(new Cursor(shelf.posts().random(), last));
    if (epochs.size() > MAX_EPOCHS) {
      long oldest = epochs.removeFirst().epoch();
      long end = epochs.getFirst().arrival();
      shelf.putNote(NoteKinds.EPOCH, oldest, new Writer(8).number(end).toBytes());
    }
  }

  long next(boolean unread) {
    if (!hasEpoch) {
      beginEpoch();
    }
    changed = true;
    last++;
    lastUnread = unread ? last : lastUnread;
    return last;
  }

  long last() {
    return last;
  }

  long lastUnread() {
    return lastUnread;
  }

  /** A version without consumers had given its clients every message up to this one. */
  long read() {
    return read;
  }

  Cursor cursorAt(long arrival, Cursor.Skipped skipped) {
    return new Cursor(epochs.isEmpty() ? 0 : epochs.getLast().epoch(), arrival, skipped, 0);
  }

  /** The last arrival on this disk that the cursor is sure to cover. */
  long resolve(Cursor cursor) {
    long end = last;
    for (Cursor epoch : epochs.reversed()) {
      if (epoch.epoch() == cursor.epoch()) {
        return Math.min(cursor.arrival(), end);
      }
      end = epoch.arrival();
    }
    return shelf.note(NoteKinds.EPOCH, cursor.epoch()) instanceof byte[] note
        ? Math.min(Math.min(cursor.arrival(), end), new Reader(note).number())
        : 0;
  }

  /** Returns whether anything had changed. */
  boolean save() {
    holes.save();
    if (!changed) {
      return false;
    }
    changed = false;
    Writer out = new Writer(64).number(last).number(lastUnread).number(read);
    out.list(epochs, Cursor::write);
    shelf.putNote(NoteKinds.ARRIVALS, 0, out.toBytes());
    return true;
  }
}
