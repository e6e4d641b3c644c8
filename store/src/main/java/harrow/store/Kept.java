package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.store.kept.Digest;
import harrow.store.kept.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kept messages of one {@link Replica}. Any call may throw {@link StorageFailure}. */
public final class Kept {

  /**
   * What the node's own thread needs to know without asking.
   *
   * @param hasUnread whether some consumer may be owed something
   * @param soleHolder whether some message of this node's own may be on no other disk
   * @param soleWitness whether one has expired of which no other device may know
   */
  public record Summary(
      long messages, long bytes, boolean hasUnread, boolean soleHolder, boolean soleWitness) {
    public static final Summary NONE = new Summary(0, 0, false, false, false);
  }

  /** All that mirrors the disk, and so is thrown away when a transaction fails. */
  private record Loaded(Posts posts, PostWriter writer, Receipts receipts) {}

  final ReceiptPolls polls;
  final Reach reach;
  final Outsiders outsiders;
  final Recovery recovery;
  final Bypass bypass = new Bypass();
  final Recollection recollection;
  private final LiveIntake live;
  private final Replicas.Context context;
  private final Records records;
  private final Exchange exchange;

  private Belonging belonging = Belonging.UNKNOWN;
  private @Nullable Loaded loaded;

  private boolean changed;
  private boolean owesReview;

  private boolean isEverybodyHere;
  private boolean knowsAll;

  Kept(Replicas.Context context, Records records, Exchange exchange) {
    this.context = context;
    this.records = records;
    this.exchange = exchange;
    polls = new ReceiptPolls(context.identity(), records, exchange, new PollClient());
    outsiders = new Outsiders(context, records, this);
    live = new LiveIntake(this, records, exchange);
    recovery = new Recovery(this, exchange);
    reach = new Reach(records, exchange, outsiders, polls, () -> belonging);
    recollection = new Recollection(records, exchange, reach, () -> belonging);
  }

  private final class PollClient implements ReceiptPolls.Client {
    @Override
    public void onReceipt(Digest feed, long askedSeq, Receipt receipt) {
      receipts().onReceipt(feed, askedSeq, receipt);
      posts().farHolders.onReceipt(feed, receipt);
    }

    @Override
    public void onListing(Digest id, Listing.Question asked, @Nullable Listing listing) {
      if (posts().feeds.find(id) instanceof Feed feed) {
        posts().order.onListing(feed.author.name(), asked, listing);
      }
    }

    @Override
    public long ageMsOf(Digest id, long seq) {
      return posts().feeds.find(id) instanceof Feed feed && feed.extent.lastSeq >= Math.max(1, seq)
          ? feed.extent.ageMs(posts().records.nowUs())
          : 0;
    }

    @Override
    public void onAge(Digest id, long seq, long ageMs) {
      if (posts().feeds.find(id) instanceof Feed feed) {
        posts().omissions.onAge(feed, seq, ageMs);
      }
    }

    @Override
    public Optional<Boolean> isSurelyRepeat(Digest id, long seq) {
      return posts().feeds.find(id) instanceof Feed feed && feed.had.contains(seq)
          ? Optional.of(
              posts().find(feed, seq) instanceof HeldPost held
                  && posts().repeats.isSurelyRepeat(feed, held.post()))
          : Optional.empty();
    }

    @Override
    public void onRepeat(Digest id, long seq, String member, boolean isSure) {
      posts().doubts.onWord(id, seq, member, isSure);
    }

    @Override
    public @Nullable Listing answer(Listing.Question question) {
      try {
        return recovery.answer(question);
      } catch (StorageFailure _) {
        // The asker must hear of it, and a failed transaction would say nothing.
        return null;
      }
    }
  }

  private Loaded loaded() {
    if (loaded == null) {
      Posts posts = new Posts(context, records, reach, recollection, () -> belonging);
      DoubtedRows.rewrite(posts);
      live.onLoaded(posts.feeds);
      loaded =
          new Loaded(
              posts,
              new PostWriter(context, posts, recovery::footing),
              new Receipts(context.identity().name(), posts, exchange, polls));
      changed |= !posts.feeds.isEmpty();
    }
    return loaded;
  }

  Posts posts() {
    return loaded().posts;
  }

  /** See {@link Caches}. */
  Stream<SequencedCollection<?>> caches() {
    return Stream.of(
        live.recent.deliveries,
        polls.cache(),
        loaded == null ? List.of() : loaded.posts.feeds.entitlement.cache());
  }

  public int feedsInMemory() {
    return loaded == null ? 0 : loaded.posts.feeds.inMemory();
  }

  /** See {@link FeedPager}. It pages out the feeds of files, or else those of messages. */
  void pageOut(boolean files) {
    if (loaded != null) {
      loaded.posts.feeds.pageOut(files, context.storage().hasRoom());
      loaded.receipts.onPagedOut();
    }
  }

  void forgetUnheldFeeds() {
    if (loaded != null) {
      loaded.posts.feeds.forgetUnheld();
    }
  }

  public LiveIntake live() {
    return live;
  }

  Belonging belonging() {
    return belonging;
  }

  public PostWriter writer() {
    return loaded().writer;
  }

  public Tokens tokens() {
    return posts().tokens;
  }

  public PostReader reader() {
    return new PostReader(posts());
  }

  public Receipts receipts() {
    return loaded().receipts;
  }

  public void onBelonging(Belonging latest) {
    boolean differs = !latest.generations().equals(belonging.generations());
    boolean othersLeft = !latest.left().equals(belonging.left());
    belonging = latest;
    latest.present().values().stream()
        .map(Belonging.Present::credential)
        .filter(Objects::nonNull)
        .forEach(records.successors::learn);
    isEverybodyHere = latest.present().keySet().containsAll(latest.generations().keySet());
    if (othersLeft) {
      onHoldersLost();
    }
    bypass.forget();
    if (differs && loaded != null && !loaded.posts.feeds.isEmpty()) {
      changed = true;
      exchange.announce();
    }
  }

  /** The register has been complete (G6). A newcomer's may at first lack those who are away. */
  public void onKnowsAll() {
    knowsAll = true;
  }

  /** What that device has signed for does not count as on another disk until it signs again. */
  public void onRestarted(String device) {
    posts()
        .feeds
        .allOf(context.identity().name())
        .forEach(feed -> {
          feed.doubted.add(device);
          feed.mayLackHolders = true;
        });
    owesReview = true;
  }

  /** Whether any other device is known to belong. */
  boolean hasFellows() {
    return belonging.generations().keySet().stream()
        .anyMatch(name -> !name.equals(context.identity().name()));
  }

  /** Some devices have left, or have been revoked. */
  void onHoldersLost() {
    bypass.forget();
    owesReview = true;
  }

  /** See {@link Bulk.Listener#onOutsiders}. */
  public void onOutsiders(boolean isMember, List<Bulk.Outsider> latest) {
    outsiders.onOutsiders(isMember, latest);
  }

  void onView() {
    live.recent.reach(RecentlyLive.Place.NONE);
    reach.onView();
    outsiders.vouching.onChanged();
    recollection.onView();
  }

  void onLeft() {
    reach.onLeft();
    recollection.onLeft();
  }

  void onNeighbours() {
    reach.onNeighbours();
    polls.onNeighbours();
    if (loaded != null) {
      loaded.receipts.onNeighbours();
    }
  }

  /**
   * The fingerprint of any range, of records or of feeds, as it is compared with that neighbour.
   */
  long fingerprint(Range range, String neighbour) {
    return Feeds.covers(range)
        ? posts().feeds.fingerprint(range, neighbour)
        : records.shelf.fingerprint(range);
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    Posts posts = posts();

    if (owesReview) {
      owesReview = false;
      receipts().reviewHolders();
      posts.gaps.onRevocation();
      changed |= !posts.feeds.isEmpty();
    }
    if (posts.takeDamage()) {
      exchange.onDamage();
      return nowUs;
    }
    if (reach.takeRefetch()) {
      outsiders.fetchAgain();

      exchange.fetchAgain();
      return nowUs;
    }
    if (isEverybodyHere && exchange.isMember() && (knowsAll || !records.clock.hasGoneBack())) {
      // A wall clock may have been set right, and now there is no other side to leap ahead of (X2).
      long wallUs = context.storage().wallUs() - SECOND;
      boolean leaps = wallUs - records.clock.nowUs() > SECOND;
      records.clock.advanceTo(wallUs);
      if (leaps) {
        // The exchange has had its turn, and must pass that on at once.
        return nowUs;
      }
    }

    long nextUs = polls.advance(posts.feeds);
    nextUs = Math.min(nextUs, Math.min(outsiders.advance(), posts.expireTokens()));
    recovery.advance();
    recollection.advance();
    if (posts.feeds.isEmpty()) {
      return nextUs;
    }
    if (!records.revocations.areNoted() && context.storage().hasRoom()) {
      records.revocations.note();
    }
    nextUs = Math.min(nextUs, Math.min(posts.advance(), receipts().advance()));
    if (posts.takeNews()) {
      exchange.announce();
      return nowUs;
    }
    return nextUs;
  }

  /** Writes what is only in memory so far. It runs before every commit. */
  void save() {
    if (loaded != null) {
      live.beforeCommit();
      loaded.posts.burials.finish();
      loaded.posts.proofs.save();
      loaded.posts.parity.save();
      loaded.posts.order.overtaken.save();
      changed |= loaded.posts.feeds.save();
      changed |= loaded.posts.arrivals.save();
      changed |= loaded.posts.unheard.save();
      changed |= loaded.receipts.save();
    }
  }

  void onCommit() {
    recollection.onCommit();
    live.onCommit(loaded == null ? List.of() : loaded.writer.takeSent());
    if (changed && loaded instanceof Loaded(Posts posts, PostWriter _, Receipts receipts)) {
      changed = false;
      Arrivals arrivals = posts.arrivals;
      context
          .outputs()
          .kept(
              records.group,
              new Summary(
                  posts.feeds.messages(),
                  posts.feeds.bytes(),
                  arrivals.lastUnread() > arrivals.read() || posts.order.isWaiting(),
                  receipts.isSoleHolder(),
                  posts.unheard.isThere()));
    }
  }

  void onRollback() {
    outsiders.onLoss();
    loaded = null;
    recollection.onRollback();

    bypass.forget();
    live.onRollback();
  }
}
