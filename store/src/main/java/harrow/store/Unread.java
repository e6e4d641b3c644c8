package harrow.store;

import harrow.store.kept.Cursor;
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

  /** It bounds one event. Overflow may repeat the oldest to a client that reconnects. */
  public static final int MAX_RUNS = 1024;

  private final String consumer;
  private final @Nullable Cursor resumed;
  private final Had had = new Had();

  /** The part of that which a client that has resumed had itself. */
  private final Had own = new Had();

  /** The consumer's word on feeds that were not on the disk. It joins the rest when they come. */
  private final Map<Long, Spans> early = new HashMap<>();

  private Cursor floor = Cursor.START;
  private @Nullable OwedGaps gaps;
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
    if (gaps == null) {
      ConsumerNotes notes = new ConsumerNotes(posts);
      posts.feeds.ofMessages().forEach(feed -> load(notes, Had.FeedName.of(feed)));
      early.putAll(notes.ofAbsentFeeds(consumer));
      ConsumerNotes.Place place = notes.placeOf(consumer);
      floor = place.floor();
      OwedGaps loaded = load(posts, place, this::takeEarly);
      loaded.loadAll(posts);
      gaps = loaded;
      hadAtFirst = resumed == null ? had.runs(MAX_RUNS) : List.of();
    }
    had.addAll(more);
    OwedGaps owed = gaps;
    more.gaps.forEach(gap -> owed.acknowledge(posts, gap));
    long sharedUpTo = Long.MAX_VALUE;
    Cursor start = floor;
    if (resumed != null) {
      own.addAll(more);
      sharedUpTo = posts.arrivals.resolve(resumed);
      start = sharedUpTo < posts.arrivals.resolve(floor) ? resumed : floor;
    }
    PostReader.Page<Cursor> page =
        kept.reader()
            .byArrival(
                after == null ? start : after,
                true,
                (feed, isInPage) -> owed.of(posts, feed, isInPage),
                losses -> owed.nameOf(posts, losses),
                maxBytes);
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
    return had.size() + own.size() + early.size() + (gaps == null ? 0 : gaps.size());
  }

  private void takeEarly(Had.FeedName feed) {
    if (!early.isEmpty() && early.remove(ConsumerNotes.idOf(feed)) instanceof Spans numbers) {
      had.of(feed).addAll(numbers);
    }
  }

  /** Saves a consumer's word that it has had those. */
  public static void acknowledge(Kept kept, String consumer, Had more) {
    Posts posts = kept.posts();
    ConsumerNotes notes = new ConsumerNotes(posts);
    more.feeds.forEach((feed, numbers) -> notes.add(consumer, feed, numbers));
    Unread rest = new Unread(consumer);
    ConsumerNotes.Place was = notes.placeOf(consumer);
    OwedGaps owed = rest.load(posts, was, feed -> rest.load(notes, feed));
    more.marks.forEach(rest.had::addMark);
    more.gaps.forEach(gap -> owed.acknowledge(posts, gap));
    Cursor floor = rest.firstOwed(kept, notes, owed, was.floor());
    notes.save(
        consumer,
        new ConsumerNotes.Place(
            floor, was.gap(), List.copyOf(rest.had.marks), owed.save(posts, floor)));
  }

  /**
   * Returns the cursor before the first thing that is owed, and turns marks into ids on the way.
   */
  private Cursor firstOwed(Kept kept, ConsumerNotes notes, OwedGaps owed, Cursor from) {
    PostReader.Owed losses = (feed, isInPage) -> owed.of(kept.posts(), feed, isInPage);
    Cursor reached = from;
    for (long bytes = 0; bytes < FLOOR_BYTES; bytes += FLOOR_PAGE_BYTES) {
      var page = kept.reader().byArrival(reached, true, losses, _ -> 0, FLOOR_PAGE_BYTES);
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

  /** Takes the consumer's word, and what it has had of a feed once that is asked for. */
  private OwedGaps load(Posts posts, ConsumerNotes.Place place, Consumer<Had.FeedName> load) {
    place.marks().forEach(had::addMark);
    return new OwedGaps(
        posts,
        consumer,
        place,
        feed -> {
          load.accept(Had.FeedName.of(feed));
          return had.of(Had.FeedName.of(feed));
        });
  }

  private void load(ConsumerNotes notes, Had.FeedName feed) {
    if (!had.feeds.containsKey(feed)) {
      Spans numbers = notes.numbers(consumer, feed);
      had.of(feed).addAll(numbers);
    }
  }
}
