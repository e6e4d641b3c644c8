package harrow.protocol.store;

import harrow.crypto.Credential;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers an ask's queries in order, as far as one reply goes (X6). It keeps nothing afterwards.
 */
final class Reply {
  /** The parts of a reply. An author's credential comes once, before the first of its records. */
  static final int AUTHOR = 0;

  static final int RECORD = 1;

  /**
   * Ends a query's answer, with a bit for each part of a compared range that is worth asking for.
   */
  static final int DONE = 2;

  /** This much in a round trip of 600 ms is 1.7 Mbit/s. The last record may run over. */
  private static final int MAX_BYTES = 128 << 10;

  private final Records records;
  private final Writer message = new Writer(256);
  private final Map<Credential, Integer> authors = new HashMap<>();
  private long lastPosition = -1;
  private boolean full;

  private Reply(Records records) {
    this.records = records;
  }

  static byte[] to(List<Query> queries, Records records) {
    Reply reply = new Reply(records);
    for (Query query : queries) {
      int differing = 0;
      switch (query) {
        case Query.Compare compare -> differing = reply.compare(compare);
        case Query.Fetch(Range range, List<Item> held) ->
            records.shelf.scan(
                range, item -> held.stream().noneMatch(theirs -> theirs.covers(item)), reply::add);
      }
      if (reply.full) {
        break;
      }
      reply.part(new Writer(4).u8(DONE).number(differing));
    }
    return reply.message.toBytes();
  }

  private int compare(Query.Compare query) {
    List<Range> parts = query.range().split();
    int differing = 0;
    for (int i = 0; i < parts.size(); i++) {
      long ours = records.shelf.fingerprint(parts.get(i));
      differing |= ours != 0 && ours != query.fingerprints().get(i) ? 1 << i : 0;
    }
    return differing;
  }

  private boolean add(Item item, Held held) {
    // The asker goes on after the last position that it got, so a reply never ends within one.
    full = message.size() >= MAX_BYTES && item.position() != lastPosition;
    if (full || records.authors.isRevoked(held.author())) {
      return !full;
    }
    lastPosition = item.position();
    Integer author = authors.get(held.author());
    if (author == null) {
      author = authors.size();
      authors.put(held.author(), author);
      part(new Writer(256).u8(AUTHOR).raw(held.author().encode()));
    }
    part(
        new Writer(256)
            .u8(RECORD)
            .number(author)
            .number(held.ageMs(records.nowUs()))
            .raw(held.record().encode()));
    return true;
  }

  private void part(Writer part) {
    Reassembly.writePart(part.toBytes(), message);
  }
}
