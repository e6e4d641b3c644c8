package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's kept messages, and the rules for what may enter and what must go (H5, H9). */
final class Posts {
  /** A name has one key, so a list means this device whichever generation of its name it has. */
  private static final int ANY_GENERATION = Integer.MAX_VALUE;

  /** Sides of a split fill their stores separately, and must still come to hold the same. */
  static final int SLACK = 2;

  /** Other work has its turn after this much, and a full disk has room for the log of it. */
  static final int BATCH_BYTES = 512 << 10;

  static final int BATCH_ROWS = 256;

  /** Messages that expire at different times are destroyed together, at most this late. */
  private static final long SWEEP_GAP_US = SECOND;

  final Records records;
  final PostStorage rows;
  final Feeds feeds;
  final Arrivals arrivals;
  final AuthorOrder order;
  final Keys keys;
  final Burials burials = new Burials(this);
  final FarHolders farHolders;
  final Amendments amendments;
  final Omissions omissions;
  final KeptGaps gaps;
  final UnheardExpiry unheard;
  final ToldGaps toldGaps = new ToldGaps();
  final TimeOff timeOff;
  final Proofs proofs;
  final Parity parity;
  final Tokens tokens;
  final Repeats repeats;
  final DoubtedRepeats doubts;
  final Attachments attachments = new Attachments(this);
  private final Replicas.Context context;
  private final Reach reach;
  private final EmptyFeeds emptyFeeds;

  private long dueUs;
  private long sweepUs;
  private boolean owesOffer;
  private boolean hasDamage;

  Posts(
      Replicas.Context context,
      Records records,
      Reach reach,
      Recollection recollection,
      Supplier<Belonging> belonging) {
    this.reach = reach;
    this.context = context;
    this.records = records;
    rows = records.shelf.posts();
    feeds =
        new Feeds(records, new Entitlement(records, belonging, reach.outsiders), context.limits());
    arrivals = new Arrivals(records.shelf);
    keys = new Keys(records, feeds, context.begun());
    proofs = new Proofs(records.shelf);
    parity = new Parity(records);
    tokens = new Tokens(this, recollection, context.limits());
    repeats = new Repeats(records, context.limits());
    doubts = new DoubtedRepeats(this, reach);
    timeOff = new TimeOff(this);
    farHolders = new FarHolders(this, reach);
    amendments = new Amendments(context, this);
    omissions = new Omissions(context.identity().name(), this, reach);
    gaps = new KeptGaps(this, reach);
    unheard = new UnheardExpiry(this, reach);
    emptyFeeds = new EmptyFeeds(this, reach);
    order =
        new AuthorOrder(
            context.identity().name(),
            records,
            reach,
            feeds,
            arrivals,
            omissions,
            farHolders,
            gaps,
            doubts,
            parity);
    dueUs = rows.nextDueUs();
    records.savedClock.load();
    feeds.all().forEach(feed -> records.postClock().follow(feed.latestUs));
  }

  /** Whether this device is among a feed's recipients. */
  boolean mayHold(Feed feed) {
    return firstToHold(feed) != Entitlement.NONE;
  }

  long firstToHold(Feed feed) {
    return feeds.entitlement.firstFor(feed, context.identity().name(), ANY_GENERATION);
  }

  /** Whether its author knew of this device from the start. */
  boolean isListed(Feed feed) {
    return feeds.entitlement.lists(
        feed.header.recipients(), context.identity().name(), ANY_GENERATION);
  }

  /**
   * Takes another node's copy, which has been proved. Returns false if it is not to be had at
   * present.
   */
  boolean merge(Feed feed, Post post, long leftUs, long freshUntilUs, boolean late) {
    if (feed.had.contains(post.seq())) {
      return true;
    }
    if (post.seq() < firstToHold(feed) || records.successors.isVoid(feed.author)) {
      return false;
    }
    if (feeds.lackOfRoom(feed.author.name(), post.body().payload().bytes().length, SLACK)
        instanceof String reason) {
      context.warn().accept("kept messages of " + feed.author.name() + " are not taken: " + reason);
      return false;
    }
    if (feed.isRecounted
        && post.seq() <= feed.expiredSeq
        && post.timeUs() + post.body().keepS() * SECOND < records.postClock().nowUs()) {
      // It has most likely been here and expired, and its holder was switched off meanwhile.
      feed.had.add(post.seq());
      feeds.touch(feed);
    } else if (late && freshUntilUs <= records.nowUs() && isOver(feed, post)) {
      if (feed.gone.contains(post.seq())) {
        gaps.mourn(feed);
        feed.replaced.onExpired(post.seq());
      }
      if (takeIn(feed, post, 0, freshUntilUs) && feed.replaced.canBeAny()) {
        burials.onEnded(feed, post, List.of());
      }
    } else {
      if (late && isOwn(feed) && !feed.isFile()) {
        feeds.of(feed.author.name()).stream()
            .filter(own -> !own.mayFollowLost && (own.isOfThisRun(records.shelf) || own.beganAlone))
            .forEach(own -> {
              own.mayFollowLost = true;
              feeds.touch(own);
            });
      }
      add(
          feed,
          post,
          Math.min(leftUs, post.body().keepS() * SECOND) - records.waitedUs(),
          freshUntilUs,
          late);
    }
    return true;
  }

  /**
   * Whether a copy that cannot show itself to be fresh comes after its end (H15). A member's word
   * takes the wall clock's support, unless readers have had the gap for it.
   */
  private boolean isOver(Feed feed, Post post) {
    // One of format 3 may be needed to prove the one before.
    return !post.isOfFormat3()
        && (feed.gaps.expired.contains(post.seq())
            || (feed.hasEnded(post.seq()) && timeOff.leftUs(post, NEVER) == 0));
  }

  /** Whether a neighbour may have messages of this node that its disk has lost. */
  boolean mayLackOwn() {
    return reach.mayHaveUnknownFeeds();
  }

  private boolean isOwn(Feed feed) {
    return feed.author.name().equals(records.self().name()) && !feeds.isVoid(feed);
  }

  /** One whose time is over already was delivered in its view, so followers must yet be told. */
  void backdate(Feed feed, long seq, long sinceUs) {
    if (find(feed, seq) instanceof HeldPost held) {
      long untilUs = Math.min(held.row().dueUs(), sinceUs + held.post().body().keepS() * SECOND);
      boolean isOver = untilUs < records.nowUs() + SECOND;
      untilUs = isOver ? Math.max(untilUs, records.nowUs()) + AuthorOrder.READING_US : untilUs;
      expireAt(
          held.row(),
          untilUs,
          isOver ? HeldPost.asOverdue(held.row().bytes()) : held.row().bytes());
    }
  }

  /** Gives a row another expiry, and those bytes. */
  void expireAt(PostStorage.Row row, long untilUs, byte[] bytes) {
    if (feeds.find(row.feed()) instanceof Feed feed) {
      parity.onOutdated(feed, row);
    }
    rows.rewrite(row.feed(), row.seq(), untilUs, bytes);
    dueUs = Math.min(dueUs, untilUs);
  }

  /** Does all that a new message does to the others, and returns whether it stands itself. */
  private boolean takeIn(Feed feed, Post post, long leftUs, long freshUntilUs) {
    feed.had.add(post.seq());
    // A send's own date may be earlier than its saving, which is what orders it.
    long ageUs =
        feed.inFlight.contains(post.seq()) ? 0 : Math.max(0, post.body().keepS() * SECOND - leftUs);
    var _ = feed.extent.reach(post.seq(), records.nowUs() - ageUs);
    amendments.onMessage(feed);
    reach.outsiders.onChanged();
    feed.latestUs = Math.max(feed.latestUs, post.timeUs());
    records.postClock().follow(post.timeUs());
    feeds.touch(feed);
    if (post.body().hasToken() && !feed.isFile()) {
      noteToken(feed, post, leftUs, freshUntilUs);
    }
    return Keys.of(feed, post).isEmpty() || takesKey(feed, post, records.nowUs() + leftUs);
  }

  void add(Feed feed, Post post, long leftUs, long freshUntilUs, boolean late) {
    if (!takeIn(feed, post, leftUs, freshUntilUs)) {
      return;
    }
    feed.gaps.expired.remove(post.seq());
    long arrival =
        feed.isFile() ? PostStorage.UNLISTED : order.admit(feed, post, late, freshUntilUs);
    byte[] freshness =
        Freshness.save(feed.isFile() ? Freshness.UNKNOWN : freshUntilUs, records.shelf);
    byte[] bytes = HeldPost.encode(feed, post, context.storage().wallUs(), late, freshness);
    long itsDueUs = records.nowUs() + leftUs;
    rows.add(
        new PostStorage.Row(
            feed.key(), post.seq(), post.timeUs(), itsDueUs, arrival, !feed.isFile(), bytes),
        feed.author.name(),
        Keys.of(feed, post));
    feeds.count(feed, post.seq(), bytes.length, 1);
    parity.onAdded(feed, post.seq(), bytes);
    dueUs = Math.min(dueUs, itsDueUs);
  }

  /** A keyed message is never hidden, since it removes those that it replaces. */
  private void noteToken(Feed feed, Post post, long leftUs, long freshUntilUs) {
    if (isOwn(feed)) {
      tokens.onOwn(feed, post, leftUs, freshUntilUs);
    }
    if (post.body().key().isEmpty() && repeats.onMessage(feed, post, leftUs, freshUntilUs)) {
      feed.repeats.add(post.seq());
    }
  }

  /** Deletes the notes of tokens that are due, and returns when more will be. */
  long expireTokens() {
    return Math.min(tokens.notes.advance(), repeats.notes.advance());
  }

  boolean awaitsExpiry() {
    return !feeds.isEmpty() || tokens.notes.awaitsExpiry() || repeats.notes.awaitsExpiry();
  }

  /** Removes the messages that it replaces, or returns false if it has been replaced itself. */
  private boolean takesKey(Feed feed, Post post, long untilUs) {
    boolean isBeingSent = feed.inFlight.contains(post.seq());
    if (!isBeingSent && isOwn(feed)) {
      keys.onFetchedOwn(feed, post, untilUs);
    }
    boolean stands = isBeingSent || !burials.isReplaced(feed, post);
    for (HeldPost other : keys.held(feed.author.name(), post.body().key())) {
      Feed its = other.feed();
      if (isBeingSent || Keys.replaces(feed, post, its, other.post())) {
        removeReplaced(other);
        burials.onEnded(its, other.post(), stands ? Keys.namesOf(feed, post) : List.of());
      } else if (Keys.replaces(its, other.post(), feed, post)) {
        stands = false;
      } else if (isOwn(feed)) {
        burials.removeIfBuried(other);
      }
    }
    return stands;
  }

  /** Whether neighbours should hear of a tombstone, or of an expiry that they have missed. */
  boolean takeNews() {
    boolean any = keys.takeNews() || owesOffer;
    owesOffer = false;
    return any;
  }

  void onFetchedTombstone(Credential author, Content tombstone) {
    reach.outsiders.onChanged();
    burials.onTombstone(author, tombstone);
  }

  /** Takes a neighbour's word that those were replaced. */
  void onReplaced(Feed feed, Spans numbers) {
    if (feed.replaced.add(numbers)) {
      feeds.touch(feed);
      timeOff.onEnded(feed);
    }
  }

  void removeReplaced(HeldPost held) {
    PostStorage.Row row = held.row();
    if (held.feed().inFlight.contains(row.seq())) {
      held.feed().replacedInFlight.put(row.seq(), row.timeUs());
    }
    remove(row);
    attachments.onGone(held.feed(), held.post());
  }

  private void remove(PostStorage.Row row) {
    rows.remove(row.feed(), row.seq());
    if (feeds.find(row.feed()) instanceof Feed feed) {
      parity.onOutdated(feed, row);
      feed.unshared.remove(row.seq());
      feeds.count(feed, row.seq(), row.bytes().length, -1);
    }
  }

  @Nullable HeldPost find(Feed feed, long seq) {
    List<HeldPost> found = new ArrayList<>(1);
    rows.inFeed(feed.key(), seq, seq + 1, row -> found.add(HeldPost.of(feed, row)));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** That is the highest number of which a neighbour knows that it has expired. */
  void onExpired(Feed feed, long seq) {
    // The feed may not have been on offer here when that neighbour last asked.
    owesOffer |= feed.count == 0 && seq < feed.expiredSeq;
    if (noteExpired(feed, seq)) {
      feeds.touch(feed);
    }
  }

  /**
   * Takes a member's word that those very messages have expired, and returns whether it is news.
   */
  boolean onExpired(Feed feed, Spans numbers) {
    boolean isNews = mayHold(feed) && timeOff.onExpired(feed, numbers);
    if (isNews) {
      var _ = noteExpired(feed, numbers.last());
    }
    return isNews;
  }

  private boolean noteExpired(Feed feed, long seq) {
    boolean isNews = seq > feed.expiredSeq && !feed.isFile();
    if (isNews) {
      owesOffer |= feed.withheldSeq > feed.expiredSeq;
      feed.expiredSeq = seq;
      reach.outsiders.onChanged();
      gaps.onNews(feed);
    }
    return isNews;
  }

  /** Returns whether damaged messages have been found since it was last asked. */
  boolean takeDamage() {
    removeDamaged();
    boolean found = hasDamage;
    hasDamage = false;
    return found;
  }

  /**
   * Mends or removes the damaged messages that scans have met, and returns whether there were any.
   */
  boolean removeDamaged() {
    List<PostStorage.Damage> damaged = rows.removeDamaged();
    for (PostStorage.Damage row : damaged) {
      hasDamage = true;
      if (!(feeds.find(row.feed()) instanceof Feed feed)) {
        arrivals.holes.add(row.feed(), row.seq(), row.arrival());
      } else if (parity.onDamaged(feed, row.seq()) instanceof PostStorage.Row restored) {
        mend(row, HeldPost.of(feed, restored));
      } else {
        forget(feed, row);
      }
    }
    return !damaged.isEmpty();
  }

  private void forget(Feed feed, PostStorage.Damage row) {
    arrivals.holes.add(row.feed(), row.seq(), row.arrival());
    feed.had.remove(row.seq());
    gaps.onDamaged(feed, row.arrival());
    proofs.onGone(feed, row.seq());
    feed.unshared.remove(row.seq());
    feeds.count(feed, row.seq(), row.bytes(), -1);
  }

  /** It keeps its arrival, so readers notice nothing. One that had none yet comes anew. */
  private void mend(PostStorage.Damage damage, HeldPost held) {
    Feed feed = held.feed();
    Post post = held.post();
    long leftUs = held.row().dueUs() - records.nowUs();
    // While it was damaged, this node may have heard that it has expired elsewhere.
    leftUs = feed.gone.contains(post.seq()) ? timeOff.leftUs(post, Math.max(0, leftUs)) : leftUs;
    if (damage.arrival() <= 0 || damage.arrival() > arrivals.last()) {
      forget(feed, damage);
      add(feed, post, leftUs, Freshness.load(held.freshness(), records.shelf), true);
      return;
    }
    long untilUs = records.nowUs() + leftUs;
    byte[] bytes = held.row().bytes();
    rows.add(
        new PostStorage.Row(
            feed.key(),
            post.seq(),
            post.timeUs(),
            untilUs,
            damage.arrival(),
            damage.unread(),
            bytes),
        feed.author.name(),
        Keys.of(feed, post));
    dueUs = Math.min(dueUs, untilUs);
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    owesOffer |= amendments.advance();
    long nextUs = Math.min(omissions.advance(), order.advance());
    nextUs = Math.min(nextUs, Math.min(farHolders.takeDueUs(), doubts.advance()));
    nextUs = feeds.notes.sweep() ? nowUs : nextUs;
    nextUs = timeOff.advance() ? nowUs : nextUs;
    dueUs = Math.min(dueUs, order.takeDueUs());
    if (nowUs >= Math.max(dueUs, sweepUs)) {
      expire(nowUs);
      dueUs = rows.nextDueUs();
      sweepUs = dueUs <= nowUs ? nowUs : nowUs + SWEEP_GAP_US;
    }
    destroy(attachments.takeOrphaned());
    nextUs = attachments.hasOrphans() ? nowUs : nextUs;
    gaps.advance();
    nextUs = Math.min(nextUs, unheard.advance());
    return Math.min(Math.min(nextUs, emptyFeeds.advance()), Math.max(dueUs, sweepUs));
  }

  boolean hasRoom() {
    return context.storage().hasRoom();
  }

  private void expire(long nowUs) {
    List<PostStorage.Row> due = new ArrayList<>();
    int[] bytes = {0};
    rows.dueBy(
        nowUs,
        row -> {
          bytes[0] += row.bytes().length;
          return due.add(row) && bytes[0] < BATCH_BYTES && due.size() < BATCH_ROWS;
        });
    destroy(due);
  }

  private void destroy(List<PostStorage.Row> due) {
    for (PostStorage.Row row : due) {
      Feed feed = feeds.find(row.feed());
      if (feed != null && !feed.isFile() && feed.unshared.contains(row.seq())) {
        // The others may never have had it, and be waiting for word of it.
        owesOffer = true;
        unheard.onExpired(feed);
      }
      remove(row);
      if (feed != null) {
        Post post = HeldPost.of(feed, row).post();
        proofs.onExpired(feed, post);
        if (!feed.isFile()) {
          onLost(feed, row);
          afterExpiry(feed, post);
        }
      }
    }
  }

  private void afterExpiry(Feed feed, Post post) {
    if (!Keys.of(feed, post).isEmpty()) {
      keys.onGone(feed, post);
      burials.onEnded(feed, post, List.of());
      if (isOwn(feed)) {
        keys.onOwnExpired(feed, post);
      }
    }
    attachments.onGone(feed, post);
    if (attachments.neverHadFileOf(feed, post) && !feed.repeats.contains(post.seq())) {
      feed.lostFileArrival = arrivals.next(true);
      feed.onLost(feed.lostFileArrival, true);
    }
  }

  /**
   * Notes that a message has expired. It writes nothing, since the disk may refuse to delete it.
   */
  void onLost(Feed feed, PostStorage.Row row) {
    if (!feed.repeats.contains(row.seq())) {
      if (!feed.gone.contains(row.seq() - 1)) {
        FeedGaps.addTo(feed.gaps.expiries, row.arrival());
      }
      feed.onLost(row.arrival(), row.unread() && row.arrival() > arrivals.read());
    }
    feed.replaced.onExpired(row.seq());
    owesOffer |= feed.onGone(row.seq()) && row.seq() <= feed.withheldSeq;
    var _ = noteExpired(feed, row.seq());
  }
}
