package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Attachment;
import harrow.store.kept.Spans;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Feeds as they lie on the disk. Reading one writes nothing, so a full disk can still be read. No
 * message can be read without its feed's header, so that is there twice.
 */
final class FeedNotes {
  /** So many of a forgotten feed's are noted. Lower ones may be taken again. */
  private static final int MAX_ENDED_RANGES = 64;

  private final Records records;
  private final PostStorage rows;

  /** The keys of those that are still to be erased. */
  private final Queue<Long> dead = new ArrayDeque<>();

  /** Those, and the keys of feeds that are of no use because of damage. */
  private final Set<Long> ignored = new HashSet<>();

  /** Tells the run states that this object has written from any others. It is 0 until the first. */
  private long run;

  FeedNotes(Records records) {
    this.records = records;
    rows = records.shelf.posts();
  }

  /** The rows of one that cannot be read stay until they expire, since a neighbour may know it. */
  @Nullable Feed load(long key) {
    Feed feed = read(NoteKinds.FEED, key);
    if (feed == null && fromHeader(key) instanceof Feed bare) {
      return bare;
    }
    if (feed == null ? rows.numbersIn(key).isEmpty() : feed.draft) {
      dead.add(key);
      return null;
    }
    if (feed != null && feed.isOfFormat2 && Feed.mayBeInvented(feed.had)) {
      forgetUpTo(feed, Spans.MAX_SEQ);
      feed.isRecounted = true;
    }
    return feed;
  }

  List<Long> keys() {
    return records.shelf.notes(NoteKinds.FEED);
  }

  /** That feed's notes may be on the disk, but it is not to be paged in. */
  void ignore(long key) {
    ignored.add(key);
  }

  /** A feed that was paged out, as it was then. */
  @Nullable Feed reload(long key) {
    Feed feed = ignored.contains(key) ? null : read(NoteKinds.FEED, key);
    if (feed == null && !ignored.contains(key)) {
      feed = fromHeader(key);
    }
    if (feed != null && records.shelf.note(NoteKinds.FEED_RUN_STATE, key) instanceof byte[] note) {
      Reader in = new Reader(note);
      if (in.id() == run) {
        feed.readRunState(in);
      }
    }
    return feed;
  }

  /** Returns whether {@link #reload} will give the feed as it is now. */
  boolean writeBack(Feed feed, boolean mayWrite) {
    Feed stored = reload(feed.key());
    boolean isSaved =
        stored != null && Arrays.equals(stored.encode(rows.epochUs()), feed.encode(rows.epochUs()));
    if (!isSaved && mayWrite) {
      save(feed);
    }
    byte[] state = feed.encodeRunState();
    boolean isStateSaved = stored != null && Arrays.equals(stored.encodeRunState(), state);
    if (!isStateSaved && mayWrite) {
      run = run == 0 ? rows.random() : run;
      records.shelf.putNote(
          NoteKinds.FEED_RUN_STATE, feed.key(), new Writer(32).id(run).raw(state).toBytes());
    }
    return mayWrite || (isSaved && isStateSaved);
  }

  private @Nullable Feed fromHeader(long key) {
    Feed bare = read(NoteKinds.FEED_HEADER, key);
    if (bare != null) {
      countRows(bare);
    }
    return bare;
  }

  private @Nullable Feed read(int kind, long key) {
    return records.shelf.note(kind, key) instanceof byte[] note
        ? Feed.read(new Reader(note), records.group, records.authors, rows.epochUs())
        : null;
  }

  /** Tells a feed that knows only its header of the rows that it has. */
  void countRows(Feed bare) {

    rows.inFeed(
        bare.key(),
        1,
        Spans.MAX_SEQ + 1L,
        row -> {
          bare.had.add(row.seq());
          bare.count(row.seq(), row.bytes().length, 1);
          bare.latestUs = Math.max(bare.latestUs, row.timeUs());
          bare.releasedUs = Math.max(bare.releasedUs, row.arrival() > 0 ? row.timeUs() : 0);
          bare.mayLackHolders = true;
          return true;
        });
  }

  /** What is forgotten may be taken a second time, from a holder at which it has yet to expire. */
  void forgetUpTo(Feed feed, long seq) {
    feed.had.remove(1, seq);
    feed.had.addAll(rows.numbersIn(feed.key()));
  }

  void save(Feed feed) {
    records.shelf.putNote(NoteKinds.FEED, feed.key(), feed.encode(rows.epochUs()));
    if (!feed.draft && !feed.isHeaderCopied) {
      feed.isHeaderCopied = true;
      Feed bare = new Feed(records.group, feed.header, feed.author);
      bare.activeUs = feed.activeUs;
      bare.writer = feed.writer;
      records.shelf.putNote(NoteKinds.FEED_HEADER, feed.key(), bare.encode(rows.epochUs()));
    }
  }

  /** Only a draft has rows by then. */
  void erase(Feed feed) {
    if (feed.count > 0) {
      dead.add(feed.key());
      ignore(feed.key());
    } else {
      eraseNotes(feed.key());
      noteEnds(feed);
    }
  }

  /**
   * A holder that is switched off for longer than a feed is remembered may teach it afresh (H15).
   */
  private void noteEnds(Feed feed) {
    if (!feed.isFile() && feed.extent.lastSeq > 0) {
      Writer out = new Writer(16);
      List.of(feed.had, feed.gone, feed.gaps.expired)
          .forEach(numbers -> numbers.highest(MAX_ENDED_RANGES).write(out));
      records.shelf.putNote(NoteKinds.FORGOTTEN_FEED, feed.key(), out.toBytes());
    }
  }

  private void recallEnds(Feed bare) {
    if (records.shelf.note(NoteKinds.FORGOTTEN_FEED, bare.key()) instanceof byte[] note) {
      Reader in = new Reader(note);
      List.of(bare.had, bare.gone, bare.gaps.expired)
          .forEach(numbers -> numbers.addAll(Spans.readAll(in)));
      bare.expiredSeq = bare.gone.last();
      bare.mournedSeq = bare.expiredSeq;
      bare.replaced.onRecalled();
      records.shelf.removeNote(NoteKinds.FORGOTTEN_FEED, bare.key());
    }
  }

  /** Erases a batch of rows, since that takes as much room again. Returns whether more are left. */
  boolean sweep() {
    if (dead.peek() instanceof Long key
        && !rows.removeSome(key, Posts.BATCH_BYTES / Attachment.PART_BYTES)) {
      eraseNotes(dead.remove());
    }
    return !dead.isEmpty();
  }

  /** It has been learned afresh. */
  void revive(Feed bare) {
    dead.remove(bare.key());
    ignored.remove(bare.key());
    recallEnds(bare);
    countRows(bare);
  }

  private void eraseNotes(long key) {
    ignored.remove(key);
    for (int kind :
        List.of(
            NoteKinds.FEED,
            NoteKinds.FEED_HEADER,
            NoteKinds.FEED_RUN_STATE,
            NoteKinds.RECEIPTS,
            NoteKinds.FORMAT_2_RECEIPTS)) {
      records.shelf.removeNote(kind, key);
    }
  }
}
