package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Cursor;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * The arrivals of messages that were found damaged (H6). One that is fetched again gets a new
 * arrival, for the readers that passed its hole. Their cursors say so, and others are not told.
 */
final class Holes {
  /** Overflow forgets the oldest, whose message may then be told twice. */
  private static final int MAX_HOLES = 4096;

  private record Message(long feed, long seq) {}

  private final GroupStorage shelf;
  private final SequencedMap<Message, Long> byMessage = new LinkedHashMap<>();
  private final NavigableSet<Long> arrivals = new TreeSet<>();
  private boolean changed;

  Holes(GroupStorage shelf) {
    this.shelf = shelf;
    if (shelf.note(NoteKinds.HOLES, 0) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        add(in.id(), in.number(), in.number());
      }
      changed = false;
    }
  }

  void add(long feed, long seq, long arrival) {
    if (arrival <= 0 || seq <= 0) {
      return;
    }
    changed = true;
    if (byMessage.putLast(new Message(feed, seq), arrival) instanceof Long earlier) {
      arrivals.remove(earlier);
    }
    arrivals.add(arrival);
    if (byMessage.size() > MAX_HOLES) {
      arrivals.remove(byMessage.pollFirstEntry().getValue());
    }
  }

  /** Whether a reader that has come so far was told of this row under an earlier arrival. */
  boolean wasTold(PostStorage.Row row, long reached, Cursor.Skipped skipped) {
    return byMessage.get(new Message(row.feed(), row.seq())) instanceof Long hole
        && hole <= reached
        && !skipped.contains(hole);
  }

  /** Whether that row was fetched again, and so comes after others that it once came before. */
  boolean hasMoved(PostStorage.Row row) {
    return !byMessage.isEmpty()
        && byMessage.get(new Message(row.feed(), row.seq())) instanceof Long hole
        && row.arrival() > hole + 1;
  }

  /** What a reader has skipped once it has gone on from one arrival to another. */
  Cursor.Skipped pass(Cursor.Skipped before, long from, long to) {
    NavigableSet<Long> passed = arrivals.subSet(from, false, Math.max(from, to), true);
    return passed.isEmpty() ? before : before.with(passed.first()).with(passed.last());
  }

  void save() {
    if (changed) {
      changed = false;
      Writer out = new Writer(16 * byMessage.size());
      byMessage.forEach((message, hole) -> out.id(message.feed).number(message.seq).number(hole));
      shelf.putNote(NoteKinds.HOLES, 0, out.toBytes());
    }
  }
}
