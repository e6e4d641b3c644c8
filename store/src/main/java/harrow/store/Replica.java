package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.wire.MalformedException;
import harrow.store.Offer.Gathered;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's copy of one group's records. Any call may throw {@link StorageFailure}. */
public final class Replica {
  /** The failure of a {@link Page} whose own disk is sound. */
  public static final String AWAITS_OTHERS_DISK =
      "another member's disk is not answering, or is damaged";

  /** A disk that has failed is tried again after this, and then after twice as long each time. */
  private static final long FIRST_REST_US = 2 * SECOND;

  private static final long LONGEST_REST_US = 300 * SECOND;

  /** Records for which there was no room are asked for again this often. */
  private static final long RETRY_US = 300 * SECOND;

  /** Values that expire at different times are erased together, at most this late. */
  private static final long SWEEP_GAP_US = SECOND;

  /**
   * A value as a watcher is told of it.
   *
   * @param freshMs the least time that it has left, if it expires
   * @param dropped whether it is void, because of a revocation
   * @param conflicts the key's other values that no later put is known to have seen
   */
  public record Value(
      SignedRecord record,
      String author,
      long ageMs,
      long freshMs,
      boolean dropped,
      List<Value> conflicts) {
    static Value of(Held held, long nowUs, boolean dropped) {
      return new Value(
          held.recordAt(nowUs),
          held.author().name(),
          held.ageMs(nowUs),
          held.freshUs(nowUs) / MS,
          dropped,
          List.of());
    }

    /** About how many bytes of memory it keeps in use. */
    public long weight() {
      return record.weight() + conflicts.stream().mapToLong(Value::weight).sum();
    }
  }

  /**
   * Values in the order of their arrival.
   *
   * @param cursor where the next page begins
   * @param last whether no more have arrived so far
   * @param barrier what the reader gives with its next read, so that its wait is for one past
   * @param caughtUp whether all that the view held then had arrived before this page was read
   * @param failure why the disk is taking no records at present, or null
   */
  public record Page(
      List<Value> values,
      long cursor,
      long barrier,
      boolean last,
      boolean caughtUp,
      @Nullable String failure) {}

  private final Replicas.Context context;
  private final Records records;
  private final Exchange exchange;
  private final Claims claims;
  private final Kept kept;
  private final ReadBarriers readers;
  private final OwnPuts ownPuts = new OwnPuts();

  /** What the wills of an earlier run wait for. It is set once there is company. */
  private @Nullable Barrier inheritance;

  private long membership;
  private Gathered reported = Gathered.NOTHING;
  private boolean reportedOthersClocks;
  private boolean mayHoldRevoked = true;
  private boolean hasDropped;

  /** It stands from a failed transaction until all that the neighbours hold has been saved. */
  private @Nullable String failure;

  /** It stands from a record for which there was no room until a whole comparison has met none. */
  private @Nullable String overflow;

  private long retryUs = NEVER;
  private boolean overflowChanged;
  private boolean recovered;
  private boolean awaitsHungDisk;
  private long restUs;
  private long restUntilUs;
  private long sweepUs;
  private long bytes = -1;
  private long reportedBytes;

  Replica(Replicas.Context context, String group) {
    this.context = context;
    records = new Records(context, group);
    exchange = new Exchange(context, records, this::kept);
    kept = new Kept(context, records, exchange);
    claims = new Claims(records, exchange::announce);
    readers = new ReadBarriers(kept.reach, context.serials());
  }

  public Kept kept() {
    return kept;
  }

  public Claims claims() {
    return claims;
  }

  /**
   * Stamps, signs and stores a value, or throws a {@link Refusal}.
   *
   * @param claim the id of the claim on whose behalf it is put, or 0
   */
  public LiveRecord put(Draft draft, long claim) {
    return put(draft, claim, Origin.UNKNOWN, null);
  }

  /** The same for a change that may have been made some time ago. */
  public LiveRecord put(Draft draft, long claim, Origin origin, @Nullable Backdating made) {
    records.revocations.note();
    Versions held = records.values.of(draft.key());
    long latestUs = records.timeAfter(held.top());
    Slot key = records.slotOf(RecordKind.VALUE, draft.key());
    long timeUs =
        made == null
            ? latestUs
            : made.timeUs(
                records.clock.nowUs() - records.waitedUs(),
                ownPuts.earliestUs(key, origin),
                latestUs);
    Content content = claims.contentFor(claim, timeUs, draft);
    Held value = records.values.put(content, held);
    ownPuts.add(key, origin, timeUs);
    return value.toLive(records.nowUs());
  }

  /** See {@link Caches}. */
  Stream<SequencedCollection<?>> caches() {
    return Stream.concat(kept.caches(), Stream.of(ownPuts.cache()));
  }

  /** Gives an earlier put's record once more, or throws a {@link Refusal}. It stores nothing. */
  public LiveRecord repeat(Draft draft, long claim, Stamp stamp) {
    Versions held = records.values.of(draft.key());
    Content content = claims.contentFor(claim, stamp.timeUs(), draft);
    SignedRecord withheld = null;
    for (Held value : held.values()) {
      if (value.record().stamp().equals(stamp)
          && value.record().isOf(draft)
          && (claim == 0 || content.claimant().equals(value.record().content().claimant()))) {
        if (!value.record().lacksPayload()) {
          return value.toLive(records.nowUs());
        }
        withheld = value.record();
      }
    }
    // The digest comes out the same only for the very same put, which may be of an earlier format.
    Held again =
        withheld == null
            ? records.values.signAgain(content, held)
            : records.sign(content, withheld.ancestry());
    if (!again.record().stamp().equals(stamp)) {
      again = records.sign(content, null);
    }
    // A client can work a digest out, and must not choose a time that freezes the key.
    if (!again.record().stamp().equals(stamp) || stamp.timeUs() > records.timeAfter(held.top())) {
      throw new Refusal("that is not the stamp of this put");
    }
    return again.toLive(records.nowUs());
  }

  /**
   * Whether the wills that an earlier run left may be fired (X9). This disk may be an old one, so
   * only a member can show that they have not been discarded since.
   *
   * @param needsCompany whether to wait for one even if no other device is known to belong
   */
  public boolean mayFireInherited(boolean needsCompany) {
    if (!exchange.hasCompany()) {
      inheritance = null;
      return !needsCompany && !kept.hasFellows();
    }
    inheritance = inheritance == null ? kept.reach.barrier() : inheritance;
    return failure == null && inheritance.hasPassed();
  }

  /** A will was put alone. See {@link Claims#UNHEARD}. */
  public void onUnheardWill() {
    if (kept.hasFellows()) {
      claims.noteUnheard();
    }
  }

  boolean awaitsExpiry() {
    return records.shelf.nextDueUs() != NEVER || kept.posts().awaitsExpiry();
  }

  /** The node has delivered a record with that time, whether or not it could be stored. */
  public void onSeen(long timeUs) {
    records.clock.follow(timeUs);
  }

  /** Takes a record that came as a message, and whose signature the caller has checked. */
  public void onLive(LiveRecord live) {
    if (records.refusesValues) {
      return;
    }

    Credential author = records.authors.check(live.credential());
    long cameUs = records.nowUs() - records.waitedUs();
    long freshUntilUs = live.freshMs() == 0 ? Freshness.UNKNOWN : cameUs + live.freshMs() * MS;
    records.merge(new Held(live.record(), author, cameUs - live.ageMs() * MS, freshUntilUs));
  }

  /**
   * A device that has left, and is back only to hand its own messages over, takes no values (H5).
   * Its neighbours exchange around it, as if its disk had failed.
   */
  public void refuseValues(boolean on) {
    records.refusesValues = on;
    exchange.onLoss();
  }

  /** Some live records were not passed to {@link #onLive}. */
  public void onMissed() {
    exchange.fetchAgain();
  }

  public void onView() {
    kept.onView();
    exchange.announce();
  }

  /** Neighbours may have missed live records, as when a message did not go out. */
  public void announce() {
    exchange.announce();
  }

  /** The node's last membership is over. Progress is reported under this number from now on. */
  public void beginMembership(long number) {
    membership = number;
    reported = Gathered.NOTHING;
    reportedOthersClocks = false;
    exchange.onLeft();
    kept.onLeft();
    readers.forget();
  }

  public void onNeighbours(Bulk.View view, List<Neighbour> neighbours) {
    if (!exchange.isMember()) {
      readers.forget();
    }
    exchange.onNeighbours(view, neighbours);
    kept.onNeighbours();
  }

  /** Takes any bytes at all, and returns whether they made sense. */
  public boolean onPiece(long neighbour, byte[] piece) {
    try {
      exchange.onPiece(neighbour, piece);
      kept.outsiders.onPiece(neighbour, piece);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /** A reader's first read. */
  public Page read(long cursor, long maxBytes) {
    return read(cursor, maxBytes, 0, _ -> true);
  }

  /**
   * Reads the values that arrived after the cursor, up to about that many bytes.
   *
   * @param earlier the last page's barrier, or 0 to wait for what the view holds now
   * @param isAwaited whether a device was in the view in which the reader began to wait
   */
  public Page read(long cursor, long maxBytes, long earlier, Predicate<String> isAwaited) {
    long barrier = earlier == 0 ? readers.takeNumber() : earlier;
    ReadBarriers.Progress progress = readers.progressOf(barrier, isAwaited);
    List<Value> values = new ArrayList<>();
    long[] weight = {0};
    long end =
        records.values.read(
            cursor,
            told -> {
              values.addAll(told);
              weight[0] += told.stream().mapToLong(Value::weight).sum();
              return weight[0] < maxBytes;
            });
    return new Page(
        values,
        end,
        barrier,
        weight[0] < maxBytes,
        progress == ReadBarriers.Progress.SERVED
            && reported == Gathered.RECORDS
            && exchange.gathered() == Gathered.RECORDS
            && !records.refusesValues
            && !records.shelf.hasDamaged(),
        trouble() == null && (awaitsHungDisk || progress == ReadBarriers.Progress.AWAITS_HUNG_DISK)
            ? AWAITS_OTHERS_DISK
            : trouble());
  }

  boolean isFailing() {
    return failure != null;
  }

  long asksTo(String device) {
    return exchange.asksTo(device);
  }

  void onRevocation() {
    kept.onHoldersLost();
    records.wills.onRevocation();
    mayHoldRevoked = true;
  }

  /** Returns whether more may be left. Clearings take room, so a full disk expires things first. */
  private boolean dropRevoked() {
    if (!mayHoldRevoked || (failure != null && !context.storage().hasRoom())) {
      return false;
    }
    mayHoldRevoked = records.dropRevoked();
    if (hasDropped
        && !mayHoldRevoked) { // A neighbour may hold a record that lost to one of them, or for
      // which there was no room.
      exchange.fetchAgain();
      exchange.announce();
    }
    hasDropped = mayHoldRevoked;
    return mayHoldRevoked;
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    if (nowUs < restUntilUs) {
      return Math.min(restUntilUs, exchange.advance(true, false));
    }
    records.savedClock.load();
    boolean isDropping =
        dropRevoked()
            || (failure == null && (records.format3.advance() || records.values.makeRoom()));
    long expiryUs = records.shelf.nextDueUs();
    if (nowUs >= Math.max(expiryUs, sweepUs)) {
      expiryUs = records.expire();
      sweepUs = expiryUs <= nowUs ? nowUs : nowUs + SWEEP_GAP_US;
    }
    boolean standsAside =
        failure != null
            || records.refusesValues
            || (context.storage().isSlow() && exchange.canBeSpared());
    long nextUs = Math.min(exchange.advance(standsAside, true), kept.advance());
    if (failure != null
        && (exchange.isMember() ? exchange.hasPulledAll() : kept.outsiders.hasPulledAll())) {
      recovered = context.storage().hasRoom();
      nextUs = recovered ? nowUs : Math.min(nextUs, nowUs + FIRST_REST_US);
    }
    if (records.values.withheld.takeOwedComparison()) {
      exchange.fetchAgain();
      nextUs = nowUs;
    }
    if (records.takeCleared()) {
      exchange.announce();
      nextUs = nowUs;
    }
    nextUs = Math.min(nextUs, reviewOverflow(nowUs));
    readers.advance();
    nextUs = Math.min(nextUs, kept.reach.takeDueUs());
    records.successors.save(() ->
        Stream.concat(
            records.shelf.authors().stream(),
            kept.posts().feeds.all().stream().map(feed -> feed.author)));
    nextUs = Math.min(nextUs, records.savedClock.saveAnyJump());
    if (records.shelf.removeDamaged()) {
      exchange.onDamage();
      nextUs = nowUs;
    }
    return isDropping ? nowUs : Math.min(nextUs, Math.max(expiryUs, sweepUs));
  }

  /** Returns when to look again. */
  private long reviewOverflow(long nowUs) {
    if (records.takeOverflow() instanceof String reason) {
      overflowChanged |= overflow == null;
      overflow = reason;
      retryUs = Math.min(retryUs, nowUs + RETRY_US);
    } else if (overflow != null
        && retryUs == NEVER
        && exchange.hasCompany()
        && kept.reach.barrier().hasPassed()) {
      overflowChanged = true;
      overflow = null;
    }
    if (nowUs < retryUs) {
      return retryUs;
    }
    retryUs = NEVER;
    exchange.fetchAgain();
    return nowUs;
  }

  private @Nullable String trouble() {
    return failure != null ? failure : overflow;
  }

  void beforeCommit() {
    kept.save();
    if (recovered || (failure == null && (bytes < 0 || records.hasChanged()))) {
      bytes = records.shelf.bytes();
    }
  }

  /** All that was done since the last commit is on the disk. */
  void onCommit() {
    kept.onCommit();
    if (readers.takeChange() || awaitsHungDisk != exchange.awaitsOnlyHungDisks()) {
      awaitsHungDisk = exchange.awaitsOnlyHungDisks();
      context.outputs().changed(records.group);
    }
    if (overflowChanged) {
      overflowChanged = false;
      context.outputs().failing(records.group, trouble());
      context.outputs().changed(records.group);
    }
    if (bytes > 0 ? bytes != reportedBytes : reportedBytes > 0) {
      reportedBytes = Math.max(0, bytes);
      context.outputs().sized(records.group, reportedBytes);
    }
    if (records.settle(true) || recovered || reported != exchange.gathered()) {
      context.outputs().changed(records.group);
    }
    if (reported == Gathered.NOTHING && exchange.gathered() != Gathered.NOTHING) {
      context.outputs().hasClocks(records.group, membership);
    }
    reported = exchange.gathered();
    if (!reportedOthersClocks && exchange.hasOthersClocks()) {
      reportedOthersClocks = true;
      context.outputs().hasOthersClocks(records.group, membership);
    }
    if (recovered) {
      recovered = false;
      failure = null;
      restUs = 0;
      context.outputs().failing(records.group, overflow);
    }
  }

  /** The disk holds another file than before, which is worth trying at once. */
  void onReplaced() {
    onRollback("the store was replaced, and refills from the other members");
    kept.recollection.forget();
    kept.recovery.forget();
    bytes = -1;
    restUs = 0;
    restUntilUs = 0;
    exchange.announce();
  }

  /** All that was done since the last commit is lost. */
  void onRollback(String reason) {
    kept.onRollback();
    if (failure == null) {
      context.outputs().failing(records.group, reason);
      context.outputs().changed(records.group);
    }
    failure = reason;
    recovered = false;
    records.settle(false);
    mayHoldRevoked = true;
    exchange.onLoss();
    readers.forget();
    if (records.nowUs() >= restUntilUs) {
      restUs = Math.clamp(2 * restUs, FIRST_REST_US, LONGEST_REST_US);
      restUntilUs = records.nowUs() + restUs;
    }
  }
}
