package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.PostStorage.Row;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Proof;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Makes a fetched message whole again if it is the only damaged one of its block (H4). For each
 * block of numbers a note has the exclusive or of their records, as in RAID 4.
 */
final class Parity {
  /** Feeds' keys are random, so their blocks' ids do not meet. */
  private record Block(Feed feed, long index) {
    static Block of(Feed feed, long seq) {
      return new Block(feed, (seq - 1) / Proof.BLOCK);
    }

    long id() {
      return feed.key() + index;
    }
  }

  /** One of the records in a sum. Its expiry is on the file's clock. */
  private record Term(long seq, long dueUs, int length, long checksum) {
    static Term read(Reader in) {
      return new Term(in.number(), in.id(), in.upTo(Integer.MAX_VALUE), in.number());
    }

    void write(Writer out) {
      out.number(seq).id(dueUs).number(length).number(checksum);
    }
  }

  private final Records records;
  private final PostStorage rows;

  /**
   * The blocks whose notes the open transaction has outdated. Each has the records that were
   * removed or rewritten since, as its note knows them.
   */
  private final Map<Block, Map<Long, byte[]>> outdated = new LinkedHashMap<>();

  Parity(Records records) {
    this.records = records;
    rows = records.shelf.posts();
  }

  /** A keyed message is there to be replaced, and a file's parts are too large. */
  private static boolean covers(Feed feed) {
    return feed.header.kind() != FeedHeader.Kind.KEYED && !feed.isFile();
  }

  /** A sum is as long as its longest record, and is written again whenever its block changes. */
  private static boolean covers(Feed feed, byte[] record) {
    return covers(feed) && HeldPost.isLate(record) && record.length < FeedReply.RUN_BYTES;
  }

  void onAdded(Feed feed, long seq, byte[] record) {
    if (covers(feed, record)) {
      var _ = outdate(feed, seq);
    }
  }

  /** That row is being removed or rewritten. */
  void onOutdated(Feed feed, Row row) {
    if (covers(feed, row.bytes())) {
      outdate(feed, row.seq()).putIfAbsent(row.seq(), row.bytes());
    }
  }

  /** Returns the row as it was, but for its arrival, unless its block has lost another too. */
  @Nullable Row onDamaged(Feed feed, long seq) {
    if (!covers(feed)) {
      return null;
    }
    var _ = outdate(feed, seq);
    return lost(Block.of(feed, seq), seq, seq + 1);
  }

  private Map<Long, byte[]> outdate(Feed feed, long seq) {
    return outdated.computeIfAbsent(Block.of(feed, seq), _ -> new HashMap<>());
  }

  /** As {@link PostStorage#inFeed}, with the rows that are damaged but can be restored. */
  void inFeed(Feed feed, long fromSeq, Predicate<Row> take) {
    if (!covers(feed)) {
      rows.inFeed(feed.key(), fromSeq, Long.MAX_VALUE, take);
      return;
    }
    // A scan must end before another begins, so this one stops at each number that it lacks.
    for (long[] next = {fromSeq}; next[0] < Long.MAX_VALUE; ) {
      long[] afterHole = {Long.MAX_VALUE};
      boolean[] wantsMore = {true};
      rows.inFeed(
          feed.key(),
          next[0],
          Long.MAX_VALUE,
          row -> {
            if (row.seq() != next[0]) {
              afterHole[0] = row.seq();
              return false;
            }
            next[0]++;
            wantsMore[0] = take.test(row);
            return wantsMore[0];
          });
      if (!wantsMore[0] || !lostBetween(feed, next[0], afterHole[0]).stream().allMatch(take)) {
        return;
      }
      next[0] = afterHole[0];
    }
  }

  /** A long hole is mostly of expired messages, so only the blocks at its ends are tried. */
  private List<Row> lostBetween(Feed feed, long fromSeq, long toSeq) {
    List<Row> found = new ArrayList<>();
    Block first = Block.of(feed, fromSeq);
    Block last = toSeq == Long.MAX_VALUE ? first : Block.of(feed, toSeq - 1);
    for (Block block : first.equals(last) ? List.of(first) : List.of(first, last)) {
      if (lost(block, fromSeq, toSeq) instanceof Row row) {
        found.add(row);
      }
    }
    return found;
  }

  void save() {
    outdated.keySet().forEach(this::save);
    outdated.clear();
  }

  private void save(Block block) {
    Map<Long, Row> covered = sound(block);
    covered.values().removeIf(row -> !covers(block.feed, row.bytes()));
    // A damaged one stays in the sum until it is mended, and never beyond its expiry.
    if (restore(block, note(block), covered) instanceof Row row && row.dueUs() > records.nowUs()) {
      covered.put(row.seq(), row);
    }
    if (covered.isEmpty()) {
      records.shelf.removeNote(NoteKinds.PARITY, block.id());
      return;
    }
    List<Term> terms = new ArrayList<>();
    byte[] sum = {};
    for (Row row : covered.values()) {
      byte[] record = row.bytes();
      terms.add(new Term(row.seq(), row.dueUs() + rows.epochUs(), record.length, checksum(record)));
      sum = plus(sum, record);
    }
    Writer out = new Writer(24 * terms.size() + sum.length);
    out.list(terms, Term::write);
    records.shelf.putNote(NoteKinds.PARITY, block.id(), out.raw(sum).toBytes());
  }

  private record Note(List<Term> terms, byte[] sum) {}

  private Note note(Block block) {
    if (!(records.shelf.note(NoteKinds.PARITY, block.id()) instanceof byte[] bytes)) {
      return new Note(List.of(), new byte[0]);
    }
    Reader in = new Reader(bytes);
    return new Note(in.list(Proof.BLOCK, Term::read), in.raw(in.remaining()));
  }

  /** The one row that the block has lost, if its number is in that range. */
  private @Nullable Row lost(Block block, long fromSeq, long toSeq) {
    Note note = note(block);
    Predicate<Long> isWanted = seq -> seq >= fromSeq && seq < toSeq;
    return note.terms.stream().map(Term::seq).anyMatch(isWanted)
            && restore(block, note, sound(block)) instanceof Row row
            && isWanted.test(row.seq())
        ? row
        : null;
  }

  private Map<Long, Row> sound(Block block) {
    Map<Long, Row> found = new TreeMap<>();
    long firstSeq = block.index * Proof.BLOCK + 1;
    rows.inFeed(
        block.feed.key(),
        firstSeq,
        firstSeq + Proof.BLOCK,
        row -> found.put(row.seq(), row) == null);
    return found;
  }

  private @Nullable Row restore(Block block, Note note, Map<Long, Row> sound) {
    Map<Long, byte[]> known = new HashMap<>();
    sound.forEach((seq, row) -> known.put(seq, row.bytes()));
    known.putAll(outdated.getOrDefault(block, Map.of()));
    List<Term> lacking = note.terms.stream().filter(term -> !known.containsKey(term.seq)).toList();
    if (lacking.size() != 1) {
      return null;
    }
    byte[] sum = note.sum;
    for (Term term : note.terms) {
      sum = plus(sum, known.getOrDefault(term.seq, new byte[0]));
    }
    Term lost = lacking.getFirst();
    byte[] record = Arrays.copyOf(sum, lost.length);
    // Another may have been lost and fetched again since the sum was made.
    if (checksum(record) != lost.checksum) {
      return null;
    }
    return new Row(
        block.feed.key(),
        lost.seq,
        HeldPost.postIn(block.feed, record).timeUs(),
        lost.dueUs - rows.epochUs(),
        PostStorage.UNLISTED,
        false,
        record);
  }

  private static long checksum(byte[] record) {
    CRC32 crc = new CRC32();
    crc.update(record);
    return crc.getValue();
  }

  private static byte[] plus(byte[] sum, byte[] record) {
    byte[] result = Arrays.copyOf(sum, Math.max(sum.length, record.length));
    for (int i = 0; i < record.length; i++) {
      result[i] ^= record[i];
    }
    return result;
  }
}
