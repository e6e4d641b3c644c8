package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Seniority;
import harrow.store.kept.Addendum;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Raises a gap for kept messages that may have been sent while this device belonged, and that no
 * {@linkplain Amendments addendum} gives it (H11).
 */
final class Omissions {
  /** Once every member has given what it held, an addendum mostly comes within this. */
  private static final long PATIENCE_US = 10 * SECOND;

  /** The wait for one feed's addendum. */
  private static final class Wait {
    /** The recipients that have been given their time. None gets it twice, so the wait ends. */
    final Set<String> witnesses = new HashSet<>();

    final Search search;
    long endUs = NEVER;

    Wait(Search search) {
      this.search = search;
    }
  }

  private final String self;
  private final Posts posts;
  private final Reach reach;

  /** The feeds that have yet to be judged. */
  private final Map<Feed, Wait> open = new LinkedHashMap<>();

  private long ownUs = Seniority.NOT_YET;

  Omissions(String self, Posts posts, Reach reach) {
    this.self = self;
    this.posts = posts;
    this.reach = reach;
    posts.feeds.all().forEach(this::onNews);
  }

  void onNews(Feed feed) {
    if (feed.extent.lastSeq > feed.extent.judgedSeq && !feed.isFile() && !posts.isListed(feed)) {
      open.computeIfAbsent(feed, _ -> new Wait(reach.search()));
    }
  }

  /** A member knows that message to be so old. One that was switched off may have said less. */
  void onAge(Feed feed, long seq, long ageMs) {
    if (seq == feed.extent.lastSeq) {
      long cameUs = posts.records.nowUs() - posts.records.waitedUs();
      feed.extent.lastSentUs = Math.min(feed.extent.lastSentUs, cameUs - ageMs * MS);
    }
  }

  private void askAge(Feed feed) {
    if (isMissed(feed) && feed.extent.lastSeq > 0 && ownUs != Seniority.LONG_AGO) {
      long uptimeUs = posts.records.nowUs() + posts.records.shelf.startedUs();
      reach.polls.askAge(feed, feed.extent.lastSeq, uptimeUs - ownUs);
    }
  }

  /** Whether this device may have belonged, without that author's knowing, by that time. */
  boolean mayHaveBelonged(String author, long byUs) {
    Seniority seniority = posts.feeds.entitlement.belonging().seniority();
    return byUs + posts.records.shelf.startedUs() > seniority.ownUs()
        && !seniority.companions().contains(author);
  }

  /** Whether that author's later messages should wait for earlier ones, or for their gap. */
  boolean awaits(String author) {
    return open.keySet().stream()
        .anyMatch(feed -> feed.author.name().equals(author) && (isMissed(feed) || isComing(feed)));
  }

  private boolean isMissed(Feed feed) {
    long earlierMs =
        posts.mayHold(feed)
                && feed.extent.addendum.entries().get(self) instanceof Addendum.Entry own
            ? own.earlierMs()
            : 0;
    return earlierMs != Addendum.Entry.NO_EARLIER
        && !posts.isListed(feed)
        && !feed.isAllReplaced()
        && mayHaveBelonged(feed.author.name(), feed.extent.lastSentUs - earlierMs * MS);
  }

  private boolean isComing(Feed feed) {
    return posts.mayHold(feed)
        && !feed.isAllReplaced()
        && Math.max(feed.had.last(), feed.expiredSeq) < feed.extent.lastSeq;
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    followOwnJoin();
    // Before its first view the store has not been told since when this device belongs.
    if (open.isEmpty() || posts.feeds.entitlement.belonging().present().isEmpty()) {
      return NEVER;
    }
    long nowUs = posts.records.nowUs();
    for (Feed feed : List.copyOf(open.keySet())) {
      Wait wait = Objects.requireNonNull(open.get(feed));
      if (nowUs >= wait.endUs && !wait.witnesses.containsAll(recipientsInView(feed))) {
        wait.endUs = NEVER;
      }
      if (nowUs >= wait.endUs || !(isMissed(feed) || isComing(feed))) {
        judge(feed);
      } else if (wait.endUs == NEVER && wait.search.isOver()) {
        wait.endUs = nowUs + PATIENCE_US;
        wait.witnesses.addAll(recipientsInView(feed));
        askAge(feed);
      }
    }
    return open.values().stream().mapToLong(each -> each.endUs).min().orElse(NEVER);
  }

  /** The peers may show that this device has belonged for longer than its disk knew (G18). */
  private void followOwnJoin() {
    long latestUs = posts.feeds.entitlement.belonging().seniority().ownUs();
    if (latestUs < ownUs && ownUs != Seniority.NOT_YET) {
      for (Feed feed : posts.feeds.ofMessages()) {
        if (!feed.gaps.raised.containsKey(GapReason.MAY_HAVE_BELONGED) && isMissed(feed)) {
          feed.extent.judgedSeq = 0;
          onNews(feed);
        }
      }
    }
    ownUs = latestUs;
  }

  /** They include its author. No other member can bring an addendum about. */
  private List<String> recipientsInView(Feed feed) {
    Entitlement entitlement = posts.feeds.entitlement;
    return entitlement.belonging().present().entrySet().stream()
        .filter(it ->
            entitlement.lists(feed.header.recipients(), it.getKey(), it.getValue().generation()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Whether its gap stands. What precedes an addendum counts unless it is older than this device.
   */
  boolean stillLacks(Feed feed) {
    boolean isRestOlder =
        posts.mayHold(feed)
            && posts.feeds.entitlement.belonging().seniority().ownUs() != Seniority.NOT_YET
            && !isMissed(feed)
            && !wasOwedToLost(feed);
    return feed.had.firstAbsent(isRestOlder ? posts.firstToHold(feed) : 1)
        <= Math.max(1, feed.extent.judgedSeq);
  }

  private boolean wasOwedToLost(Feed feed) {
    return posts.firstToHold(feed) > 1
        && posts.feeds.entitlement.wasOwedToLost(feed.header.recipients(), self);
  }

  private void judge(Feed feed) {
    open.remove(feed);
    if (feed.equals(posts.feeds.find(feed.key()))) {
      // A holder that has yet to hear of a revocation gives the lost device's to its replacement.
      boolean lacksSome = feed.had.firstAbsent(1) <= Math.max(1, feed.extent.lastSeq);
      if (lacksSome && (wasOwedToLost(feed) || isMissed(feed))) {
        posts.gaps.raise(feed, GapReason.MAY_HAVE_BELONGED);
      }
      feed.extent.judgedSeq = feed.extent.lastSeq;
      posts.feeds.touch(feed);
    }
  }
}
