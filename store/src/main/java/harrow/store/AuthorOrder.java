package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.kept.Post;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds a kept message back from clients while an earlier one of its author may still come (H6).
 * Only the word of that author ends the wait or, if it is away, that of all members within reach.
 */
final class AuthorOrder {
  /** A message that one of a higher priority has overtaken mostly comes before this is over. */
  private static final long FIRST_GAP_US = SECOND;

  /** The author is asked again at least this often, since what is awaited may expire there. */
  private static final long LONGEST_GAP_US = 30 * SECOND;

  /** It is also asked in each view that lasts this long. */
  private static final long CALM_US = 2 * SECOND;

  /**
   * One that has expired while it waited stays for this long, so that clients can be told of it.
   */
  static final long READING_US = 10 * SECOND;

  /** The wait for one author's earlier messages. */
  private static final class Wait {
    Search search;

    /** The time of the earliest that has come since the search set its barrier. */
    long laterFromUs = NEVER;

    /** When it first found that members which had gone might yet come back. */
    long unsteadyUs = NEVER;

    final Chain chain = new Chain();

    boolean wasPresent;
    @Nullable Listing listing;

    /** Up to this time its author, or an older build on the way, has said that it cannot list. */
    long unlistedUpToUs;

    /** Whether nobody within reach has the predecessor. An order that is given is for good. */
    boolean awaitsReader;

    /** Whether one came in its view, and so perhaps before the header of its predecessor. */
    boolean cameLive;

    /** Until then, word that its author's disk hangs may be older than the last live one. */
    long doubtsHangUntilUs;

    /** Whether the listing may lack messages to which this device has yet to be added (H11). */
    boolean mayBeLeftOut;

    /** The first that could not be let through, unless it is this node's own and in flight. */
    @Nullable Feed feed;

    @Nullable Post post;
    long askUs;
    long askedIn;
    long gapUs = FIRST_GAP_US;

    Wait(Search search) {
      this.search = search;
    }
  }

  private final String self;
  private final Reach reach;

  private final KeptGaps gaps;
  private final DoubtedRepeats doubts;
  private final Parity parity;
  private final Records records;
  private final PostStorage rows;
  private final Feeds feeds;
  private final Arrivals arrivals;
  private final Omissions omissions;
  private final FarHolders farHolders;
  final Overtaken overtaken;
  private final Forks forks;

  /** The time of each author's latest message that has been let through. */
  private final Map<String, Long> releasedUs = new HashMap<>();

  /** The last view of this run in which each author's earlier ones were out of reach. */
  private final Map<String, Long> givenUpIn = new HashMap<>();

  /** The authors that may have waiting messages. */
  private final Map<String, Wait> waits = new LinkedHashMap<>();

  /** Those of them whose first message may have become free to go. */
  private final Set<String> stirred = new HashSet<>();

  private long dueUs = NEVER;

  AuthorOrder(
      String self,
      Records records,
      Reach reach,
      Feeds feeds,
      Arrivals arrivals,
      Omissions omissions,
      FarHolders farHolders,
      KeptGaps gaps,
      DoubtedRepeats doubts,
      Parity parity) {
    this.parity = parity;
    this.gaps = gaps;
    this.doubts = doubts;
    this.self = self;
    this.reach = reach;
    this.records = records;
    this.feeds = feeds;
    this.arrivals = arrivals;
    this.omissions = omissions;
    this.farHolders = farHolders;
    rows = records.shelf.posts();
    overtaken = new Overtaken(records.shelf);
    forks = new Forks(records, feeds, overtaken);
    feeds.all().forEach(feed -> releasedUs.merge(feed.author.name(), feed.releasedUs, Math::max));
    for (long key : rows.feedsWithWaiting()) {
      if (feeds.find(key) instanceof Feed feed) {
        await(feed.author.name(), 0);
      }
    }
  }

  private Wait await(String author, long patienceUs) {
    long askUs = records.nowUs() + patienceUs;
    Wait wait = waits.computeIfAbsent(author, _ -> new Wait(reach.search()));
    if (wait.askUs == 0) {
      wait.askUs = askUs;
      wait.askedIn = reach.view();
    }
    wait.awaitsReader = false;
    stirred.add(author);
    return wait;
  }

  /** Gives a new message its arrival, or has it wait. */
  long admit(Feed feed, Post post, boolean late, long freshUntilUs) {
    String author = feed.author.name();
    if (waits.containsKey(author)
        || feed.inFlight.contains(post.seq())
        || !follows(feed, post)
        || gaps.skipsAnEnd(feed, post, freshUntilUs)
        || (late && doubts.isInDoubt(feed, post))) {
      Wait wait = await(author, late || post.seq() == 1 ? 0 : FIRST_GAP_US);
      wait.cameLive |= !late;
      wait.laterFromUs = Math.min(wait.laterFromUs, post.timeUs());
      wait.chain.add(feed, post);
      if (!late && reach.isHung(author)) {
        wait.doubtsHangUntilUs = records.nowUs() + HungDisk.LEASE_US;
      }
      return PostStorage.WAITING;
    }
    gaps.beforeTelling(feed, post, freshUntilUs);
    forks.onTurn(feed, post, late, freshUntilUs, releasedUs(author));
    return release(feed, post, true);
  }

  /** Whether all earlier messages of its author have been let through, or are out of reach. */
  private boolean follows(Feed feed, Post post) {
    String author = feed.author.name();
    if (feed.mayFollowLost && post.seq() == 1) {
      return false;
    }
    if (post.timeUs() > releasedUs(author)) {
      long previousUs =
          waits.get(author) instanceof Wait wait ? wait.chain.previousUs(post) : post.previousUs();
      return previousUs <= releasedUs(author)
          && (isOutOfReach(author) || !overtaken.hasAnyBefore(author, post));
    }
    // It was given up for lost, so it has a holder within reach that may have earlier ones too.
    // If it was skipped as replaced, its replacement may be within reach.
    return !overtaken.hasAnyBefore(author, post)
        && !feed.replaced.isExcused(post.seq())
        && (post.previousUs() == 0 || hasArrival(author, post.previousUs()));
  }

  private boolean isOutOfReach(String author) {
    return givenUpIn.get(author) instanceof Long view
        && view == reach.view()
        && !reach.isPresent(author);
  }

  private boolean hasArrival(String author, long timeUs) {
    boolean[] found = {false};
    rows.byTime(
        timeUs - 1,
        Long.MAX_VALUE,
        row -> {
          // Authors follow one clock, so their messages can have the same time.
          found[0] =
              row.timeUs() == timeUs
                  && row.arrival() != PostStorage.WAITING
                  && feeds.find(row.feed()) instanceof Feed feed
                  && feed.author.name().equals(author);
          return !found[0] && row.timeUs() == timeUs;
        });
    return found[0];
  }

  private long releasedUs(String author) {
    return releasedUs.getOrDefault(author, 0L);
  }

  private long release(Feed feed, Post post, boolean unread) {
    long timeUs = post.timeUs();
    if (overtaken.contains(feed.author.name(), timeUs)) {
      overtaken.remove(feed.author.name(), Math.min(post.previousUs(), timeUs - 1), timeUs);
    }
    feed.releasedUs = Math.max(feed.releasedUs, timeUs);
    feeds.touch(feed);
    releasedUs.merge(feed.author.name(), timeUs, Math::max);
    reach.outsiders.onChanged();
    stirred.add(feed.author.name());
    return arrivals.next(unread);
  }

  /** Whether the last offer to outsiders had all that this node has or awaits of that author. */
  boolean isSettled(String author) {
    return !(waits.get(author) instanceof Wait wait && !wait.awaitsReader)
        && !reach.outsiders.hasNews();
  }

  /** A client is reading, so what waited only for lack of one goes now. */
  void onReader() {
    for (Map.Entry<String, Wait> each : List.copyOf(waits.entrySet())) {
      if (each.getValue().awaitsReader) {
        releaseSome(each.getKey(), each.getValue(), each.getValue().laterFromUs);
      }
    }
  }

  /** For each author that has waiting messages, a time that none of them is after. */
  Map<String, Long> lastWaiting() {
    Map<String, Long> times = new HashMap<>();
    waits.keySet().forEach(author -> times.put(author, latestUs(author)));
    return times;
  }

  /** Whether a message up to its author's time, and no longer in flight, awaits an earlier one. */
  boolean awaitsAnyUpTo(Map<String, Long> times) {
    boolean[] found = {false};
    times.forEach((author, upToUs) -> {
      if (!found[0] && waits.get(author) instanceof Wait wait && !wait.awaitsReader) {
        rows.waiting(
            author,
            row -> {
              found[0] =
                  row.timeUs() <= upToUs
                      && feeds.find(row.feed()) instanceof Feed feed
                      && !feed.inFlight.contains(row.seq());
              return !found[0] && row.timeUs() <= upToUs;
            });
      }
    });
    return found[0];
  }

  private long latestUs(String author) {
    return feeds.of(author).stream()
        .mapToLong(each -> each.isFile() ? 0 : each.latestUs)
        .max()
        .orElse(0);
  }

  boolean isWaiting() {
    return !waits.isEmpty();
  }

  boolean isWaiting(String author) {
    return waits.containsKey(author);
  }

  void onListing(String author, Listing.Question asked, @Nullable Listing listing) {
    if (waits.get(author) instanceof Wait wait) {
      wait.listing = listing;
      wait.unlistedUpToUs = listing == null ? asked.upToUs() : 0;
      wait.mayBeLeftOut =
          listing != null
              && listing.omittedAgeMs() != Listing.NONE_OMITTED
              && omissions.mayHaveBelonged(author, records.nowUs() - listing.omittedAgeMs() * MS);
      if (listing != null && listing.whole()) {
        narrow(author, listing);
      }
      stirred.add(author);
    }
  }

  private void narrow(String author, Listing listing) {
    overtaken.narrow(author, listing, timeUs -> hasArrival(author, timeUs));
  }

  /** A message of that feed is no longer in flight. */
  void stir(Feed feed) {
    stirred.add(feed.author.name());
  }

  /** Lets through all of that author's messages that wait for nothing any more. */
  void releaseNow(String author) {
    boolean more = true;
    while (more && waits.get(author) instanceof Wait wait) {
      more = releaseSome(author, wait, 0);
    }
  }

  /** Lets through what may go, and returns when to look again. */
  long advance() {
    long nextUs = NEVER;
    for (Map.Entry<String, Wait> each : List.copyOf(waits.entrySet())) {
      nextUs = Math.min(nextUs, advance(each.getKey(), each.getValue()));
    }
    stirred.retainAll(waits.keySet());
    return nextUs;
  }

  private long advance(String author, Wait wait) {
    long nowUs = records.nowUs();
    boolean doubtsHang = nowUs < wait.doubtsHangUntilUs && reach.isHung(author);
    boolean present = !author.equals(self) && (reach.isPresent(author) || doubtsHang);
    wait.wasPresent = present;
    // A member may never vouch to an outsider, whose wait then ends just before an expiry (H10).
    long endUs = reach.outsiders.areSpent() ? rows.firstDueUsOfWaiting(author) - SECOND : NEVER;
    boolean hasAll = nowUs >= endUs || hasAll(author, wait);
    long allBeforeUs = nowUs >= endUs ? NEVER : hasAll ? wait.laterFromUs : 0;
    if (hasAll && present && wait.listing != null && !wait.listing.whole()) {
      narrow(author, wait.listing);
    }
    boolean givesUp =
        hasAll
            && !present
            && !author.equals(self)
            && (wait.cameLive || feeds.of(author).stream().anyMatch(farHolders::isLacking));
    if (givesUp) {
      endUs = rows.firstDueUsOfWaiting(author) - SECOND;
      allBeforeUs = nowUs >= endUs ? allBeforeUs : 0;
    }
    if ((stirred.remove(author)
            || (wait.feed != null
                && wait.post != null
                && isNext(author, wait, wait.post, allBeforeUs)))
        && releaseSome(author, wait, allBeforeUs)) {
      return nowUs;
    }
    if (givesUp
        && !wait.awaitsReader
        && wait.feed != null) { // Any client that is attached reads after a change.
      feeds.touch(wait.feed);
    }
    wait.awaitsReader = givesUp;
    if (!present || !(wait.feed instanceof Feed feed) || !(wait.post instanceof Post post)) {
      return endUs > nowUs ? endUs : NEVER;
    }
    // The question or its answer may have been lost with a neighbour of an earlier view.
    long againUs = wait.askedIn == reach.view() ? NEVER : reach.enteredUs() + CALM_US;
    if (nowUs >= Math.min(wait.askUs, againUs)) {
      wait.gapUs = nowUs < wait.askUs ? Math.min(wait.gapUs, 2 * CALM_US) : wait.gapUs;
      againUs = NEVER;
      reach.polls.askAuthor(feed, post.seq(), toldUpToUs(author), latestUs(author));
      wait.askedIn = reach.view();
      wait.askUs = nowUs + wait.gapUs;
      wait.gapUs = Math.min(2 * wait.gapUs, LONGEST_GAP_US);
    }
    return Math.min(Math.min(wait.askUs, againUs), doubtsHang ? wait.doubtsHangUntilUs : NEVER);
  }

  /** Whether nobody within reach has more of that author than when the wait's barrier was set. */
  private boolean hasAll(String author, Wait wait) {
    boolean needsHolders = !(wait.wasPresent && wait.unlistedUpToUs == 0) && !author.equals(self);
    if (needsHolders && !reach.isSteady()) {
      wait.unsteadyUs = Math.min(wait.unsteadyUs, records.nowUs());
      if (!reach.isSteady(wait.unsteadyUs)) {
        wait.search = reach.search();
        return false;
      }
    }
    long barriers = wait.search.barriers();
    boolean isOver = wait.search.hasAllOf(author);
    wait.laterFromUs = barriers == wait.search.barriers() ? wait.laterFromUs : NEVER;
    return isOver && !omissions.awaits(author) && !(needsHolders && farHolders.mayHave(author));
  }

  /** No message of that author up to this time is awaited. */
  private long toldUpToUs(String author) {
    return overtaken.firstUs(author).orElse(releasedUs(author));
  }

  /**
   * Whether no holder within reach has an earlier message for this node.
   *
   * @param allBeforeUs this node has all that they have for it before this time
   */
  private boolean isNext(String author, Wait wait, Post post, long allBeforeUs) {
    boolean hasAll = wait.chain.firstUs(post) < allBeforeUs;
    if (!hasAuthorsWord(wait, post.timeUs())) {
      return hasAll;
    }
    // Only the author's listing covers what has yet to go out, since no offer includes that.
    if (overtaken.hasAnyBefore(author, post)) {
      return false;
    }
    if (post.timeUs() <= releasedUs(author)) {
      return hasAll;
    }
    return wait.listing instanceof Listing listing
        && listing.showsNoneBetween(releasedUs(author), wait.chain.firstUs(post))
        && ((listing.whole() && !wait.mayBeLeftOut) || hasAll);
  }

  /** Whether it is for the author to say what comes before that time. */
  private static boolean hasAuthorsWord(Wait wait, long timeUs) {
    return wait.wasPresent && timeUs > wait.unlistedUpToUs;
  }

  /** Returns whether it has stopped only to give other work its turn. */
  private boolean releaseSome(String author, Wait wait, long allBeforeUs) {
    wait.feed = null;
    wait.post = null;
    int messages = 0;
    int bytes = 0;
    // The pages grow, since most looks end at the first message.
    while (messages < Posts.BATCH_ROWS && bytes < Posts.BATCH_BYTES) {
      List<HeldPost> page = firstWaiting(author, messages + 1, Posts.BATCH_BYTES - bytes);
      if (page.isEmpty()) {
        waits.remove(author);
        return false;
      }
      for (HeldPost held : page) {
        if (held.feed().inFlight.contains(held.post().seq())
            || (held.late() && doubts.holds(held.feed(), held.post()))) {
          return false;
        }
        boolean follows =
            follows(held.feed(), held.post())
                && !gaps.skipsAnEnd(held.feed(), held.post(), freshUntilUs(held));
        if (!follows && !maySkipTo(held, wait, allBeforeUs)) {
          stopAt(held, wait, messages > 0);
          return false;
        }
        if (!follows) {
          skipTo(held, wait);
        }
        letThrough(held);
        messages++;
        bytes += held.row().bytes().length;
      }
    }
    return true;
  }

  private List<HeldPost> firstWaiting(String author, int most, int mostBytes) {
    List<HeldPost> page = new ArrayList<>();
    int[] bytes = {0};
    rows.waiting(
        author,
        row -> {
          if (feeds.find(row.feed()) instanceof Feed feed) {
            page.add(HeldPost.of(feed, row));
            bytes[0] += row.bytes().length;
          }
          return page.size() < most && bytes[0] < mostBytes;
        });
    return page;
  }

  private void stopAt(HeldPost held, Wait wait, boolean hasProgressed) {
    String author = held.feed().author.name();
    wait.feed = held.feed();
    wait.post = held.post();
    boolean needsListing =
        wait.listing instanceof Listing listing
            && (overtaken.hasAnyBefore(author, held.post())
                ? hasProgressed || toldUpToUs(author) >= listing.upToUs()
                : wait.chain.firstUs(held.post()) > listing.upToUs());
    if (needsListing) {
      // One that has cleared a stretch has made progress too, though it let nothing through.
      boolean hasCleared = wait.listing != null && toldUpToUs(author) > wait.listing.afterUs();
      wait.listing = null;
      wait.askUs = records.nowUs() + (hasProgressed || hasCleared ? 0 : FIRST_GAP_US);
      wait.gapUs = FIRST_GAP_US;
    }
  }

  /**
   * The author's word shows that it has no earlier one. Those that it does not call replaced or
   * expired it may have lost, so they are sought from the other holders, and else have a gap first.
   */
  private boolean maySkipTo(HeldPost held, Wait wait, long allBeforeUs) {
    String author = held.feed().author.name();
    Post post = held.post();
    if (!isNext(author, wait, post, allBeforeUs)) {
      return false;
    }
    if (wait.listing instanceof Listing listing
        && listing.showsNoneBetween(toldUpToUs(author), wait.chain.firstUs(post))) {
      gaps.excuse(held.feed(), post, freshUntilUs(held), listing);
    }
    return wait.chain.firstUs(post) < allBeforeUs
        || !gaps.skipsUnexplained(held.feed(), post, freshUntilUs(held));
  }

  /** That message is about to be told without an earlier one. */
  private void skipTo(HeldPost held, Wait wait) {
    String author = held.feed().author.name();
    Post post = held.post();
    boolean isOutOfReach = !hasAuthorsWord(wait, post.timeUs()) && !author.equals(self);
    for (Chain.Start start : wait.chain.takeStartsBefore(post)) {
      if (isOutOfReach
          && start.post().timeUs() > releasedUs(author)
          && feeds.find(start.feed()) instanceof Feed its) {
        gaps.beforeSkip(its, start.post(), true);
      }
    }
    gaps.beforeSkip(held.feed(), post, isOutOfReach);
    if (isOutOfReach) {
      givenUpIn.put(author, reach.view());
      if (post.previousUs() > releasedUs(author) && post.previousUs() < post.timeUs()) {
        overtaken.add(author, releasedUs(author), post.previousUs());
      }
    }
  }

  private long freshUntilUs(HeldPost held) {
    return Freshness.load(held.freshness(), records.shelf);
  }

  private void letThrough(HeldPost held) {
    PostStorage.Row row = held.row();
    long freshUntilUs = freshUntilUs(held);
    gaps.beforeTelling(held.feed(), held.post(), freshUntilUs);
    forks.onTurn(
        held.feed(), held.post(), held.late(), freshUntilUs, releasedUs(held.feed().author.name()));
    rows.place(row.feed(), row.seq(), release(held.feed(), held.post(), row.unread()));
    if (row.dueUs() < records.nowUs() + READING_US / 50) {
      long leftUs = held.leftUs(records.nowUs());
      parity.onOutdated(held.feed(), row);
      rows.rewrite(
          row.feed(),
          row.seq(),
          records.nowUs() + leftUs + READING_US,
          HeldPost.asOverdue(row.bytes()));
    }
    dueUs = Math.min(dueUs, row.dueUs());
  }

  /** The first expiry among those that it has let through since this was last asked. */
  long takeDueUs() {
    long firstUs = dueUs;
    dueUs = NEVER;
    return firstUs;
  }
}
