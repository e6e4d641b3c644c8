package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.store.GapReason.DAMAGED;
import static harrow.store.GapReason.EXPIRED;
import static harrow.store.GapReason.OUT_OF_REACH;
import static harrow.store.GapReason.PENDING;
import static harrow.store.GapReason.REVOKED;

import harrow.store.kept.Lineage;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Raises a gap for every kept message that this device is owed and that its readers go without,
 * with a reason that is known to be true (H12).
 */
final class KeptGaps {
  /** A message of that feed, and a time after which it was sent. */
  private record Told(long feed, long sentFromUs) {}

  private final Posts posts;
  private final Reach reach;

  /** The feeds that may be owed a gap once the members have given all, with that wait. */
  private final Map<Feed, Search> open = new LinkedHashMap<>();

  /** For each author, the youngest message that this run has told. */
  private final Map<String, Told> youngest = new HashMap<>();

  KeptGaps(Posts posts, Reach reach) {
    this.posts = posts;
    this.reach = reach;
    for (Feed feed : posts.feeds.ofMessages()) {
      if (feed.expiredSeq > feed.mournedSeq
          || feed.gaps.passedSeq > feed.gaps.judgedSeq
          || !newlyExpired(feed).isEmpty()) {
        onNews(feed);
      }
    }
    onRevocation();
  }

  /** What is lacking of a revoked author will not come any more. */
  void onRevocation() {
    for (Feed feed : posts.feeds.ofMessages()) {
      if (posts.feeds.isVoid(feed)
          && !isRevokedInstead(feed)
          && !lacking(feed, 1, feed.extent.lastSeq).isEmpty()) {
        onNews(feed);
      }
    }
  }

  /** Some of that feed's messages can no longer be given. */
  void onNews(Feed feed) {
    open.computeIfAbsent(feed, _ -> reach.search());
  }

  /**
   * That message is about to be told without its predecessor.
   *
   * @param isOutOfReach false if its author has said that it has none for this node before it
   */
  void beforeSkip(Feed feed, Post post, boolean isOutOfReach) {
    pass(feed, post.seq() - 1);
    if (isOutOfReach
        && post.lineage() != null
        && post.lineage().previous() instanceof Lineage.Ref ref) {
      if (posts.feeds.find(ref.of(feed.author.name())) instanceof Feed its) {
        pass(its, ref.seq());
      } else {
        feed.gaps.unknown = ref;
        raise(feed, OUT_OF_REACH);
      }
    }
    for (Feed each : posts.feeds.of(feed.author.name())) {
      if (isOutOfReach) {
        pass(each, each.extent.lastSeq);
      }
      if (open.containsKey(each)) {
        judge(each, isOutOfReach);
      }
    }
  }

  /** Takes the author's word for what that message skips, none of which it has listed. */
  void excuse(Feed feed, Post post, long freshUntilUs, Listing listing) {
    for (Feed each : posts.feeds.of(feed.author.name())) {
      if (!(listing.fates().get(each.header.nonce()) instanceof Fates fates)) {
        continue;
      }
      var _ = posts.onExpired(each, fates.expired());
      long endSeq = each.equals(feed) ? post.seq() - 1 : endBefore(each, feed, post, freshUntilUs);
      if (each.replaced.canBeAny() && !each.gaps.raised.containsKey(DAMAGED)) {
        long firstSeq = Math.max(each.gaps.passedSeq + 1, fates.firstSeq());
        posts.onReplaced(each, lacking(each, firstSeq, Math.min(endSeq, fates.lastSeq())));
      }
    }
  }

  /**
   * Whether that message skips one of which there is no word. It may although it follows one that
   * has been told, since that may be of another feed, or its author's disk may have lost later
   * ones.
   */
  boolean skipsAnEnd(Feed feed, Post post, long freshUntilUs) {
    for (Feed other : posts.feeds.of(feed.author.name())) {
      long endSeq = endBefore(other, feed, post, freshUntilUs);
      if (endSeq > other.gaps.passedSeq && lacksWordUpTo(other, endSeq)) {
        return true;
      }
    }
    return false;
  }

  /** Whether telling that message now would raise a gap for lack of word of an earlier one. */
  boolean skipsUnexplained(Feed feed, Post post, long freshUntilUs) {
    if (post.lineage() instanceof Lineage lineage
        && lineage.previous() instanceof Lineage.Ref ref
        && posts.feeds.find(ref.of(feed.author.name())) == null) {
      return true;
    }
    for (Feed each : posts.feeds.of(feed.author.name())) {
      long endSeq = each.equals(feed) ? post.seq() - 1 : endBefore(each, feed, post, freshUntilUs);
      if (lacksWordUpTo(each, Math.max(endSeq, each.gaps.passedSeq))) {
        return true;
      }
    }
    return false;
  }

  private boolean lacksWordUpTo(Feed feed, long endSeq) {
    Spans numbers = lacking(feed, feed.gaps.judgedSeq + 1, endSeq);
    numbers.removeAll(feed.gone);
    return !numbers.isEmpty();
  }

  /** That message is about to be told, whether or not it has waited. */
  void beforeTelling(Feed feed, Post post, long freshUntilUs) {
    String author = feed.author.name();
    for (Feed other : posts.feeds.of(author)) {
      if (pass(other, endBefore(other, feed, post, freshUntilUs))) {
        judge(other, false);
      }
    }
    youngest.merge(
        author,
        new Told(feed.key(), sentFromUs(post, freshUntilUs)),
        (one, other) -> one.sentFromUs > other.sentFromUs ? one : other);
  }

  /** That feed goes further than was known, and perhaps a later message has been told. */
  void onExtent(Feed feed) {
    // Within a feed the numbers decide. Ages are out by as long as this node has stood still.
    if (!feed.isFile()
        && youngest.get(feed.author.name()) instanceof Told told
        && told.feed != feed.key()
        && feed.extent.lastSentUs < told.sentFromUs
        && lacksUpTo(feed, feed.extent.lastSeq)) {
      pass(feed, feed.extent.lastSeq);
    }
  }

  /**
   * The last number of a feed that is surely older than that message, if it is lacking, or else 0.
   * Their numbers show that, or their ages, or the message names it.
   */
  private long endBefore(Feed feed, Feed nextsFeed, Post next, long freshUntilUs) {
    long endSeq = 0;
    if (feed.equals(nextsFeed)) {
      endSeq = next.seq() - 1;
    } else if (feed.extent.lastSentUs < sentFromUs(next, freshUntilUs)) {
      endSeq = feed.extent.lastSeq;
    } else if (next.lineage() instanceof Lineage lineage
        && lineage.previous() instanceof Lineage.Ref ref
        && ref.nonce() == feed.header.nonce()) {
      endSeq = ref.seq();
    }
    return lacksUpTo(feed, endSeq) ? endSeq : 0;
  }

  /** What was damaged here has had its gap, and may have been told. */
  private static boolean lacksUpTo(Feed feed, long endSeq) {
    return endSeq > 0 && !feed.had.contains(endSeq) && !feed.gaps.raised.containsKey(DAMAGED);
  }

  private long sentFromUs(Post post, long freshUntilUs) {
    return Freshness.sentFromUs(freshUntilUs, post.body().keepS() * SECOND, posts.records.nowUs());
  }

  /** Returns whether that skips any for the first time. */
  private boolean pass(Feed feed, long seq) {
    boolean skips =
        seq > feed.gaps.passedSeq && !lacking(feed, feed.gaps.passedSeq + 1, seq).isEmpty();
    if (skips) {
      feed.gaps.passedSeq = seq;
      posts.feeds.touch(feed);
      onNews(feed);
    }
    return skips;
  }

  /** A reader that has yet to pass that arrival will find nothing there. */
  void onDamaged(Feed feed, long arrival) {
    if (arrival > 0) {
      feed.gaps.raise(DAMAGED, arrival);
    }
  }

  void advance() {
    for (Feed feed : List.copyOf(open.keySet())) {
      String author = feed.author.name();
      if (!posts.order.isWaiting(author)
          && open.get(feed) instanceof Search search
          && search.hasAllOf(author)) {
        judge(feed, true);
      }
    }
  }

  /**
   * Raises the gaps that are due for a feed.
   *
   * @param hasAll whether no holder within reach has more of it, or more to say of it
   */
  private void judge(Feed feed, boolean hasAll) {
    if (!feed.equals(posts.feeds.find(feed.key()))) {
      open.remove(feed);
      return;
    }
    mourn(feed);
    FeedGaps gaps = feed.gaps;
    boolean isVoid = posts.feeds.isVoid(feed);
    if (hasAll || !feed.mayHideExpiries()) {
      open.remove(feed);
      gaps.passedSeq = Math.max(gaps.passedSeq, feed.mayHideExpiries() ? feed.expiredSeq : 0);
      feed.mournedSeq = feed.expiredSeq;
    }
    gaps.passedSeq = Math.max(gaps.passedSeq, isVoid ? feed.extent.lastSeq : 0);
    boolean isNewlyVoid = isVoid && !gaps.raised.containsKey(REVOKED);
    if (!lacking(feed, isNewlyVoid ? 1 : gaps.judgedSeq + 1, gaps.passedSeq).isEmpty()) {
      raise(feed, isVoid ? REVOKED : OUT_OF_REACH);
    }
    gaps.judgedSeq = gaps.passedSeq;
    posts.feeds.touch(feed);
  }

  /** Raises the gap for the lacking messages that are known to have expired. */
  void mourn(Feed feed) {
    Spans expired = newlyExpired(feed);
    if (!expired.isEmpty()) {
      feed.gaps.expired.addAll(expired);
      feed.gaps.expired = feed.gaps.expired.highest(feed.maxRanges());
      long arrival = posts.arrivals.next(true);
      FeedGaps.addTo(feed.gaps.expiries, arrival);
      feed.onLost(arrival, true);
      posts.feeds.touch(feed);
    }
  }

  void raise(Feed feed, GapReason reason) {
    feed.gaps.raise(reason, posts.arrivals.next(true));
    posts.feeds.touch(feed);
  }

  private Spans newlyExpired(Feed feed) {
    Spans numbers = lacking(feed, 1, feed.gone.last());
    Spans unproved = numbers.copy();
    unproved.removeAll(feed.gone);
    numbers.removeAll(unproved);
    return numbers;
  }

  /** The same as {@link Feed#lacking}, if this device is owed them. */
  Spans lacking(Feed feed, long fromSeq, long toSeq) {
    Spans numbers = feed.lacking(fromSeq, toSeq);
    return numbers.isEmpty() || posts.mayHold(feed) ? numbers : new Spans();
  }

  /** Whether a reader that has had those of a feed still goes without some for that reason. */
  boolean stillHolds(Feed feed, GapReason reason, Spans had) {
    long lastSeq = reason == DAMAGED ? feed.extent.lastSeq : feed.gaps.passedSeq;
    Spans numbers = lacking(feed, 1, lastSeq);
    numbers.removeAll(had);
    return switch (reason) {
      case MAY_HAVE_BELONGED -> posts.omissions.stillLacks(feed);
      case OUT_OF_REACH -> (!numbers.isEmpty() && !isRevokedInstead(feed)) || lacksUnknown(feed);
      case EXPIRED, REVOKED, DAMAGED, PENDING -> !numbers.isEmpty();
    };
  }

  private static boolean isRevokedInstead(Feed feed) {
    return feed.gaps.raised.containsKey(REVOKED);
  }

  private boolean lacksUnknown(Feed feed) {
    return feed.gaps.unknown instanceof Lineage.Ref ref
        && !(posts.feeds.find(ref.of(feed.author.name())) instanceof Feed its
            && lacking(its, ref.seq(), ref.seq()).isEmpty());
  }

  /** Why this node lacks some of a feed at present, whether or not that has had a gap. */
  Set<GapReason> reasonsNow(Feed feed) {
    Set<GapReason> reasons = EnumSet.noneOf(GapReason.class);
    Spans none = new Spans();
    feed.gaps.raised.keySet().stream()
        .filter(reason -> stillHolds(feed, reason, none))
        .forEach(reasons::add);
    Spans rest =
        lacking(feed, feed.gaps.judgedSeq + 1, Math.max(feed.extent.lastSeq, feed.gaps.passedSeq));
    rest.removeAll(feed.gone);
    if (!rest.isEmpty() && !reasons.contains(DAMAGED)) {
      reasons.add(posts.feeds.isVoid(feed) ? REVOKED : PENDING);
    }
    if (!feed.gaps.expired.isEmpty() || !newlyExpired(feed).isEmpty()) {
      reasons.add(EXPIRED);
    }
    return reasons;
  }
}
