package harrow.store;

import harrow.store.kept.Spans;
import java.util.List;
import java.util.function.Predicate;

/**
 * One group's kept messages. Any call may throw {@link StorageFailure}. Scans end when {@code take}
 * returns false.
 */
public interface PostStorage {
  /** The arrival of a message that waits for earlier ones of its author. */
  long WAITING = -1;

  /** The arrival of a file's part, of which no client is told. */
  long UNLISTED = 0;

  /**
   * One message.
   *
   * @param dueUs when it expires
   * @param arrival its place in the order in which clients are told, from 1
   * @param unread false if a version without consumers gave it to a client live
   */
  record Row(
      long feed, long seq, long timeUs, long dueUs, long arrival, boolean unread, byte[] bytes) {}

  /** A row that could not be read, and has been removed. */
  record Damage(long feed, long seq, long arrival, boolean unread, int bytes) {}

  /** The key may be empty. */
  void add(Row row, String author, String key);

  void remove(long feed, long seq);

  /** Removes up to so many of a feed's rows, and returns whether it had any. */
  boolean removeSome(long feed, int most);

  /** Gives a row other bytes and another expiry. */
  void rewrite(long feed, long seq, long dueUs, byte[] bytes);

  /** Gives a waiting message its arrival. */
  void place(long feed, long seq, long arrival);

  long lastArrival();

  /** The numbers of a feed's rows. */
  Spans numbersIn(long feed);

  /** By number, from the first up to but not including the second. */
  void inFeed(long feed, long fromSeq, long toSeq, Predicate<Row> take);

  void byArrival(long after, boolean unreadOnly, Predicate<Row> take);

  /** All but files' parts, by time and then by feed. */
  void byTime(long afterUs, long afterFeed, Predicate<Row> take);

  /** By time, a feed's rows that are after the one and up to the other. */
  void between(long feed, long afterUs, long upToUs, Predicate<Row> take);

  /** An author's waiting messages, by time. */
  void waiting(String author, Predicate<Row> take);

  long firstDueUsOfWaiting(String author);

  List<Long> feedsWithWaiting();

  /** There are several only in a conflict. */
  List<Row> withKey(String author, String key);

  /** The earliest first. One that is waiting is not due. */
  void dueBy(long nowUs, Predicate<Row> take);

  long nextDueUs();

  List<Damage> removeDamaged();

  /** What to add to a time of {@link Storage#nowUs}, for it to mean the same in a later run. */
  long epochUs();

  /** A number that no copy of this disk will draw again. */
  long random();
}
