package harrow.protocol.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.kept.Digest;
import harrow.protocol.kept.LivePost;
import harrow.protocol.kept.MessageId;
import harrow.protocol.kept.Post;
import harrow.protocol.kept.Receipt;
import harrow.protocol.kept.Recipients;
import harrow.protocol.wire.MalformedException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kept messages of one {@link Replica}. Any call may throw {@link StorageFailure}. */
public final class Kept {

  /**
   * What the node's own thread needs to know without asking.
   *
   * @param hasUnread whether some consumer may be owed something
   * @param soleHolder whether some message of this node's own may be on no other disk
   */
  public record Summary(long messages, long bytes, boolean hasUnread, boolean soleHolder) {
    public static final Summary NONE = new Summary(0, 0, false, false);
  }

  /** All that mirrors the disk, and so is thrown away when a transaction fails. */
  private record Loaded(Posts posts, PostWriter writer, Receipts receipts) {}

  final ReceiptPolls polls;
  final Reach reach;
  final Outsiders outsiders;
  final RecentlyLive live = new RecentlyLive();
  private final Replicas.Context context;
  private final Records records;
  private final Exchange exchange;

  private Belonging belonging = Belonging.UNKNOWN;
  private @Nullable Loaded loaded;
  private Set<String> bypasses = Set.of();
  private List<Object> bypassesFor = List.of();

  private boolean changed;
  private boolean owesReview;

  /**
   * This node's saved messages that may yet go out live. A failed transaction changes nothing in
   * that.
   */
  private final Set<MessageId> inFlight = new HashSet<>();

  private boolean isEverybodyHere;

  /** Whether the open transaction has taken a live message. */
  private boolean hasUncommitted;

  /** Whether one of this node's own messages has ceased to be in flight in the open transaction. */
  private boolean ownCameBack;

  /** Whether this run has ever had all that a view with other members held. */
  private boolean hasCaughtUp;

  private boolean hasMetOthers;

  /**
   * Whether it takes and gives none of its own messages, or has done so, while some are {@link
   * Provisional}.
   */
  private boolean withholdsOwn;

  private boolean hasRefusedOwn;

  Kept(Replicas.Context context, Records records, Exchange exchange) {
    this.context = context;
    this.records = records;
    this.exchange = exchange;
    polls = new ReceiptPolls(context.identity(), records, exchange, new PollClient());
    outsiders = new Outsiders(context, records, this);
    reach = new Reach(records, exchange, outsiders, polls, () -> belonging);
  }

  private final class PollClient implements ReceiptPolls.Client {
    @Override
    public void onReceipt(Digest feed, long askedSeq, Receipt receipt) {
      receipts().onReceipt(feed, askedSeq, receipt);
      posts().farHolders.onReceipt(feed, receipt);
    }

    @Override
    public void onListing(Digest id, @Nullable Listing listing) {
      if (posts().feeds.find(id) instanceof Feed feed) {
        posts().order.onListing(feed.author.name(), listing);
      }
    }

    @Override
    public @Nullable Listing answer(Listing.Question question) {
      try { // The echo has passed this node without its own earlier messages.
        boolean cannotTell = hasRefusedOwn && !hasCaughtUp;
        return Listing.of(
            posts(),
            context.identity().name(),
            cannotTell ? new Listing.Question(question.asker(), 0, 0) : question,
            hasCaughtUp);
      } catch (StorageFailure _) {
        // The asker must hear of it, and a failed transaction would say nothing.
        return null;
      }
    }
  }

  private Loaded loaded() {
    if (loaded == null) {
      Posts posts = new Posts(context, records, reach, () -> belonging);
      for (MessageId id : inFlight) {
        if (posts.feeds.find(id) instanceof Feed feed) {
          feed.inFlight.add(id.seq());
        }
      }
      loaded =
          new Loaded(
              posts,
              new PostWriter(context, posts, this::footing),
              new Receipts(context.identity().name(), posts, exchange, polls));
      changed |= !posts.feeds.all().isEmpty();
    }
    return loaded;
  }

  private PostWriter.Footing footing() {
    // A send may open the store before it has been told of its neighbours.
    boolean isAlone =
        exchange.isMember() ? !exchange.hasCompany() : belonging.present().size() <= 1;
    if (isAlone && !hasMetOthers) {
      return PostWriter.Footing.HAS_MET_NOBODY;
    }
    return !hasCaughtUp && exchange.hasOffers()
        ? PostWriter.Footing.CATCHING_UP
        : PostWriter.Footing.CAUGHT_UP;
  }

  /** Returns whether neighbours have anything new to hear or to give. */
  private boolean settleProvisional() {
    Provisional provisional = posts().provisional;
    hasMetOthers |= exchange.hasOffers();
    if (provisional.areBehind()
        && provisional.includeAnEarlierRuns()
        && (!exchange.hasCompany() || exchange.mayBringMessages())) {
      withholdsOwn = true;
      hasRefusedOwn = true;
      return false;
    }
    boolean moved = provisional.catchUp() || withholdsOwn;
    withholdsOwn = false;
    if (exchange.hasOffers()) {
      provisional.settle();
    }
    return moved;
  }

  Posts posts() {
    return loaded().posts;
  }

  /** See {@link Caches}. */
  Stream<SequencedCollection<?>> caches() {
    return Stream.of(
        live.deliveries,
        polls.cache(),
        loaded == null ? List.of() : loaded.posts.feeds.entitlement.cache());
  }

  public PostWriter writer() {
    return loaded().writer;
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
    bypassesFor = List.of();
    if (differs && loaded != null && !loaded.posts.feeds.all().isEmpty()) {
      changed = true;
      exchange.announce();
    }
  }

  /** What that device has signed for does not count as on another disk until it signs again. */
  public void onRestarted(String device) {
    posts()
        .feeds
        .of(context.identity().name())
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
    bypassesFor = List.of();
    owesReview = true;
  }

  /** See {@link Bulk.Listener#onOutsiders}. */
  public void onOutsiders(boolean isMember, List<Bulk.Outsider> latest) {
    outsiders.onOutsiders(isMember, latest);
  }

  void onView() {
    live.reach(RecentlyLive.Place.NONE);
    reach.onView();
  }

  void onNeighbours() {
    reach.onNeighbours();
    if (loaded != null) {
      loaded.receipts.onNeighbours();
    }
  }

  /**
   * Has a message that was stored just now expire as if it had been so old when this job was
   * queued.
   */
  public void backdate(MessageId id, long ageUs) {
    long sinceUs = records.nowUs() - records.waitedUs() - ageUs;
    if (sinceUs < records.nowUs() - SECOND && posts().feeds.find(id) instanceof Feed feed) {
      posts().backdate(feed, id.seq(), sinceUs);
    }
  }

  /**
   * Takes a message that was delivered in its view, and whose signature the caller has checked.
   *
   * @return whether it was new here
   */
  public boolean onLive(Credential author, LivePost live, RecentlyLive.Place place) {
    hasUncommitted = true;
    this.live.reach(place);
    inFlight.remove(live.id(author.name()));
    Post post = live.post();
    Feed feed = feedOf(author, live);
    if (feed != null) {
      this.live.add(place, feed.id, post.seq());
    }
    if (feed != null && feed.had.contains(post.seq())) {
      ownCameBack |= feed.inFlight.remove(post.seq());
      if (feed.isProvisional && belonging.present().size() > 1) {
        hasMetOthers = true;
        posts().provisional.settle();
      }
      posts().order.stir(feed);
      return false;
    }
    if (feed == null || (posts().mayHold(feed) && !posts().merge(feed, post, NEVER, false, true))) {
      onMissed(place);
    }
    return true;
  }

  private @Nullable Feed feedOf(Credential author, LivePost live) {
    Feeds feeds = posts().feeds;
    Feed feed = new Feed(records.group, live.header(), author);
    if (feeds.find(feed.id) instanceof Feed known) {
      return known;
    }
    Digest id = feed.header.recipients();
    try {
      Recipients list =
          feeds.entitlement.find(id) instanceof Recipients held
              ? held
              : live.recipients().length > 0
                  ? Recipients.parse(live.recipients())
                  : Recipients.of(belonging, author);
      feed.activeUs = records.nowUs();
      return list.id().equals(id)
              && feed.header.isSignedBy(author, records.group)
              && feeds.add(feed, list, Posts.SLACK)
          ? feed
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Some live messages were not stored. */
  public void onMissed(RecentlyLive.Place last) {
    live.reach(last);
    reach.onMissed();
  }

  /** This node's own live message has had its outcome, which shows nothing of others' disks. */
  public void onOutcome(MessageId id) {
    inFlight.remove(id);
    if (posts().feeds.find(id) instanceof Feed feed) {
      if (feed.inFlight.remove(id.seq())) {
        // Neighbours may have asked for it already, and been refused.
        exchange.partners().forEach(Partner::offerAgain);
        outsiders.onChanged();
        ownCameBack = true;
        posts().order.stir(feed);
      }

      receipts().onSent(feed);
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

  /** See {@link Bypass#choose}. */
  Set<String> bypasses(String parent, Set<String> guests, Set<String> unsound) {
    List<Object> terms = List.of(parent, guests, unsound, posts().feeds.version());
    if (!terms.equals(bypassesFor)) {
      bypassesFor = terms;
      bypasses = Bypass.choose(posts(), context.identity().name(), parent, guests, unsound);
    }
    return bypasses;
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    Posts posts = posts();

    if (owesReview) {
      owesReview = false;
      receipts().reviewHolders();
      changed |= !posts.feeds.all().isEmpty();
    }
    if (posts.takeDamage()) {
      exchange.onDamage();
      return nowUs;
    }
    if (settleProvisional()) {
      exchange.partners().forEach(Partner::offerAgain);
      reach.onMissed();
      return nowUs;
    }
    if (reach.takeRefetch()) {
      outsiders.fetchAgain();

      exchange.fetchAgain();
      return nowUs;
    }
    if (isEverybodyHere && exchange.isMember()) {
      // A wall clock may have been set right, and now there is no other side to leap ahead of (X2).
      records.clock.follow(context.storage().wallUs() - SECOND);
    }

    long nextUs = Math.min(reach.dueUs(), polls.advance(posts.feeds));
    nextUs = Math.min(nextUs, outsiders.advance());
    posts.provisional.saveSettled();
    hasCaughtUp =
        hasCaughtUp
            || (exchange.hasCompany()
                && !withholdsOwn
                && !reach.hasMissed()
                && reach.hasGathered(reach.view()));
    if (posts.feeds.all().isEmpty()) {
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
      if (loaded.writer.reissue(loaded.posts.takeOutdone())) {
        exchange.announce();
      }
      if (ownCameBack) {
        // Left to the next transaction, their arrivals would cost a sync of their own.
        ownCameBack = false;
        loaded.posts.order.releaseNow(context.identity().name());
      }
      changed |= loaded.posts.feeds.save();
      changed |= loaded.posts.arrivals.save();
      changed |= loaded.receipts.save();
    }
  }

  void onCommit() {
    if (loaded != null) {
      inFlight.addAll(loaded.writer.takeSent());
    }
    hasUncommitted = false;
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
                  receipts.isSoleHolder()));
    }
  }

  void onRollback() {
    outsiders.fetchAgain();
    loaded = null;
    ownCameBack = false;
    bypassesFor = List.of();
    if (hasUncommitted) {
      hasUncommitted = false;
      onMissed(live.last());
    }
  }
}
