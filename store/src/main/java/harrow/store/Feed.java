package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.MessageId;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;

/** What this node knows of one feed. {@link Feeds} saves it whenever it is told of a change. */
final class Feed {
  /**
   * A device that is away for up to this long after a feed's last expiry still learns of its loss.
   */
  static final long OFFERED_US = 7 * 24 * 3600 * SECOND;

  /** It takes this many numbers to make one range more than the store's format 2 could hold. */
  private static final int LEAST_INVENTED = 2 * Spans.MAX_SPANS + 1;

  private static final int RECOUNTED = 2;

  final FeedHeader header;
  final Credential author;
  final Digest id;
  final Extent extent = new Extent();
  final Replaced replaced = new Replaced(this);
  final FeedGaps gaps = new FeedGaps();

  /** The messages that are on this disk, or came and have expired or been replaced since. */
  final Spans had = new Spans();

  /** This node's own messages that no other device is known to have. */
  final Spans unshared = new Spans();

  /**
   * Those of them that may yet be delivered live. Their open sends bound them, and they are not
   * saved.
   */
  final Set<Long> inFlight = new HashSet<>();

  /** The times of those of them that have been replaced, and so have no rows. */
  final Map<Long, Long> replacedInFlight = new HashMap<>();

  /** The highest time of any message that it has had, and of any that has been given an arrival. */
  long latestUs;

  long releasedUs;

  /** These three are sums over the messages that are held now. */
  long count;

  long bytes;
  private long sum;

  /**
   * The highest number that has expired here, or that a neighbour says has. It only raises gaps.
   */
  long expiredSeq;

  /** The very numbers that have expired, here or by a neighbour's word. See {@link TimeOff}. */
  Spans gone = new Spans();

  /** Whether the wall clock takes its messages for older than this node has counted. */
  boolean mayBeStale;

  /** The last {@link #expiredSeq} that {@link KeptGaps} has looked at. */
  long mournedSeq;

  /** The last arrival that has expired, and the last that did so before any client had it. */
  long lostArrival;

  long lostUnreadArrival;

  /** When some holder last had a message of it. */
  long activeUs;

  /** Whether it is a file that a client is still handing over. */
  boolean draft;

  /** Whether it was read from a note of the store's format 2. */
  boolean isOfFormat2;

  /** Whether the upgrade from that format made it forget what it had had and no longer held. */
  boolean isRecounted;

  /** Whether {@link #unshared} has been in doubt in this run, as after a recipient has left. */
  boolean mayLackHolders;

  /** The devices that have been started again since their receipts. It is not saved. */
  final Set<String> doubted = new HashSet<>();

  /** Whether this run has written the second copy of its header. */
  boolean isHeaderCopied;

  /** If it was begun on this disk, the {@link GroupStorage#writer} that did so. */
  long writer;

  /** Whether its author began it before it had met anybody, and so may have lacked earlier ones. */
  boolean beganAlone;

  /**
   * Whether its first message may name too early a predecessor, because its author's disk lacked
   * some.
   */
  boolean mayFollowLost;

  /** The messages whose place in their author's order is in doubt. See {@link Forks}. */
  Spans unordered = new Spans();

  /** The messages of which no client is told. See {@link Repeats}. */
  Spans repeats = new Spans();

  /** The arrival of the last gap for a file that expired before it was whole. */
  long lostFileArrival;

  /** The highest number that a neighbour was not given, for want of time left, or 0. */
  long withheldSeq;

  Feed(String group, FeedHeader header, Credential author) {
    this.header = header;
    this.author = author;
    id = header.id(group, author);
  }

  /**
   * Format 2 closed the lowest hole of a set with too many ranges, and so claimed what it lacked.
   */
  static boolean mayBeInvented(Spans ofFormat2) {
    return ofFormat2.last() >= LEAST_INVENTED;
  }

  /** Its name on the disk. */
  long key() {
    return id.low();
  }

  long position() {
    return (isFile() ? Feeds.FILES : Feeds.MESSAGES).from()
        + (id.high() >>> (Long.SIZE - RecordKind.POSITION_BITS));
  }

  /** Whether this run is its author. */
  boolean isOfThisRun(GroupStorage shelf) {
    return writer != 0 && writer == shelf.writer();
  }

  /** Returns whether it was in flight. */
  boolean land(long seq) {
    replacedInFlight.remove(seq);
    return inFlight.remove(seq);
  }

  /** Whether some message of it may be on no other disk. */
  boolean isUnshared() {
    return !draft && count > 0 && !unshared.isEmpty();
  }

  boolean isFile() {
    return header.kind() == FeedHeader.Kind.FILE;
  }

  MessageId idOf(long seq) {
    return new MessageId(author.name(), header.nonce(), seq);
  }

  long idleUs(long nowUs) {
    return count > 0 ? 0 : Math.max(0, nowUs - activeUs);
  }

  boolean isDormant(long nowUs) {
    return idleUs(nowUs) >= OFFERED_US;
  }

  /** The lowest number for which this device may yet be owed a gap. */
  long firstUnmourned() {
    return Math.max(mournedSeq + 1, extent.ownFromSeq);
  }

  /**
   * The bound on the ranges of those that have expired, which has room for all that a reply says.
   * Overflow forgets the lowest, which {@link EndedWord} can work out.
   */
  int maxRanges() {
    return had.ranges() + 3 * Spans.MAX_SPANS;
  }

  /** Returns whether {@link #gone} has gained any. */
  boolean onGone(Spans numbers) {
    Spans news = numbers.copy();
    news.removeAll(gone);
    gone.addAll(news);
    trimGone();
    return !news.isEmpty() && gone.nextPresent(0) <= news.last();
  }

  boolean onGone(long seq) {
    boolean isNews = !gone.contains(seq);
    gone.add(seq);
    trimGone();
    return isNews;
  }

  private void trimGone() {
    if (gone.ranges() > maxRanges()) {
      gone = gone.highest(maxRanges() - Spans.MAX_SPANS / 2);
    }
  }

  /**
   * Whether some number up to {@link #expiredSeq} may be gone for good, and not in {@link #gone}.
   */
  boolean mayHideExpiries() {
    return gone.ranges() >= Spans.MAX_SPANS || gone.last() < expiredSeq;
  }

  /** Whether some node has seen that message expire, or says that it was replaced. */
  boolean hasEnded(long seq) {
    return gone.contains(seq) || replaced.isExcused(seq);
  }

  /** The highest number that {@link #hasEnded}, or 0. */
  long lastEnded() {
    return Math.max(gone.last(), replaced.lastExcused());
  }

  /** Whether it lacks a message whose expiry {@link #expiredSeq} would not show. */
  boolean awaitsWord() {
    long firstSeq = replaced.firstLacking(extent.ownFromSeq);
    if (firstSeq > expiredSeq) {
      return false;
    }
    Spans numbers = lacking(firstSeq, expiredSeq);
    numbers.removeAll(gone);
    return !numbers.isEmpty();
  }

  /** Those in that range that this node has not had, and has no word of the end of. */
  Spans lacking(long fromSeq, long toSeq) {
    Spans numbers = new Spans();
    long firstSeq = had.firstAbsent(Math.max(fromSeq, extent.ownFromSeq));
    if (firstSeq <= toSeq) {
      numbers.add(firstSeq, toSeq);
      numbers.removeAll(had);
      numbers.removeAll(gaps.expired);
      replaced.removeFrom(numbers);
    }
    return numbers;
  }

  long lastGapArrival() {
    return gaps.raised.values().stream()
        .mapToLong(NavigableSet::last)
        .reduce(lostArrival, Math::max);
  }

  void onLost(long arrival, boolean unread) {
    lostArrival = Math.max(lostArrival, arrival);
    lostUnreadArrival = unread ? Math.max(lostUnreadArrival, arrival) : lostUnreadArrival;
  }

  /** Counts a message in, with a sign of 1, or out, with -1. */
  void count(long seq, int size, int sign) {
    count += sign;
    bytes += (long) sign * size;
    sum ^= mix(id.low() + seq);
  }

  /** A neighbour that may not have its messages compares only how far it knows the feed to go. */
  long fingerprint(boolean withMessages) {
    return withMessages
        ? fingerprintOfNone(expiredSeq)
            ^ sum
            ^ (replaced.areInDoubt() || awaitsWord() ? id.low() : 0)
        : fingerprintOfExtent() ^ (isAllReplaced() ? id.low() : 0);
  }

  /** If so, a device that its list leaves out goes without nothing, and is told that (H11). */
  boolean isAllReplaced() {
    return replaced.canBeAny()
        && count == 0
        && expiredSeq == 0
        && extent.lastSeq > 0
        && replaced.firstLacking(1) > extent.lastSeq;
  }

  private long fingerprintOfExtent() {
    return id.high() ^ extent.addendum.fingerprint() ^ mix(id.low() * extent.lastSeq);
  }

  /** That of a copy without messages, of which that one is the last to have gone. */
  long fingerprintOfNone(long goneSeq) {
    return fingerprintOfExtent() ^ mix(id.low() - goneSeq);
  }

  /** SplitMix64's finalizer. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  byte[] encode(long epochUs) {
    Writer out = new Writer(512);
    header.write(out.blob(author.encode()));
    had.write(out);
    unshared.write(out);
    out.id(latestUs)
        .id(releasedUs)
        .id(count)
        .id(bytes)
        .id(sum)
        .number(expiredSeq)
        .number(mournedSeq);
    out.number(lostArrival)
        .number(lostUnreadArrival)
        .id(activeUs + epochUs)
        .flag(draft)
        .number(isRecounted ? RECOUNTED : 1);
    extent.write(out, epochUs);
    out.flag(beganAlone).id(writer).flag(mayFollowLost).number(lostFileArrival);
    replaced.write(out);
    gone.write(out);
    gaps.write(out, epochUs);
    unordered.write(out);
    repeats.write(out);
    gaps.expiries.forEach(out::number);
    return out.toBytes();
  }

  /** What holds for this run alone, and so is on the disk only while the feed is paged out. */
  byte[] encodeRunState() {
    Writer out = new Writer(32).flag(isHeaderCopied);
    out.flag(isOfFormat2).flag(mayBeStale).flag(mayLackHolders).number(withheldSeq);
    doubted.stream().sorted().forEach(out::text);
    return out.toBytes();
  }

  void readRunState(Reader in) {
    isHeaderCopied = in.flag();
    isOfFormat2 = in.flag();
    mayBeStale = in.flag();
    mayLackHolders = in.flag();
    withheldSeq = in.number();
    while (in.remaining() > 0) {
      doubted.add(in.text());
    }
  }

  static Feed read(Reader in, String group, Authors authors, long epochUs) {
    Credential author = authors.check(in.blob());
    Feed feed = new Feed(group, FeedHeader.read(in), author);
    feed.had.addAll(Spans.readAll(in));
    feed.unshared.addAll(Spans.readAll(in));
    feed.latestUs = in.id();
    feed.releasedUs = in.id();
    feed.count = in.id();
    feed.bytes = in.id();
    feed.sum = in.id();
    feed.expiredSeq = in.number();
    feed.mournedSeq = in.number();
    feed.lostArrival = in.number();
    feed.lostUnreadArrival = in.number();
    feed.activeUs = in.id() - epochUs;
    feed.draft = in.flag();
    feed.isOfFormat2 = in.remaining() == 0;
    feed.isRecounted = !feed.isOfFormat2 && in.number() == RECOUNTED;
    feed.extent.read(in, epochUs);

    if (in.remaining() > 0) {
      feed.beganAlone = in.flag();
      feed.writer = in.id();
      feed.mayFollowLost = in.flag();
      feed.lostFileArrival = in.number();
    }
    feed.replaced.read(in);
    feed.gone = in.remaining() > 0 ? Spans.readAll(in) : feed.gone;
    if (in.remaining() > 0) {
      feed.gaps.read(in, epochUs);
    } else {
      feed.gaps.readFormat3(feed);
    }
    feed.unordered = in.remaining() > 0 ? Spans.readAll(in) : feed.unordered;
    feed.repeats = in.remaining() > 0 ? Spans.readAll(in) : feed.repeats;
    while (in.remaining() > 0) {
      feed.gaps.expiries.add(in.number());
    }
    return feed;
  }
}
