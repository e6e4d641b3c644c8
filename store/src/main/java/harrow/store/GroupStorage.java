package harrow.store;

import harrow.crypto.Credential;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's records, at most one to a slot. Any call may throw {@link StorageFailure}. */
public interface GroupStorage {
  /**
   * A record in the order of arrival at this node.
   *
   * @param notice the key and stamp that watchers must forget, if that is all that the row says
   * @param isLatest whether nothing of its key has arrived since
   */
  record Arrival(long number, Slot slot, @Nullable Held notice, boolean isLatest) {}

  /** Stands for this run of the node on its present file. See {@link Ancestry#writer}. */
  long writer();

  /** The records in all the slots of that slot's key. */
  List<Held> versions(Slot slot);

  @Nullable Held get(Slot slot);

  /** Replaces whatever the slot holds. */
  void put(Slot slot, Held held);

  void remove(Slot slot);

  /** The exclusive or of the fingerprints of all records in the range, so 0 if there are none. */
  long fingerprint(Range range);

  /** The first records of the range, by position. */
  List<Item> items(Range range, int limit);

  /** Offers the wanted records of the range by position, until {@code take} returns false. */
  void scan(Range range, Predicate<Item> wanted, BiPredicate<Item, Held> take);

  /**
   * Offers the records of a kind that arrived after that number, until {@code take} returns false.
   */
  void arrivals(RecordKind kind, long after, Predicate<Arrival> take);

  /** The size of all records, as {@link SignedRecord#encode} gives it. */
  long bytes();

  long bytes(Credential author, RecordKind kind);

  /** By how much authors exceed that share of a kind, all together. */
  long bytesBeyond(long share);

  /** The authors that have records here. */
  List<Credential> authors();

  /** Where an author's oldest records are. */
  List<Slot> slotsOf(Credential author, int limit);

  /** Adds an arrival for that slot's key, which lasts until the node restarts. */
  void addNotice(Slot slot, Held notice);

  /** The earliest {@link Held#dueUs}. */
  long nextDueUs();

  /** The records that are due, the earliest first, up to about that weight. */
  List<Held> dueBy(long nowUs, int maxBytes);

  /** How far the group's hybrid logical clock was last ahead of {@link Storage#nowUs}, or 0. */
  long clockLeadUs();

  void saveClockLead(long leadUs);

  /** Tells this start of the machine from any other, or is 0 if nothing does. */
  long boot();

  /** The machine's uptime when {@link Storage#nowUs} was 0. */
  long startedUs();

  /** The ids of the notes of one kind. A note is private to this node, and is never exchanged. */
  List<Long> notes(int kind);

  /** The lowest ids of the notes of one kind, from that one on. */
  List<Long> notesFrom(int kind, long id, int limit);

  long countNotes(int kind);

  byte @Nullable [] note(int kind, long id);

  void putNote(int kind, long id, byte[] bytes);

  void removeNote(int kind, long id);

  /** Whether a claim's note is there only because the transaction that removed it has failed. */
  boolean hasEnded(long claim);

  /** Whether damaged records have been found and removed since this was last asked. */
  boolean removeDamaged();

  /** Whether some have been found that may still be there. */
  boolean hasDamaged();

  PostStorage posts();
}
