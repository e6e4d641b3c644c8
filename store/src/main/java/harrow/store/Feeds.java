package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.kept.Digest;
import harrow.store.kept.MessageId;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the feeds of one group that this node knows of. Any of them may be {@linkplain FeedTable
 * paged out}, so a job that runs often should list no files.
 */
final class Feeds {
  /** The positions of feeds, after those of the {@linkplain RecordKind records}. */
  static final int MESSAGES_KIND = 2;

  static final Range MESSAGES = Range.ofKind(MESSAGES_KIND);

  static final int FILES_KIND = 3;
  static final Range FILES = Range.ofKind(FILES_KIND);

  /**
   * These bound the feeds that hold messages, and a new one is refused beyond them. The group in
   * use may have all its feeds in memory, so at twice either bound the longest idle is forgotten.
   */
  private static final int MAX_FEEDS = 8192;

  private static final int MAX_FEEDS_OF_AUTHOR = 1024;

  /** Nodes date a feed's last use a little differently, which must not pass for a later use. */
  private static final long LATER_US = 60 * SECOND;

  /** An empty file goes first, since no gap rests on it. */
  private static final Comparator<Feed> FIRST_TO_GO =
      Comparator.comparing((Feed feed) -> !feed.isFile()).thenComparingLong(feed -> feed.activeUs);

  /** What one author's feeds come to. */
  private static final class Share {
    int feeds;
    int alive;
    long bytes;
  }

  final Entitlement entitlement;
  private final Records records;
  final FeedNotes notes;
  private final Limits limits;
  private final FeedTable messageFeeds;
  private final FeedTable fileFeeds;
  private final Map<String, Share> shares = new HashMap<>();
  private final Set<Feed> changed = new LinkedHashSet<>();
  private int size;
  private int alive;
  private long bytes;
  private long messages;
  private long version;

  Feeds(Records records, Entitlement entitlement, Limits limits) {
    this.records = records;
    this.entitlement = entitlement;
    this.limits = limits;
    notes = new FeedNotes(records);
    messageFeeds = new FeedTable(notes, false);
    fileFeeds = new FeedTable(notes, true);
    Map<Digest, Boolean> listed = new HashMap<>();
    for (long key : notes.keys()) {
      if (notes.load(key) instanceof Feed feed
          && listed.computeIfAbsent(feed.header.recipients(), id -> entitlement.find(id) != null)) {
        index(feed);
      } else {
        notes.ignore(key);
      }
    }
  }

  static boolean covers(Range range) {
    return range.from() >= MESSAGES.from();
  }

  private void index(Feed feed) {
    tableOf(feed).add(feed);
    size++;
    shareOf(feed.author.name()).feeds++;
    countAlive(feed, Long.signum(feed.count));
    total(feed, feed.count, feed.bytes);
    version++;
  }

  private FeedTable tableOf(Feed feed) {
    return feed.isFile() ? fileFeeds : messageFeeds;
  }

  private Share shareOf(String author) {
    return shares.computeIfAbsent(author, _ -> new Share());
  }

  private void countAlive(Feed feed, int more) {
    alive += more;
    shareOf(feed.author.name()).alive += more;
  }

  private void total(Feed feed, long moreMessages, long moreBytes) {
    messages += feed.isFile() ? 0 : moreMessages;
    bytes += moreBytes;
    shareOf(feed.author.name()).bytes += moreBytes;
  }

  /** Adds a feed whose signature has been checked, and returns whether there was room for it. */
  boolean add(Feed feed, Recipients recipients, int slack) {
    String author = feed.author.name();
    if (find(feed.key()) != null
        || !hasRoomForFeed(author, slack)
        || !makeRoom(shareOf(author).feeds, Posts.SLACK * MAX_FEEDS_OF_AUTHOR, () -> allOf(author))
        || !makeRoom(size, Posts.SLACK * MAX_FEEDS, this::all)) {
      return false;
    }
    records.savedClock.save();

    entitlement.save(recipients);
    notes.revive(feed);
    index(feed);
    touch(feed);
    return true;
  }

  boolean hasRoomForFeed(String author, int slack) {
    return shareOf(author).alive < slack * MAX_FEEDS_OF_AUTHOR && alive < slack * MAX_FEEDS;
  }

  private boolean makeRoom(int count, int most, Supplier<Collection<Feed>> feeds) {
    if (count < most) {
      return true;
    }
    Optional<Feed> idlest = firstToGo(feeds.get());
    idlest.ifPresent(this::remove);
    return idlest.isPresent();
  }

  private static Optional<Feed> firstToGo(Collection<Feed> feeds) {
    return feeds.stream().filter(feed -> feed.count == 0).min(FIRST_TO_GO);
  }

  /** Whether a new feed of that author would take another's place. */
  boolean isCrowded(String author) {
    return isCrowdedBy(author) || size >= Posts.SLACK * MAX_FEEDS;
  }

  private boolean isCrowdedBy(String author) {
    return shareOf(author).feeds >= Posts.SLACK * MAX_FEEDS_OF_AUTHOR;
  }

  /**
   * Whether a feed that is empty at a neighbour, and was last used then, is worth another's place.
   * If each were, two nodes would teach each other what they have just forgotten, for ever.
   */
  boolean isWorthAPlace(Feed empty, long activeUs) {
    String author = empty.author.name();
    return !empty.isFile()
        && firstToGo(isCrowdedBy(author) ? allOf(author) : all())
            .filter(other -> other.isFile() || other.activeUs + LATER_US < activeUs)
            .isPresent();
  }

  void remove(Feed feed) {
    tableOf(feed).remove(feed);
    changed.remove(feed);
    size--;
    shareOf(feed.author.name()).feeds--;
    countAlive(feed, -Long.signum(feed.count));
    total(feed, -feed.count, -feed.bytes);
    version++;
    notes.erase(feed);
    Digest list = feed.header.recipients();
    Predicate<Feed> usesList = other -> other.header.recipients().equals(list);
    if (ofMessages().stream().noneMatch(usesList) && in(FILES).stream().noneMatch(usesList)) {
      entitlement.remove(list);
    }
  }

  /** See {@link Feed#count(long, int, int)}. */
  void count(Feed feed, long seq, int size, int sign) {
    int wasAlive = Long.signum(feed.count);
    feed.count(seq, size, sign);
    countAlive(feed, Long.signum(feed.count) - wasAlive);
    feed.activeUs = records.nowUs();
    total(feed, sign, (long) sign * size);
    if (feed.had.ranges() > 2 * (feed.count + Spans.MAX_SPANS)) {
      // So the room on the disk bounds the ranges in memory.
      notes.forgetUpTo(feed, feed.had.highest(Spans.MAX_SPANS).nextPresent(0) - 1);
    }
    touch(feed);
  }

  /** Why that author may not add so many bytes, or null if it may. */
  @Nullable String lackOfRoom(String author, long size, int slack) {
    if (bytes + size > slack * limits.keptBytes()) {
      return "the kept messages of %s fill their %d MiB; wait for some to expire"
          .formatted(records.group, limits.keptBytes() >> 20);
    }
    long excess = shareOf(author).bytes + size - slack * limits.authorKeptBytes();
    // What a lost device has left behind takes nothing from its replacement's share.
    return excess > 0
            && excess
                > allOf(author).stream().filter(this::isVoid).mapToLong(feed -> feed.bytes).sum()
        ? "%s has used its %d MiB for kept messages in %s; wait for some to expire"
            .formatted(author, limits.authorKeptBytes() >> 20, records.group)
        : null;
  }

  void onAmended(Feed feed) {
    version++;
    touch(feed);
  }

  void touch(Feed feed) {
    // Its holder may have changed it while it was paged out.
    var _ = tableOf(feed).find(feed.key());
    changed.add(feed);
  }

  /** Writes those that have changed, and returns whether there were any. */
  boolean save() {
    boolean any = !changed.isEmpty();
    changed.forEach(notes::save);
    changed.clear();
    return any;
  }

  @Nullable Feed find(long key) {
    if (fileFeeds.findInMemory(key) instanceof Feed file) {
      return file;
    }
    return messageFeeds.find(key) instanceof Feed feed ? feed : fileFeeds.find(key);
  }

  @Nullable Feed find(Digest id) {
    return find(id.low()) instanceof Feed feed && feed.id.equals(id) ? feed : null;
  }

  @Nullable Feed find(MessageId id) {
    return of(id.author()).reversed().stream()
        .filter(feed -> feed.header.nonce() == id.nonce())
        .findFirst()
        .orElse(null);
  }

  /** That author's feeds of messages, and not of files. */
  List<Feed> of(String author) {
    return messageFeeds.of(author);
  }

  List<Feed> allOf(String author) {
    return joined(of(author), fileFeeds.of(author));
  }

  Collection<Feed> ofMessages() {
    return messageFeeds.byPosition().values();
  }

  Collection<Feed> all() {
    return joined(ofMessages(), in(FILES));
  }

  /** By position. */
  Collection<Feed> in(Range range) {
    if (range.from() < FILES.from() && range.to() > FILES.from()) {
      return joined(
          in(new Range(range.from(), FILES.from())), in(new Range(FILES.from(), range.to())));
    }
    FeedTable table = range.from() < FILES.from() ? messageFeeds : fileFeeds;
    return table.byPosition().subMap(range.from(), range.to()).values();
  }

  private static List<Feed> joined(Collection<Feed> first, Collection<Feed> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  boolean isEmpty() {
    return size == 0;
  }

  int size() {
    return size;
  }

  int inMemory() {
    return messageFeeds.inMemory() + fileFeeds.inMemory();
  }

  boolean isInMemory(Feed feed) {
    return feed.equals(tableOf(feed).findInMemory(feed.key()));
  }

  List<Feed> inMemoryOf(String author) {
    return joined(messageFeeds.inMemoryOf(author), fileFeeds.inMemoryOf(author));
  }

  boolean hasUnsharedPagedOut() {
    return messageFeeds.hasUnsharedPagedOut() || fileFeeds.hasUnsharedPagedOut();
  }

  /** Those that an open transaction, upload or send is using stay. */
  void pageOut(boolean files, boolean mayWrite) {
    (files ? fileFeeds : messageFeeds)
        .pageOut(feed ->
            !changed.contains(feed)
                && !feed.draft
                && feed.inFlight.isEmpty()
                && notes.writeBack(feed, mayWrite));
  }

  void forgetUnheld() {
    messageFeeds.forgetUnheld();
    fileFeeds.forgetUnheld();
  }

  /** A thief could backdate a message, so a revoked author's go no further. */
  boolean isVoid(Feed feed) {
    return records.successors.isVoid(feed.author);
  }

  /** A void feed is offered without its messages, so that those who lack them get a gap. */
  boolean isOffered(Feed feed, long nowUs) {
    return !feed.draft && !feed.isDormant(nowUs) && !(feed.isFile() && isVoid(feed));
  }

  /** The highest number that no recipient can be given any more. */
  long lastGone(Feed feed) {
    return Math.max(feed.expiredSeq, isVoid(feed) ? feed.had.last() : 0);
  }

  boolean mayGive(Feed feed, String neighbour) {
    return !isVoid(feed) && entitlement.admits(feed, neighbour);
  }

  /** It is the same at both ends if neither has anything for the other. */
  long fingerprint(Range range, String neighbour) {
    long nowUs = records.nowUs();
    long sum = 0;
    for (Feed feed : in(range)) {
      if (isOffered(feed, nowUs)) {
        boolean admitted = entitlement.admits(feed, neighbour) && (feed.count > 0 || mayHold(feed));
        sum ^=
            admitted && isVoid(feed)
                ? feed.fingerprintOfNone(lastGone(feed))
                : feed.fingerprint(admitted);
      }
    }
    return sum;
  }

  private boolean mayHold(Feed feed) {
    return entitlement.firstFor(feed, records.self().name(), Integer.MAX_VALUE) != Entitlement.NONE;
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
            : ofMessages().stream()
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
            reached,
            true,
            held.stream()
                .map(feed -> feed.extent.addendum.fingerprint())
                .filter(each -> each != 0)
                .toList());
    return held.size() > 1 && query.encode().length > Query.MAX_ASK_BYTES / 4 ? null : query;
  }

  long bytes() {
    return bytes;
  }

  long messages() {
    return messages;
  }

  /** Grows whenever a feed comes, goes or gains recipients. */
  long version() {
    return version;
  }
}
