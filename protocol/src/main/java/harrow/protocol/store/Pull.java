package harrow.protocol.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what one neighbour holds and this node lacks, by range-based set reconciliation (X6). One
 * ask is open at a time, and whatever its reply leaves unanswered is asked again.
 */
final class Pull {
  /**
   * A reply that stands still for this long is given up. Bulk can wait for seconds on a thin link.
   */
  private static final long PATIENCE_US = 10 * SECOND;

  private static final long LONGEST_PATIENCE_US = 160 * SECOND;

  /** Asks take the lowest ranges first, so that honest replies leave no more than this open. */
  private static final int MAX_RANGES = 16 * Range.MAX_PARTS * Query.MAX_IN_ASK;

  private final Records records;

  /** The ranges that have yet to be asked about, by their starts. No two overlap. */
  private final NavigableMap<Long, Range> pending = new TreeMap<>();

  /** The open ask's queries that have not been answered in full. */
  private final NavigableMap<Long, Query> asked = new TreeMap<>();

  private final List<Credential> authors = new ArrayList<>();
  private Reassembly reply = new Reassembly();
  private long serial;
  private long resumeAt;
  private boolean progressed;
  private boolean gained;
  private long patienceUs = PATIENCE_US;

  /** When the open ask is given up, or else when the next may be made. */
  private long dueUs;

  Pull(Records records) {
    this.records = records;
  }

  void add(Range range) {
    pending.put(range.from(), range);
  }

  boolean isDone() {
    return pending.isEmpty() && asked.isEmpty();
  }

  /** Whether the last ask came to nothing. */
  boolean hasFailed() {
    return patienceUs > PATIENCE_US;
  }

  boolean isAsking() {
    return !asked.isEmpty();
  }

  /**
   * Whether the open ask should bring records of that range. One that follows a failure may not.
   */
  boolean isFetching(Range range) {
    if (hasFailed()) {
      return false;
    }
    Long first = asked.floorKey(range.from());
    return asked.subMap(first == null ? range.from() : first, range.to()).values().stream()
        .anyMatch(query -> query instanceof Query.Fetch && query.range().to() > range.from());
  }

  /** Gives up an ask whose reply has stood still. */
  void expire() {
    if (isAsking() && records.nowUs() >= dueUs) {
      fail();
    }
  }

  private void fail() {
    patienceUs = Math.min(2 * patienceUs, LONGEST_PATIENCE_US);
    endAsk();
  }

  boolean mayAsk() {
    return !isAsking() && !pending.isEmpty() && records.nowUs() >= dueUs;
  }

  long dueUs() {
    return isAsking() || (!pending.isEmpty() && dueUs > records.nowUs()) ? dueUs : NEVER;
  }

  /**
   * Opens the next ask, unless all that it would fetch is on its way from other neighbours. Those
   * ranges wait, so that no record comes twice.
   */
  byte @Nullable [] ask(long itsSerial, Predicate<Range> isOnItsWay) {
    Writer message = new Writer(256);
    for (Range range : pending.values().stream().limit(Query.MAX_IN_ASK).toList()) {
      if (!isOnItsWay.test(range)) {
        Query query = queryFor(range);
        pending.remove(range.from());
        asked.put(range.from(), query);
        Reassembly.writePart(query.encode(), message);
      }
    }
    if (asked.isEmpty()) {
      return null;
    }
    serial = itsSerial;
    progressed = false;
    dueUs = records.nowUs() + patienceUs;
    return message.toBytes();
  }

  private Query queryFor(Range range) {
    List<Item> held = records.shelf.items(range, Query.MAX_ITEMS + 1);
    return held.size() <= Query.MAX_ITEMS || range.to() - range.from() == 1
        ? new Query.Fetch(range, held)
        : new Query.Compare(range, range.split().stream().map(records.shelf::fingerprint).toList());
  }

  /** Throws {@link MalformedException}, and then the ask is made again when its patience ends. */
  void onReply(Piece piece) {
    if (!isAsking() || piece.serial() != serial) {
      return;
    }
    dueUs = records.nowUs() + patienceUs;
    try {
      reply.add(piece).forEach(part -> onPart(new Reader(part)));
    } catch (MalformedException e) {
      fail();
      throw e;
    }
    if (reply.isComplete() && !progressed) {
      fail();
    } else if (reply.isComplete() || !isAsking()) {
      endAsk();
      patienceUs = PATIENCE_US;
      dueUs = 0;
    }
  }

  private void onPart(Reader in) {
    require(isAsking(), "more answers than queries");
    Query query = asked.firstEntry().getValue();
    switch (in.u8()) {
      case Reply.AUTHOR -> authors.add(records.authors.check(in.raw(in.remaining())));
      case Reply.RECORD -> onRecord(query, in);
      case Reply.DONE -> onDone(query, in.number());
      // A later build may add parts.
      default -> {}
    }
  }

  private void onRecord(Query query, Reader in) {
    Credential author = authors.get(in.upTo(authors.size() - 1));
    long bornUs = records.nowUs() - LiveRecord.readAgeMs(in) * MS;
    SignedRecord record = SignedRecord.read(in);
    long position = records.slotOf(record).position();
    require(query instanceof Query.Fetch && query.range().contains(position), "not asked for");
    progressed |= position >= resumeAt;
    resumeAt = Math.max(resumeAt, position + 1);
    if (records.authors.vouchFor(author, records.group, record)) {
      gained |= records.merge(new Held(record, author, bornUs));
    }
  }

  private void onDone(Query query, long differing) {
    require(pending.size() < MAX_RANGES, "too many ranges differ");
    asked.pollFirstEntry();
    progressed = true;
    resumeAt = 0;
    List<Range> parts = query instanceof Query.Compare ? query.range().split() : List.of();
    for (int i = 0; i < parts.size(); i++) {
      if (((differing >> i) & 1) != 0) {
        add(parts.get(i));
      }
    }
  }

  private void endAsk() {
    for (Query query : asked.values()) {
      Range range = query.range();
      if (resumeAt < range.to()) {
        add(new Range(Math.max(range.from(), resumeAt), range.to()));
      }
    }
    asked.clear();
    authors.clear();
    reply = new Reassembly();
    resumeAt = 0;
  }

  /** Forgets all, because the neighbour has, or because what was fetched could not be saved. */
  void abandon() {
    endAsk();
    pending.clear();
    dueUs = 0;
  }

  /** Whether a reply that has ended brought anything new since this was last asked. */
  boolean takeGain() {
    boolean taken = gained && !isAsking();
    gained &= !taken;
    return taken;
  }
}
