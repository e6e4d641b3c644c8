package harrow.store;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Attachment;
import harrow.store.kept.Cursor;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads kept messages for clients, a page at a time (H6). */
public final class PostReader {
  /** One thing that a client is told. */
  public sealed interface Entry {
    /** About how many bytes of memory it keeps in use. */
    long weight();

    /** It is null in a listing by time. */
    @Nullable Cursor cursor();
  }

  /**
   * A kept message.
   *
   * @param proved false if its author has been revoked, since a thief may have signed it
   * @param leftUs the most time that it can have left, while {@code freshUs} is the least
   * @param conflicts the others with its author and key, none of which is known to be the later
   * @param unordered whether it may be older than one of its author's with an earlier arrival
   */
  public record Message(
      MessageId id,
      Post post,
      boolean proved,
      boolean late,
      long receivedUs,
      long leftUs,
      long freshUs,
      List<MessageId> conflicts,
      boolean unordered,
      @Nullable Cursor cursor)
      implements Entry {
    @Override
    public long weight() {
      return 640L + post.body().payload().bytes().length;
    }
  }

  /** The reader goes without some messages of those authors. */
  public record Gap(GapReason reason, List<String> authors, @Nullable Cursor cursor)
      implements Entry {
    @Override
    public long weight() {
      return 80L * authors.size();
    }
  }

  /** Entries, where the next page begins, and whether there are no more so far. */
  public record Page<T>(List<Entry> entries, T next, boolean last) {}

  /** A place in the listing by time. */
  public record Moment(long timeUs, long feed) {
    public static final Moment START = new Moment(-1, 0);
  }

  /**
   * Some of a file.
   *
   * @param bytes empty if the part that was asked for has yet to come
   * @param heldBytes about how much of the file this node has
   */
  public record Slice(Attachment file, byte[] bytes, long nextPart, long heldBytes) {}

  private static final int SLICE_BYTES = 3 * Attachment.PART_BYTES;

  private final Posts posts;

  PostReader(Posts posts) {
    this.posts = posts;
  }

  /** What one kind of reader is owed gaps for. */
  interface Owed {
    List<Loss> of(Feed feed, LongPredicate isInPage);
  }

  /** Every message after the cursor. Without one, an expiry is a gap only if no consumer had it. */
  public Page<Cursor> after(@Nullable Cursor cursor, long maxBytes) {
    Owed owed =
        (feed, isInPage) -> {
          List<Loss> losses = new ArrayList<>();
          long expired =
              feed.gaps.firstExpiry(
                  cursor == null ? feed.lostUnreadArrival : feed.lostArrival, isInPage);
          if (expired > 0 && (cursor != null || isLostToAll(feed))) {
            losses.add(new Loss(feed, GapReason.EXPIRED, expired, true));
          }
          // A follower's order stays broken although what was out of reach has come since.
          feed.gaps.raised.forEach((reason, arrivals) ->
              arrivals.stream()
                  .filter(isInPage::test)
                  .filter(_ ->
                      reason == GapReason.OUT_OF_REACH
                          || (reason == GapReason.MAY_HAVE_BELONGED && !feed.unordered.isEmpty())
                          || posts.gaps.stillHolds(feed, reason, new Spans()))
                  .forEach(arrival -> losses.add(new Loss(feed, reason, arrival, false))));
          return losses;
        };
    return byArrival(cursor == null ? Cursor.START : cursor, false, owed, _ -> 0, maxBytes);
  }

  private boolean isLostToAll(Feed feed) {
    return feed.lostFileArrival == feed.lostUnreadArrival
        || new ConsumerNotes(posts)
            .byConsumer(Had.FeedName.of(feed)).values().stream()
                .allMatch(new Expiries(posts, feed)::anyBesides);
  }

  /** Whether a live message will be on this disk. It is empty while its feed is unknown here. */
  public Optional<Boolean> willHold(MessageId id) {
    return Optional.ofNullable(posts.feeds.find(id))
        .map(feed ->
            feed.had.contains(id.seq())
                || (posts.mayHold(feed)
                    && posts.feeds.lackOfRoom(id.author(), Payload.MAX_BYTES, Posts.SLACK)
                        == null));
  }

  /**
   * A page for a follower, or else for {@link Unread}.
   *
   * @param nameOf see {@link Cursor#gap}
   */
  Page<Cursor> byArrival(
      Cursor from,
      boolean unreadOnly,
      Owed owed,
      ToLongFunction<List<Loss>> nameOf,
      long maxBytes) {
    posts.order.onReader();
    Arrivals arrivals = posts.arrivals;
    long after = Math.max(arrivals.resolve(from), unreadOnly ? arrivals.read() : 0);
    LongFunction<Cursor> cursorAt =
        arrival -> arrivals.cursorAt(arrival, arrivals.holes.pass(from.skipped(), after, arrival));
    // A consumer goes by ids instead.
    Predicate<PostStorage.Row> isRepeat =
        row -> !unreadOnly && arrivals.holes.wasTold(row, after, from.skipped());
    Collector page;
    do {
      // The cursors must know of every hole that they pass.
      page = new Collector(maxBytes, cursorAt, unreadOnly);
      posts.rows.byArrival(after, unreadOnly, isRepeat.or(page));
    } while (posts.removeDamaged());
    long end = page.cutAfter instanceof PostStorage.Row row ? row.arrival() : posts.arrivals.last();
    // A page without holes has lost nothing.
    if (end - after > page.entries.size()) {
      Map<GapReason, List<Loss>> byReason = new EnumMap<>(GapReason.class);
      posts.feeds.ofMessages().stream()
          .filter(feed -> feed.lastGapArrival() > after)
          .flatMap(feed -> owed.of(feed, at -> at > after && at <= end).stream())
          .sorted(Comparator.comparingLong(Loss::arrival))
          .forEach(
              loss -> byReason.computeIfAbsent(loss.reason(), _ -> new ArrayList<>()).add(loss));
      for (List<Loss> losses : byReason.values()) {
        Loss first = losses.getFirst();
        List<String> authors =
            losses.stream().map(loss -> loss.feed().author.name()).distinct().sorted().toList();
        Cursor cursor = cursorAt.apply(first.arrival()).ofGap(nameOf.applyAsLong(losses));
        long before =
            page.entries.stream().filter(entry -> arrivalOf(entry) < first.arrival()).count();
        page.entries.add((int) before, new Gap(first.reason(), authors, cursor));
      }
    }
    return new Page<>(page.entries, cursorAt.apply(end), page.cutAfter == null);
  }

  private static long arrivalOf(Entry entry) {
    return Objects.requireNonNull(entry.cursor()).arrival();
  }

  /** What a listing lacks of the messages that this device is owed, as far as this node knows. */
  public List<Gap> lacking() {
    Map<GapReason, Set<String>> authors = new EnumMap<>(GapReason.class);
    for (Feed feed : posts.feeds.ofMessages()) {
      for (GapReason reason : posts.gaps.reasonsNow(feed)) {
        authors.computeIfAbsent(reason, _ -> new TreeSet<>()).add(feed.author.name());
      }
    }
    return authors.entrySet().stream()
        .map(each -> new Gap(each.getKey(), List.copyOf(each.getValue()), null))
        .toList();
  }

  /** The same as {@link #byTime}, and its last page ends with {@link #lacking}. */
  public Page<Moment> log(Moment after, long maxBytes) {
    Page<Moment> page;
    do {
      // A message that is mended leaves no gap, so its page must have it.
      page = byTime(after, maxBytes);
    } while (posts.removeDamaged());
    if (page.last()) {
      page.entries().addAll(lacking());
    }
    return page;
  }

  /** Every message that is held, by the authors' clocks, and so each author's in order. */
  public Page<Moment> byTime(Moment after, long maxBytes) {
    Collector page = new Collector(maxBytes, null, false);
    posts.rows.byTime(after.timeUs, after.feed, page);
    return page.cutAfter instanceof PostStorage.Row row
        ? new Page<>(page.entries, new Moment(row.timeUs(), row.feed()), false)
        : new Page<>(page.entries, after, true);
  }

  private final class Collector implements Predicate<PostStorage.Row> {
    final List<Entry> entries = new ArrayList<>();
    PostStorage.@Nullable Row cutAfter;
    private final @Nullable LongFunction<Cursor> cursorAt;
    private final boolean allLate;
    private long roomBytes;

    Collector(long roomBytes, @Nullable LongFunction<Cursor> cursorAt, boolean allLate) {
      this.roomBytes = roomBytes;
      this.cursorAt = cursorAt;
      this.allLate = allLate;
    }

    @Override
    public boolean test(PostStorage.Row row) {
      Feed feed = posts.feeds.find(row.feed());
      if (feed != null && row.dueUs() <= posts.records.nowUs()) {
        // The sweep may be behind, or may fail for want of room.
        roomBytes -= row.bytes().length;
        if (row.arrival() != PostStorage.WAITING) {
          posts.onLost(feed, row);
        }
      } else if (feed != null && feed.repeats.contains(row.seq())) {
        roomBytes -= row.bytes().length;
      } else if (feed != null
          && HeldPost.of(feed, row) instanceof HeldPost held
          && !posts.keys.isBuried(feed, held.post())) {
        entries.add(
            new Message(
                feed.idOf(row.seq()),
                held.post(),
                !posts.records.successors.isVoid(feed.author),
                allLate || held.late(),
                held.receivedUs(),
                held.leftUs(posts.records.nowUs()),
                held.freshUs(posts.records),
                posts.keys.conflictsOf(feed, held.post()),
                feed.unordered.contains(row.seq()) || posts.arrivals.holes.hasMoved(row),
                cursorAt == null ? null : cursorAt.apply(row.arrival())));
        roomBytes -= entries.getLast().weight();
      }
      cutAfter = roomBytes > 0 ? null : row;
      return roomBytes > 0;
    }
  }

  /** The file of that message from a part on, counted from 0. It may throw a {@link Refusal}. */
  public Slice file(MessageId id, long part) {
    HeldPost message = held(id);
    if (!(posts.attachments.bestOf(message.feed(), message.post()) instanceof Attachment file)) {
      throw new Refusal(id.text() + " is a message without a file");
    }
    if (!(posts.attachments.partsOf(message.feed(), file) instanceof Feed feed)) {
      return new Slice(file, new byte[0], part, 0);
    }
    Writer bytes = new Writer(SLICE_BYTES);
    long[] next = {part};
    posts.rows.inFeed(
        feed.key(),
        part + 1,
        file.parts() + 1L,
        row -> {
          if (row.seq() != next[0] + 1) {
            return false;
          }
          next[0]++;
          return bytes.raw(HeldPost.of(feed, row).post().body().payload().bytes()).size()
              < SLICE_BYTES;
        });
    return new Slice(file, bytes.toBytes(), next[0], file.bytesIn(feed.count));
  }

  HeldPost held(MessageId id) {
    if (posts.feeds.find(id) instanceof Feed feed
        && posts.find(feed, id.seq()) instanceof HeldPost held) {
      return held;
    }
    throw new Refusal(
        "this node holds no message "
            + id.text()
            + " in "
            + posts.records.group
            + ": it has expired or been replaced, or has yet to come");
  }
}
