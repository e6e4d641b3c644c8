package harrow.store;

import harrow.store.kept.Cursor;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's way through what its consumer has not acknowledged (H6). It takes the consumer's
 * word as that stood at its first page, so two clients under one name are both given everything.
 * Only the store's thread may use it.
 */
public final class Unread {
  /** The floor only saves work, so one acknowledgement raises it by no more than this. */
  private static final long FLOOR_BYTES = 4 << 20;

  private static final long FLOOR_PAGE_BYTES = 32 << 10;

  /** Beyond so many, it is quicker to list all that is held of a feed. */
  private static final int MAX_LOOKUPS = 256;

  /** It bounds one event. Overflow may repeat the oldest to a client that reconnects. */
  public static final int MAX_RUNS = 1024;

  private final String consumer;
  private final @Nullable Cursor resumed;
  private final Had had = new Had();

  /** The part of that which a client that has resumed had itself. */
  private final Had own = new Had();

  /** The consumer's word on feeds that were not on the disk. It joins the rest when they come. */
  private final Map<Long, Spans> early = new HashMap<>();

  private @Nullable Cursor floor;
  private List<Had.Run> hadAtFirst = List.of();

  public Unread(String consumer) {
    this(consumer, null);
  }

  /**
   * For a client that has been told all up to a cursor. Beyond that, the consumer's word may be
   * that of another client under its name, which came back sooner.
   */
  public Unread(String consumer, @Nullable Cursor resumed) {
    this.consumer = consumer;
    this.resumed = resumed;
  }

  /**
   * The next page.
   *
   * @param after null for the first
   * @param more what the client has had since the last, or besides what the disk says
   */
  public PostReader.Page<Cursor> next(Kept kept, @Nullable Cursor after, Had more, long maxBytes) {
    Posts posts = kept.posts();
    if (floor == null) {
      ConsumerNotes notes = new ConsumerNotes(posts);
      posts.feeds.ofMessages().forEach(feed -> load(notes, Had.FeedName.of(feed)));
      early.putAll(notes.ofAbsentFeeds(consumer));
      floor = loadPlace(notes);
      hadAtFirst = resumed == null ? had.runs(MAX_RUNS) : List.of();
    }
    had.addAll(more);
    long sharedUpTo = Long.MAX_VALUE;
    Cursor start = floor;
    if (resumed != null) {
      own.addAll(more);
      sharedUpTo = posts.arrivals.resolve(resumed);
      start = sharedUpTo < posts.arrivals.resolve(floor) ? resumed : floor;
    }
    PostReader.Page<Cursor> page =
        read(kept, after == null ? start : after, maxBytes, this::takeEarly);
    for (PostReader.Entry entry : page.entries()) {
      if (entry instanceof PostReader.Message message) {
        takeEarly(Had.FeedName.of(message.id()));
      }
    }
    long shared = sharedUpTo;
    page.entries()
        .removeIf(entry ->
            entry instanceof PostReader.Message it
                && (Objects.requireNonNull(it.cursor()).arrival() > shared ? own : had)
                    .contains(it));
    return page;
  }

  /**
   * Returns, once, what the consumer had acknowledged by the first page. A client that resumes is
   * given none of that word, and so must remember it. Any thread may ask between pages.
   */
  public List<Had.Run> takeHadAtFirst() {
    List<Had.Run> runs = hadAtFirst;
    hadAtFirst = List.of();
    return runs;
  }

  /** See {@link Had#size}. Any thread may ask between pages. */
  public int size() {
    return had.size() + own.size() + early.size();
  }

  private void takeEarly(Had.FeedName feed) {
    if (!early.isEmpty() && early.remove(ConsumerNotes.idOf(feed)) instanceof Spans numbers) {
      had.of(feed).addAll(numbers);
    }
  }

  /** Saves a consumer's word that it has had those. */
  public static void acknowledge(Kept kept, String consumer, Had more) {
    ConsumerNotes notes = new ConsumerNotes(kept.posts());
    more.feeds.forEach((feed, numbers) -> notes.add(consumer, feed, numbers));
    Unread rest = new Unread(consumer);
    Cursor from = rest.loadPlace(notes);
    more.marks.forEach(rest.had::addMark);
    if (more.gap != null) {
      rest.had.addGap(more.gap);
    }
    Cursor floor = rest.firstOwed(kept, notes, from);
    notes.save(
        consumer,
        new ConsumerNotes.Place(
            floor, Objects.requireNonNull(rest.had.gap), List.copyOf(rest.had.marks)));
  }

  /**
   * Returns the cursor before the first thing that is owed, and turns marks into ids on the way.
   */
  private Cursor firstOwed(Kept kept, ConsumerNotes notes, Cursor from) {
    Cursor reached = from;
    for (long bytes = 0; bytes < FLOOR_BYTES; bytes += FLOOR_PAGE_BYTES) {
      var page = read(kept, reached, FLOOR_PAGE_BYTES, feed -> load(notes, feed));
      for (PostReader.Entry entry : page.entries()) {
        if (!(entry instanceof PostReader.Message message)) {
          return reached;
        }
        Had.FeedName feed = Had.FeedName.of(message.id());
        load(notes, feed);
        if (!had.contains(message)) {
          return reached;
        }
        if (!had.marks.isEmpty() && had.marks.remove(Had.markOf(message.id(), message.post()))) {
          had.add(message.id());
          notes.add(consumer, feed, had.of(feed));
        }
        reached = Objects.requireNonNull(message.cursor());
      }
      reached = page.next();
      if (page.last()) {
        break;
      }
    }
    return reached;
  }

  private PostReader.Page<Cursor> read(
      Kept kept, Cursor after, long maxBytes, Consumer<Had.FeedName> load) {
    long toldOf = had.gap == null ? 0 : kept.posts().arrivals.resolve(had.gap);
    return kept.reader()
        .unread(
            after,
            toldOf,
            feed -> {
              load.accept(Had.FeedName.of(feed));
              return had.of(Had.FeedName.of(feed));
            },
            maxBytes);
  }

  /** Whether a reader with those numbers has lost nothing by the feed's expiries. */
  static boolean coversExpired(Posts posts, Spans read, Feed feed) {
    Spans numbers = read.copy();
    if (feed.replaced.canBeAny()) {
      numbers = feed.replaced.besides(read, posts.rows);
      numbers.addAll(read);
    }
    numbers.addAll(feed.repeats);
    long lastSeq =
        Math.max(
            feed.expiredSeq, feed.header.kind() == FeedHeader.Kind.KEYED ? feed.had.last() : 0);
    // Those that are lacking without proof of their expiry have gaps of their own.
    numbers.addAll(posts.gaps.lacking(feed, 1, lastSeq));
    long seq = numbers.firstAbsent(feed.extent.ownFromSeq);
    for (int left = MAX_LOOKUPS;
        seq <= lastSeq
            && posts.find(feed, seq) instanceof HeldPost held
            && held.row().dueUs() > posts.records.nowUs();
        left--) {
      if (left == 0) {
        Spans covered = unexpired(posts, feed);
        covered.addAll(numbers);
        return covered.firstAbsent(seq) > lastSeq;
      }
      seq = numbers.firstAbsent(seq + 1);
    }
    return seq > lastSeq;
  }

  private static Spans unexpired(Posts posts, Feed feed) {
    Spans held = posts.rows.numbersIn(feed.key());
    posts.rows.dueBy(
        posts.records.nowUs(),
        row -> {
          if (row.feed() == feed.key()) {
            held.remove(row.seq());
          }
          return true;
        });
    return held;
  }

  private Cursor loadPlace(ConsumerNotes notes) {
    ConsumerNotes.Place place = notes.placeOf(consumer);
    place.marks().forEach(had::addMark);
    had.addGap(place.gap());
    return place.floor();
  }

  private void load(ConsumerNotes notes, Had.FeedName feed) {
    if (!had.feeds.containsKey(feed)) {
      Spans numbers = notes.numbers(consumer, feed);
      had.of(feed).addAll(numbers);
    }
  }
}
