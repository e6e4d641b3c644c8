package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Spans;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * An author's word on what has become of the latest numbers of one feed. It comes with a {@link
 * Listing}, so that whoever skips those need not wait for an exchange to know why (H12).
 *
 * @param firstSeq from this number to the last, what it does not hold was replaced
 * @param expired the last few ranges that have expired
 */
record Fates(long firstSeq, long lastSeq, Spans expired) {
  /** So many fit a piece, beside the times of a listing. The exchange brings word of the rest. */
  private static final int MAX_FEEDS = 6;

  private static final int MAX_RANGES = 3;

  /** By their nonces, for this node's own latest feeds. */
  static Map<Long, Fates> of(Posts posts, String self, Listing.Question asked) {
    List<Feed> latest =
        posts.feeds.of(self).stream()
            .filter(feed -> feed.latestUs > asked.afterUs() && !feed.had.isEmpty())
            .filter(feed -> posts.feeds.mayGive(feed, asked.asker()))
            .sorted(Comparator.comparingLong(feed -> -feed.latestUs))
            .limit(MAX_FEEDS)
            .toList();
    Map<Long, Spans> expired = new HashMap<>();
    latest.forEach(feed -> expired.put(feed.key(), feed.gone.highest(MAX_RANGES)));
    long nowUs = posts.records.nowUs();
    Predicate<PostStorage.Row> noteIfOver =
        row -> {
          if (expired.get(row.feed()) instanceof Spans numbers
              && posts.feeds.find(row.feed()) instanceof Feed feed
              && !feed.inFlight.contains(row.seq())
              && HeldPost.of(feed, row).leftUs(nowUs) == 0) {
            numbers.add(row.seq());
          }
          return true;
        };
    // Some are held beyond their time: for readers, until the next sweep, or for their turn.
    posts.rows.dueBy(nowUs + AuthorOrder.READING_US, noteIfOver);
    if (posts.rows.firstDueUsOfWaiting(self) <= nowUs) {
      posts.rows.waiting(self, noteIfOver);
    }
    Map<Long, Fates> all = new TreeMap<>();
    for (Feed feed : latest) {
      all.put(feed.header.nonce(), of(feed, expired.getOrDefault(feed.key(), new Spans())));
    }
    return all;
  }

  private static Fates of(Feed feed, Spans expired) {
    long lostSeq = Math.max(feed.expiredSeq, expired.last());
    long firstSeq = Math.max(lostSeq + 1, feed.had.highest(1).nextPresent(0));
    boolean hasAny = feed.replaced.canBeAny() && firstSeq <= feed.had.last();
    return new Fates(
        hasAny ? firstSeq : 1, hasAny ? feed.had.last() : 0, expired.highest(MAX_RANGES));
  }

  static void write(Map<Long, Fates> all, Writer out) {
    out.number(all.size());
    all.forEach((nonce, each) ->
        each.expired.write(out.id(nonce).number(each.firstSeq).number(each.lastSeq)));
  }

  static Map<Long, Fates> read(Reader in) {
    Map<Long, Fates> all = new TreeMap<>();
    for (int left = in.upTo(MAX_FEEDS); left > 0; left--) {
      all.put(in.id(), new Fates(in.upTo(Spans.MAX_SEQ), in.upTo(Spans.MAX_SEQ), Spans.read(in)));
    }
    return all;
  }
}
