package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * An author's word on which messages it has for one member between two times, those that have yet
 * to go out included (H6).
 *
 * @param whole whether the author has caught up, and so knows that its disk lacks none
 * @param omittedAgeMs the age of its last message whose list leaves that member out (H11)
 * @param fates by the nonces of its feeds
 */
record Listing(
    long afterUs,
    long upToUs,
    boolean whole,
    NavigableSet<Long> times,
    long omittedAgeMs,
    Map<Long, Fates> fates) {
  /** So many fit a piece. */
  private static final int MAX_TIMES = 128;

  static final long NONE_OMITTED = LiveRecord.MAX_AGE_MS;

  record Question(String asker, long afterUs, long upToUs) {
    /** Asks for no listing, but who knows the polled message to be older than that (H11). */
    static Question ofAge(String asker, long ageUs) {
      return new Question(asker, Math.max(1, ageUs), 0);
    }

    /** Asks for no listing, but whether the polled message is surely a repeat (H14). */
    static Question ofRepeat(String asker) {
      return new Question(asker, 0, 0);
    }

    boolean isOfRepeat() {
      return upToUs == 0 && afterUs == 0;
    }

    boolean isOfListing() {
      return upToUs > 0;
    }

    boolean isOfAge() {
      return upToUs == 0 && afterUs > 0;
    }

    void write(Writer out) {
      out.text(asker).number(afterUs).number(upToUs);
    }

    static Question read(Reader in) {
      return new Question(in.text(), in.number(), in.number());
    }
  }

  static Listing of(Posts posts, String self, Question asked, boolean whole) {
    NavigableSet<Long> times = new TreeSet<>();
    long upToUs = asked.upToUs;
    long omittedAgeMs = NONE_OMITTED;
    for (Feed feed : posts.feeds.of(self)) {
      long firstSeq = posts.feeds.entitlement.firstAdmitted(feed, asked.asker);
      if (!feed.isFile()
          && firstSeq > 1
          && feed.extent.lastSeq > 0
          && feed.latestUs > asked.afterUs) {
        omittedAgeMs = Math.min(omittedAgeMs, feed.extent.ageMs(posts.records.nowUs()));
      }
      if (!feed.isFile()
          && feed.count > 0
          && feed.latestUs > asked.afterUs
          && posts.feeds.mayGive(feed, asked.asker)) {
        long afterUs = Math.max(asked.afterUs, feed.header.baseUs() - 1);
        int most = times.size() + MAX_TIMES;
        posts.rows.between(
            feed.key(),
            afterUs,
            Math.min(upToUs, feed.latestUs),
            row -> {
              if (row.seq() >= firstSeq && willCome(posts, HeldPost.of(feed, row))) {
                times.add(row.timeUs());
              }
              return times.size() <= most;
            });
      }
      feed.replacedInFlight.forEach((seq, timeUs) -> {
        if (seq >= firstSeq && timeUs > asked.afterUs && timeUs <= asked.upToUs) {
          times.add(timeUs);
        }
      });
      while (times.size() > MAX_TIMES) {
        upToUs = Math.min(upToUs, times.removeLast() - 1);
      }
    }
    return new Listing(
        asked.afterUs, upToUs, whole, times, omittedAgeMs, Fates.of(posts, self, asked));
  }

  private static boolean willCome(Posts posts, HeldPost held) {
    return (held.leftUs(posts.records.nowUs()) > 0
            || held.feed().inFlight.contains(held.post().seq()))
        && !posts.keys.isBuried(held.feed(), held.post());
  }

  boolean covers(long fromUs, long toUs) {
    return afterUs <= fromUs && toUs <= upToUs;
  }

  boolean showsNoneBetween(long fromUs, long toUs) {
    return covers(fromUs, toUs) && !(times.higher(fromUs) instanceof Long next && next < toUs);
  }

  void write(Writer out) {
    out.number(afterUs).number(upToUs).flag(whole).number(times.size());
    long lastUs = afterUs;
    for (long timeUs : times) {
      out.number(timeUs - lastUs);
      lastUs = timeUs;
    }
    Fates.write(fates, out);
    if (omittedAgeMs != NONE_OMITTED) {
      out.number(omittedAgeMs);
    }
  }

  static Listing read(Reader in) {
    long afterUs = in.number();
    long upToUs = in.number();
    boolean whole = in.flag();
    NavigableSet<Long> times = new TreeSet<>();
    long timeUs = afterUs;
    for (int left = in.upTo(MAX_TIMES); left > 0; left--) {
      timeUs += in.number();
      times.add(timeUs);
    }
    Map<Long, Fates> fates = Fates.read(in);
    long omittedAgeMs = in.remaining() == 0 ? NONE_OMITTED : LiveRecord.readAgeMs(in);
    return new Listing(afterUs, upToUs, whole, times, omittedAgeMs, fates);
  }
}
