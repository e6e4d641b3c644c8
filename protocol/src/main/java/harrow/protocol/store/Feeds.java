package harrow.protocol.store;

import harrow.protocol.kept.Digest;
import harrow.protocol.kept.MessageId;
import harrow.protocol.kept.Recipients;
import harrow.protocol.kept.Spans;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All the feeds of one group that this node knows of. They are in memory, and their messages are
 * not.
 */
final class Feeds {
  /** The positions of feeds, after those of the {@linkplain RecordKind records}. */
  static final Range MESSAGES = Range.ofKind(2);

  static final int FILES_KIND = 3;
  static final Range FILES = Range.ofKind(FILES_KIND);

  /**
   * A feed takes some 600 bytes. At either bound the longest idle goes, and if none is idle the new
   * one is refused.
   */
  private static final int MAX_FEEDS = 8192;

  private static final int MAX_FEEDS_OF_AUTHOR = 1024;

  /** One author's feeds. */
  static final class Share {
    final List<Feed> feeds = new ArrayList<>();
    long bytes;
  }

  final Entitlement entitlement;
  private final Records records;
  private final PostStorage rows;
  private final Limits limits;
  private final NavigableMap<Long, Feed> byPosition = new TreeMap<>();
  private final Map<Long, Feed> byKey = new HashMap<>();
  private final Map<String, Share> shares = new HashMap<>();
  private final Set<Feed> changed = new LinkedHashSet<>();
  private long bytes;
  private long messages;
  private long version;

  Feeds(Records records, Entitlement entitlement, Limits limits) {
    this.records = records;
    this.entitlement = entitlement;
    this.limits = limits;
    rows = records.shelf.posts();
    Map<Digest, Boolean> listed = new HashMap<>();
    for (long key : records.shelf.notes(NoteKinds.FEED)) {
      Feed feed =
          records.shelf.note(NoteKinds.FEED, key) instanceof byte[] note
              ? Feed.read(new Reader(note), records.group, records.authors, rows.epochUs())
              : null;
      if (feed != null
          && !feed.draft
          && listed.computeIfAbsent(feed.header.recipients(), id -> entitlement.find(id) != null)) {
        recount(feed);
        index(feed);
      } else {
        erase(key);
      }
    }
  }

  /** Only the rows show what such a feed has had, and only new receipts who else has it. */
  private void recount(Feed feed) {
    if (feed.isOfFormat2 && Feed.mayBeInvented(feed.had)) {
      forgetUpTo(feed, Spans.MAX_SEQ);
    }
  }

  /** What is forgotten may be taken a second time, from a holder at which it has yet to expire. */
  private void forgetUpTo(Feed feed, long seq) {
    feed.had.remove(1, seq);
    feed.had.addAll(rows.numbersIn(feed.key()));
  }

  static boolean covers(Range range) {
    return range.from() >= MESSAGES.from();
  }

  private void index(Feed feed) {
    byPosition.put(feed.position(), feed);
    byKey.put(feed.key(), feed);
    shareOf(feed.author.name()).feeds.add(feed);
    total(feed, feed.count, feed.bytes);
    version++;
  }

  private Share shareOf(String author) {
    return shares.computeIfAbsent(author, _ -> new Share());
  }

  private void total(Feed feed, long moreMessages, long moreBytes) {
    messages += feed.isFile() ? 0 : moreMessages;
    bytes += moreBytes;
    shareOf(feed.author.name()).bytes += moreBytes;
  }

  /** Adds a feed whose signature has been checked, and returns whether there was room for it. */
  boolean add(Feed feed, Recipients recipients, int slack) {
    if (byKey.containsKey(feed.key())
        || byPosition.containsKey(feed.position())
        || !makeRoom(shareOf(feed.author.name()).feeds, slack * MAX_FEEDS_OF_AUTHOR)
        || !makeRoom(all(), slack * MAX_FEEDS)) {
      return false;
    }
    records.saveClock();
    entitlement.save(recipients);
    index(feed);
    touch(feed);
    return true;
  }

  private boolean makeRoom(Collection<Feed> feeds, int most) {
    if (feeds.size() >= most) {
      feeds.stream()
          .filter(feed -> feed.count == 0)
          .min(Comparator.comparingLong(feed -> feed.activeUs))
          .ifPresent(this::remove);
    }
    return feeds.size() < most;
  }

  void remove(Feed feed) {
    byPosition.remove(feed.position());
    byKey.remove(feed.key());
    changed.remove(feed);
    shareOf(feed.author.name()).feeds.remove(feed);
    total(feed, -feed.count, -feed.bytes);
    version++;
    erase(feed.key());
    Digest list = feed.header.recipients();
    if (all().stream().noneMatch(other -> other.header.recipients().equals(list))) {
      entitlement.remove(list);
    }
  }

  private void erase(long key) {
    rows.removeFeed(key);
    records.shelf.removeNote(NoteKinds.FEED, key);
    records.shelf.removeNote(NoteKinds.RECEIPTS, key);
    records.shelf.removeNote(NoteKinds.FORMAT_2_RECEIPTS, key);
  }

  /** See {@link Feed#count(long, int, int)}. */
  void count(Feed feed, long seq, int size, int sign) {
    feed.count(seq, size, sign);
    feed.activeUs = records.nowUs();
    total(feed, sign, (long) sign * size);
    if (feed.had.ranges() > 2 * (feed.count + Spans.MAX_SPANS)) {
      // So the room on the disk bounds the ranges in memory.
      forgetUpTo(feed, feed.had.highest(Spans.MAX_SPANS).nextPresent(0) - 1);
    }
    touch(feed);
  }

  /** Why that author may not add so many bytes, or null if it may. */
  @Nullable String lackOfRoom(String author, long size, int slack) {
    if (bytes + size > slack * limits.keptBytes()) {
      return "the kept messages of %s fill their %d MiB; wait for some to expire"
          .formatted(records.group, limits.keptBytes() >> 20);
    }
    return shareOf(author).bytes + size > slack * limits.authorKeptBytes()
        ? "%s has used its %d MiB for kept messages in %s; wait for some to expire"
            .formatted(author, limits.authorKeptBytes() >> 20, records.group)
        : null;
  }

  void touch(Feed feed) {
    changed.add(feed);
  }

  /** Writes those that have changed, and returns whether there were any. */
  boolean save() {
    boolean any = !changed.isEmpty();
    changed.forEach(
        feed -> records.shelf.putNote(NoteKinds.FEED, feed.key(), feed.encode(rows.epochUs())));
    changed.clear();
    return any;
  }

  @Nullable Feed find(long key) {
    return byKey.get(key);
  }

  @Nullable Feed find(Digest id) {
    return byKey.get(id.low()) instanceof Feed feed && feed.id.equals(id) ? feed : null;
  }

  @Nullable Feed find(MessageId id) {
    return of(id.author()).reversed().stream()
        .filter(feed -> feed.header.nonce() == id.nonce())
        .findFirst()
        .orElse(null);
  }

  List<Feed> of(String author) {
    return shares.get(author) instanceof Share share ? share.feeds : List.of();
  }

  Collection<Feed> all() {
    return byPosition.values();
  }

  /** By position. */
  Collection<Feed> in(Range range) {
    return byPosition.subMap(range.from(), range.to()).values();
  }

  /** A thief could backdate a message, so a revoked author's go no further. */
  boolean isOffered(Feed feed, long nowUs) {
    return !feed.draft && !feed.isDormant(nowUs) && !records.authors.isRevoked(feed.author);
  }

  boolean mayGive(Feed feed, String neighbour) {
    return !records.authors.isRevoked(feed.author)
        && entitlement.admits(feed.header.recipients(), neighbour);
  }

  /** It is the same at both ends if neither has anything for the other. */
  long fingerprint(Range range, String neighbour) {
    long nowUs = records.nowUs();
    long sum = 0;
    for (Feed feed : in(range)) {
      if (isOffered(feed, nowUs)) {
        sum ^= feed.fingerprint(entitlement.admits(feed.header.recipients(), neighbour));
      }
    }
    return sum;
  }

  /** The range, or its first part if a feed in it must be asked for by itself, in windows. */
  Range firstToAsk(Range range) {
    return in(range).stream()
        .filter(Holding::needsWindows)
        .findFirst()
        .map(feed -> new Range(range.from(), Math.max(feed.position(), range.from() + 1)))
        .orElse(range);
  }

  /** Lists the feeds of a range, or returns null if they are too many to list. */
  Query.@Nullable Follow queryFor(
      Range range, long fromSeq, boolean withLists, RecentlyLive.Place reached) {
    long nowUs = records.nowUs();
    List<Feed> held = in(range).stream().limit(Query.Follow.MAX_FEEDS + 1).toList();
    if (held.size() > Query.Follow.MAX_FEEDS) {
      return null;
    }
    List<Long> lists =
        !withLists
            ? List.of()
            : all().stream()
                .sorted(Comparator.comparingLong(feed -> -feed.activeUs))
                .map(feed -> feed.header.recipients().low())
                .distinct()
                .limit(Query.Follow.MAX_LISTS)
                .toList();
    Query.Follow query =
        new Query.Follow(
            range,
            held.stream().map(feed -> Holding.of(feed, fromSeq, nowUs)).toList(),
            lists,
            reached);
    return held.size() > 1 && query.encode().length > Query.MAX_ASK_BYTES / 4 ? null : query;
  }

  long bytes() {
    return bytes;
  }

  long messages() {
    return messages;
  }

  /** Grows whenever a feed comes or goes. */
  long version() {
    return version;
  }
}
