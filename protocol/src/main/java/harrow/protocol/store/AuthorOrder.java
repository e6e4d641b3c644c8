package harrow.protocol.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.kept.Post;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds a kept message back from clients while an earlier one of its author may still come (H6).
 */
final class AuthorOrder {
  /** The time for a message to come that one of a higher priority has overtaken. */
  private static final long OVERTAKEN_US = 2 * SECOND;

  /** An exchange that has brought nothing for this long is waited for no more. */
  private static final long STALLED_US = 60 * SECOND;

  /** Other work has its turn after so many. */
  private static final int BATCH = 256;

  private record Waiting(Feed feed, long seq, long timeUs, boolean unread) {}

  private final Records records;
  private final PostStorage rows;
  private final Feeds feeds;
  private final Arrivals arrivals;

  /** The time of each author's latest message that has been let through. */
  private final Map<String, Long> releasedUs = new HashMap<>();

  /** The authors that may have waiting messages, and since when. */
  private final Map<String, Long> waitingSinceUs = new LinkedHashMap<>();

  /** Those of them whose first message may have become free to go. */
  private final Set<String> stirred = new HashSet<>();

  private long gainedUs;

  AuthorOrder(Records records, Feeds feeds, Arrivals arrivals) {
    this.records = records;
    this.feeds = feeds;
    this.arrivals = arrivals;
    rows = records.shelf.posts();
    feeds.all().forEach(feed -> releasedUs.merge(feed.author.name(), feed.releasedUs, Math::max));
    for (long key : rows.feedsWithWaiting()) {
      if (feeds.find(key) instanceof Feed feed) {
        await(feed.author.name());
      }
    }
  }

  private void await(String author) {
    waitingSinceUs.putIfAbsent(author, records.nowUs());
    stirred.add(author);
  }

  /** Gives a new message its arrival, or has it wait. */
  long admit(Feed feed, Post post, boolean late, boolean unread) {
    String author = feed.author.name();
    gainedUs = late ? records.nowUs() : gainedUs;
    if (waitingSinceUs.containsKey(author)
        || feed.inFlight.contains(post.seq())
        || !follows(feed, post, 0)) {
      await(author);
      return PostStorage.WAITING;
    }
    return release(feed, post.timeUs(), unread);
  }

  /**
   * Whether the message before it has been let through.
   *
   * @param freedUs the time of the last that is about to be, or 0
   */
  private boolean follows(Feed feed, Post post, long freedUs) {
    long lastUs = Math.max(releasedUs(feed.author.name()), freedUs);
    if (post.timeUs() > lastUs) {
      return post.previousUs() <= lastUs;
    }
    // It was given up for lost, and so the one before it may have been too.
    return post.previousUs() <= freedUs || hasArrival(post.previousUs());
  }

  private boolean hasArrival(long timeUs) {
    boolean[] found = {false};
    rows.byTime(
        timeUs - 1,
        Long.MAX_VALUE,
        row -> {
          found[0] = row.timeUs() == timeUs && row.arrival() != PostStorage.WAITING;
          return false;
        });
    return found[0];
  }

  private long releasedUs(String author) {
    return releasedUs.getOrDefault(author, 0L);
  }

  long release(Feed feed, long timeUs, boolean unread) {
    feed.releasedUs = Math.max(feed.releasedUs, timeUs);
    feeds.touch(feed);
    releasedUs.merge(feed.author.name(), timeUs, Math::max);
    stirred.add(feed.author.name());
    return arrivals.next(unread);
  }

  boolean isWaiting() {
    return !waitingSinceUs.isEmpty();
  }

  /** A message of that feed is no longer in flight. */
  void stir(Feed feed) {
    stirred.add(feed.author.name());
  }

  /** Lets through all of that author's messages that wait for nothing any more. */
  void releaseNow(String author) {
    boolean more = waitingSinceUs.containsKey(author);
    while (more) {
      more = releaseSome(author, false, false);
    }
  }

  /**
   * Lets through what may go, and returns when to look again.
   *
   * @param settled whether this node has all that the members of its view hold
   */
  long advance(boolean settled) {
    long nowUs = records.nowUs();
    long nextUs = NEVER;
    for (String author : List.copyOf(waitingSinceUs.keySet())) {
      long sinceUs = waitingSinceUs.getOrDefault(author, nowUs);
      long givenUpUs = settled ? sinceUs + OVERTAKEN_US : Math.max(sinceUs, gainedUs) + STALLED_US;
      if (stirred.remove(author) || settled || nowUs >= givenUpUs) {
        nextUs = releaseSome(author, settled, nowUs >= givenUpUs) ? nowUs : nextUs;
      }
      nextUs =
          givenUpUs > nowUs && waitingSinceUs.containsKey(author)
              ? Math.min(nextUs, givenUpUs)
              : nextUs;
    }
    stirred.retainAll(waitingSinceUs.keySet());
    return nextUs;
  }

  /** Returns whether it has stopped only to give other work its turn. */
  private boolean releaseSome(String author, boolean settled, boolean givenUp) {
    List<Waiting> free = new ArrayList<>();
    boolean[] more = {false};
    rows.waiting(
        author,
        row -> {
          if (feeds.find(row.feed()) instanceof Feed feed) {
            Post post = HeldPost.of(feed, row).post();
            boolean follows = follows(feed, post, free.isEmpty() ? 0 : free.getLast().timeUs);
            // What came before a feed's first message may have been for other recipients.
            more[0] =
                free.size() == BATCH
                    || feed.inFlight.contains(row.seq())
                    || !(follows || givenUp || (settled && row.seq() == 1));
            if (!more[0]) {
              free.add(new Waiting(feed, row.seq(), row.timeUs(), row.unread()));
            }
          }
          return !more[0];
        });
    for (Waiting each : free) {
      rows.place(each.feed.key(), each.seq, release(each.feed, each.timeUs, each.unread));
    }
    if (!more[0]) {
      waitingSinceUs.remove(author);
    } else if (!free.isEmpty() && free.size() < BATCH) {
      waitingSinceUs.put(author, records.nowUs());
    }
    return free.size() == BATCH;
  }
}
