package harrow.protocol.store;

import harrow.protocol.kept.Cursor;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/** Numbers a group's kept messages in the order in which clients are told of them (H6). */
final class Arrivals {
  /** A cursor from before so many runs begins again at the start. */
  private static final int MAX_EPOCHS = 64;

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
    if (shelf.note(NoteKinds.ARRIVALS, 0) instanceof byte[] note) {
      Reader in = new Reader(note);
      last = in.number();
      lastUnread = in.number();
      read = in.number();
      epochs.addAll(in.list(MAX_EPOCHS, each -> new Cursor(each.id(), each.number())));
    } else {
      last = shelf.posts().lastArrival();
      lastUnread = last;
    }
  }

  long next(boolean unread) {
    if (!hasEpoch) {
      hasEpoch = true;
      epochs.add(new Cursor(shelf.posts().random(), last));
      if (epochs.size() > MAX_EPOCHS) {
        epochs.removeFirst();
      }
    }
    changed = true;
    last++;
    lastUnread = unread ? last : lastUnread;
    return last;
  }

  /** Some that have their numbers have turned out to be unread. */
  void onUnread() {
    lastUnread = last;
    changed = true;
  }

  long last() {
    return last;
  }

  long lastUnread() {
    return lastUnread;
  }

  /** Some client has been given every message up to this one. */
  long read() {
    return read;
  }

  void markRead(Cursor upTo) {
    read = Math.max(read, resolve(upTo));
    changed = true;
  }

  Cursor cursorAt(long arrival) {
    return new Cursor(epochs.isEmpty() ? 0 : epochs.getLast().epoch(), arrival);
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
    return 0;
  }

  /** Returns whether anything had changed. */
  boolean save() {
    if (!changed) {
      return false;
    }
    changed = false;
    Writer out = new Writer(64).number(last).number(lastUnread).number(read);
    out.list(epochs, (epoch, to) -> to.id(epoch.epoch()).number(epoch.arrival()));
    shelf.putNote(NoteKinds.ARRIVALS, 0, out.toBytes());
    return true;
  }
}
