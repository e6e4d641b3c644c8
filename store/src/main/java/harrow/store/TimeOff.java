package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Counts towards a message's expiry the time for which its holders were switched off (H9). That
 * takes two signs: this node's wall clock, and a member that has seen the message end. Alone, the
 * clock may merely have been set, and the member may lie.
 */
final class TimeOff {
  /** A smaller difference between the wall clock and the time counted is not worth a write. */
  private static final long STEP_US = 2 * SECOND;

  private final Posts posts;
  private final Records records;

  /** The feeds whose rows are to be looked at, each from that number on. */
  private final SequencedMap<Feed, Long> unchecked = new LinkedHashMap<>();

  private long wallLeadUs;

  TimeOff(Posts posts) {
    this.posts = posts;
    records = posts.records;
  }

  /** Takes a neighbour's word that those have expired, and returns whether it was news. */
  boolean onExpired(Feed feed, Spans numbers) {
    boolean isNews = feed.onGone(numbers);
    if (isNews) {
      posts.feeds.touch(feed);
      posts.gaps.onNews(feed);
      onEnded(feed);
    }
    return isNews;
  }

  /** There is word that some of its messages have expired or were replaced. */
  void onEnded(Feed feed) {
    if (feed.mayBeStale && feed.lastEnded() > 0) {
      unchecked.put(feed, 1L);
    }
  }

  /**
   * The time left of a message that is known to have expired somewhere, and is offered with that.
   */
  long leftUs(Post post, long offeredUs) {
    return Math.clamp(
        post.sentUs() + post.body().keepS() * SECOND - records.wallUs(), 0, offeredUs);
  }

  /** Does a batch, and returns whether more are left. */
  boolean advance() {
    long leadUs = records.wallUs() - records.nowUs();
    if (Math.abs(leadUs - wallLeadUs) > STEP_US) {
      wallLeadUs = leadUs;
      posts.feeds.ofMessages().forEach(this::review);
    }
    if (unchecked.pollFirstEntry() instanceof Map.Entry<Feed, Long> next) {
      check(next.getKey(), next.getValue());
    }
    return !unchecked.isEmpty();
  }

  private void review(Feed feed) {
    feed.mayBeStale =
        feed.count > 0
            && !feed.isFile()
            && page(feed, 1, Long.MAX_VALUE, 1).stream()
                .anyMatch(first -> isLaterThan(first, wallDueUs(first)));
    onEnded(feed);
  }

  private void check(Feed feed, long fromSeq) {
    // The page begins with the last row of the one before, which its next may have to prove.
    List<HeldPost> page = page(feed, fromSeq, feed.lastEnded() + 1, Posts.BATCH_ROWS);
    long unprovedUntilUs = Long.MIN_VALUE;
    for (HeldPost held : page) {
      long dueUs = Math.max(wallDueUs(held), unprovedUntilUs);
      if (feed.hasEnded(held.post().seq()) && isLaterThan(held, dueUs)) {
        posts.expireAt(held.row(), dueUs, held.row().bytes());
      } else {
        dueUs = held.row().dueUs();
      }
      unprovedUntilUs = held.post().isSigned() ? Long.MIN_VALUE : dueUs;
    }
    if (page.size() > 1) {
      unchecked.put(feed, page.getLast().post().seq());
    }
  }

  private static boolean isLaterThan(HeldPost held, long dueUs) {
    return !held.overdue() && held.row().dueUs() > dueUs + STEP_US;
  }

  /** It goes by the time of arrival, so that no other device's clock counts. */
  private long wallDueUs(HeldPost held) {
    long heldUs = records.wallUs() - held.receivedUs();
    return records.nowUs() + held.post().body().keepS() * SECOND - heldUs;
  }

  private List<HeldPost> page(Feed feed, long fromSeq, long toSeq, int most) {
    List<HeldPost> page = new ArrayList<>();
    int[] bytes = {0};
    posts.rows.inFeed(
        feed.key(),
        fromSeq,
        toSeq,
        row -> {
          bytes[0] += row.bytes().length;
          return page.add(HeldPost.of(feed, row))
              && page.size() < most
              && bytes[0] < Posts.BATCH_BYTES;
        });
    return page;
  }
}
