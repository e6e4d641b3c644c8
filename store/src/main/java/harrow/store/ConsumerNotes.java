package harrow.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Cursor;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What a group's consumers have acknowledged, as it lies on the disk (H6): a note for each feed,
 * and one for each consumer. A note that is lost or forgotten only repeats messages or gaps.
 *
 * @param kind that of the feeds' notes
 */
record ConsumerNotes(Posts posts, int kind) {
  /** Overflow forgets the one that has been idle for longest. */
  private static final int MAX_CONSUMERS = 256;

  /** The notes of feeds that are not held are removed once there are so many. */
  private static final int SPARE_FEEDS = 1024;

  /**
   * One consumer's note.
   *
   * @param floor it is owed nothing up to here
   * @param gap it is owed no gap up to here, by its word in the store's format 4 or before
   * @param marks see {@link Had#markOf}
   * @param passed the gaps beyond the floor that it has acknowledged, but for expired messages
   */
  record Place(Cursor floor, Cursor gap, List<Digest> marks, List<Cursor> passed) {}

  ConsumerNotes(Posts posts) {
    this(posts, NoteKinds.ACKNOWLEDGED);
  }

  /** Its numbers are those for whose expiry a consumer has acknowledged a gap, or needs none. */
  ConsumerNotes mourned() {
    return new ConsumerNotes(posts, NoteKinds.MOURNED);
  }

  Place placeOf(String consumer) {
    return place(idOf(consumer));
  }

  private Place place(long id) {
    if (!(shelf().note(NoteKinds.CONSUMER, id) instanceof byte[] note)) {
      return new Place(Cursor.START, Cursor.START, List.of(), List.of());
    }
    Reader in = new Reader(note);
    return new Place(
        Cursor.read(in),
        Cursor.read(in),
        in.list(Had.MAX_MARKS, Digest::read),
        in.remaining() > 0 ? in.list(Had.MAX_GAPS, Cursor::read) : List.of());
  }

  void save(String consumer, Place place) {
    long id = idOf(consumer);
    List<Long> all = shelf().notes(NoteKinds.CONSUMER);
    if (all.size() >= MAX_CONSUMERS && !all.contains(id)) {
      all.stream()
          .min(Comparator.comparingLong(other -> place(other).floor.arrival()))
          .ifPresent(idle -> shelf().removeNote(NoteKinds.CONSUMER, idle));
    }
    Writer out = new Writer(32);
    place.floor.write(out);
    place.gap.write(out);
    out.list(place.marks, Digest::write).list(place.passed, Cursor::write);
    shelf().putNote(NoteKinds.CONSUMER, id, out.toBytes());
  }

  /** The numbers of a feed that one consumer has acknowledged. */
  Spans numbers(String consumer, Had.FeedName feed) {
    return byConsumer(feed).getOrDefault(idOf(consumer), new Spans());
  }

  /**
   * What one consumer has acknowledged of feeds that the disk does not hold, by {@link
   * #idOf(Had.FeedName)}. It had those live, and they may yet be fetched.
   */
  Map<Long, Spans> ofAbsentFeeds(String consumer) {
    Map<Long, Spans> numbers = new HashMap<>();
    for (long feed : absentAmong(shelf().notes(kind))) {
      if (byConsumer(feed).get(idOf(consumer)) instanceof Spans own) {
        numbers.put(feed, own);
      }
    }
    return numbers;
  }

  /** The consumers that have yet to acknowledge a gap for that feed's expiries. */
  List<Long> thatMissed(Feed feed) {
    Map<Long, Spans> numbers = byConsumer(Had.FeedName.of(feed));
    mourned()
        .byConsumer(Had.FeedName.of(feed))
        .forEach((id, more) -> numbers.computeIfAbsent(id, _ -> new Spans()).addAll(more));
    return shelf().notes(NoteKinds.CONSUMER).stream()
        .filter(id -> posts.arrivals.resolve(place(id).gap) < feed.lostUnreadArrival)
        .filter(id -> new Expiries(posts, feed).anyBesides(numbers.getOrDefault(id, new Spans())))
        .toList();
  }

  SequencedMap<Long, Spans> byConsumer(Had.FeedName feed) {
    return byConsumer(idOf(feed));
  }

  private SequencedMap<Long, Spans> byConsumer(long feed) {
    SequencedMap<Long, Spans> all = new LinkedHashMap<>();
    if (shelf().note(kind, feed) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        all.put(in.id(), Spans.readAll(in));
      }
    }
    return all;
  }

  void add(String consumer, Had.FeedName feed, Spans more) {
    SequencedMap<Long, Spans> all = byConsumer(feed);
    if (all.isEmpty()) {
      sweep();
    }
    Spans numbers = all.getOrDefault(idOf(consumer), new Spans());
    numbers.addAll(more);
    // A burst in several priorities is acknowledged with as many holes as it has messages.
    long held = posts.feeds.find(feed.idOf(0)) instanceof Feed known ? known.count : 0;
    all.putLast(idOf(consumer), numbers.highest(Spans.MAX_SPANS + (int) held));
    if (all.size() > MAX_CONSUMERS) {
      all.pollFirstEntry();
    }
    Writer out = new Writer(32);
    all.forEach((id, spans) -> spans.write(out.id(id)));
    shelf().putNote(kind, idOf(feed), out.toBytes());
  }

  private void sweep() {
    List<Long> noted = shelf().notes(kind);
    if (noted.size() >= posts.feeds.size() + SPARE_FEEDS) {
      absentAmong(noted).forEach(id -> shelf().removeNote(kind, id));
    }
  }

  private Set<Long> absentAmong(List<Long> feeds) {
    Set<Long> absent = new HashSet<>(feeds);
    posts.feeds.ofMessages().forEach(feed -> absent.remove(idOf(Had.FeedName.of(feed))));
    return absent;
  }

  private GroupStorage shelf() {
    return posts.records.shelf;
  }

  static long idOf(Had.FeedName feed) {
    return idOf(feed.author() + "." + feed.nonce());
  }

  private static long idOf(String name) {
    return new Reader(Hash.of("harrow consumer", name.getBytes(UTF_8))).id();
  }
}
