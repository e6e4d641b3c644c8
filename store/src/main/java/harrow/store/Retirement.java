package harrow.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Gives up this device's values that other devices have replaced, when room is short (X8). Only
 * their author may, since a thief could otherwise destroy what it has overwritten.
 */
final class Retirement {
  private static final byte[] NO_BYTES = {};

  private final Records records;

  /** The notes that are next, oldest first. */
  private final Queue<Long> next = new ArrayDeque<>();

  Retirement(Records records) {
    this.records = records;
  }

  /** Notes the key if it has such a value, so that finding one takes no search. */
  void onChanged(Slot key, Versions versions) {
    if (!replacedOwn(versions).isEmpty()
        && records.shelf.note(NoteKinds.REPLACED, key.rest()) == null) {
      records.shelf.putNote(NoteKinds.REPLACED, key.rest(), NO_BYTES);
    }
  }

  private List<Held> replacedOwn(Versions versions) {
    List<Held> heads = versions.heads();
    return versions.values().stream()
        .filter(value -> records.hasOwnKey(value.author()) && !heads.contains(value))
        .filter(value -> value.record().draft().payload().bytes().length > 0)
        .filter(value -> !value.record().erased())
        .toList();
  }

  /** Retires those of one key, and returns false if there is none left to look at. */
  boolean retireOne() {
    if (next.isEmpty()) {
      next.addAll(records.shelf.notes(NoteKinds.REPLACED));
    }
    if (records.isRevoked() || !(next.poll() instanceof Long id)) {
      return false;
    }
    for (Held value : replacedOwn(records.values.of(new Slot(0, id)))) {
      if (records.merge(records.retire(value))) {
        records.onOwnAccord();
      }
    }
    records.shelf.removeNote(NoteKinds.REPLACED, id);
    return true;
  }

  void onRollback() {
    next.clear();
  }
}
