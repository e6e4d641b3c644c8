package harrow.store;

import harrow.crypto.Credential;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One group's records, and the rules for what may enter and what must go (X2, X3, X8). */
final class Records {
  /** Finding them takes a sort of all, so they are read this many at a time. */
  private static final int MAX_VOID_SLOTS = 32 << 10;

  final String group;
  final GroupStorage shelf;
  final Authors authors;
  final HybridClock clock;
  final SavedClock savedClock;
  final KnownRevocations revocations = new KnownRevocations(this);

  final Successors successors = new Successors(this);
  final ReadyWills wills = new ReadyWills();
  final Room room;
  final Values values;
  final Format3Values format3 = new Format3Values(this);
  private final Replicas.Context context;

  private final HybridClock postClock;

  /** See {@link Replica#refuseValues}. */
  boolean refusesValues;

  private boolean changed;
  private final Queue<Slot> voidSlots = new ArrayDeque<>();
  private boolean warned;
  private boolean cleared;
  private @Nullable String overflow;

  Records(Replicas.Context context, String group) {
    this.context = context;
    this.group = group;
    authors = context.authors();
    shelf = context.storage().of(group);
    clock = new HybridClock(context.storage());
    postClock = new HybridClock(context.storage());
    savedClock = new SavedClock(clock, context.storage(), shelf);
    room = new Room(group, shelf, context.limits());
    values = new Values(this, context.limits());
  }

  long nowUs() {
    return context.storage().nowUs();
  }

  /** See {@link Storage#damage}. */
  boolean isDamaged() {
    return context.storage().damage() != null;
  }

  /** See {@link Replicas#afterWaiting}. */
  long waitedUs() {
    return context.waitedUs().getAsLong();
  }

  long wallUs() {
    return context.storage().wallUs();
  }

  /**
   * The clock of kept messages. It is behind no wall clock, so that of values must not follow it
   * (H6).
   */
  HybridClock postClock() {
    postClock.follow(Math.max(clock.nowUs(), wallUs()) - 1);
    return postClock;
  }

  Credential self() {
    return context.identity().credential();
  }

  /** Whether that is a credential of this very device. */
  boolean hasOwnKey(Credential author) {
    return author.hasKeysOf(self());
  }

  Slot slotOf(RecordKind kind, String key) {
    return Slot.of(context.identity().authority(), group, kind, key);
  }

  /** Whether this device is revoked, so that it can sign nothing. */
  boolean isRevoked() {
    return authors.isRevoked(self());
  }

  /** The slot that stands for all those of that record's key. */
  Slot keyOf(Held held) {
    return slotOf(held.record().content().kind(), held.record().draft().key());
  }

  Slot slotOf(Held held) {
    return Slot.of(context.identity().authority(), group, held);
  }

  /** The record of that key with the highest stamp. */
  @Nullable Held get(RecordKind kind, String key) {
    if (kind == RecordKind.VALUE) {
      return values.of(key).top();
    }
    Held held = shelf.get(slotOf(kind, key));
    if (held == null || !successors.isVoid(held.author())) {
      return held;
    }
    remove(held);
    return null;
  }

  /** The same for a claim and a reader, which must not write. */
  @Nullable Held peek(RecordKind kind, String key) {
    return shelf.get(slotOf(kind, key)) instanceof Held held && !successors.isVoid(held.author())
        ? held
        : null;
  }

  /** The time for a new record in place of that one. */
  long timeAfter(@Nullable Held replaced) {
    savedClock.load();
    return Math.max(clock.tick(), justAfter(replaced));
  }

  /** The earliest time that beats that record. */
  long justAfter(@Nullable Held replaced) {
    if (replaced == null) {
      return 0;
    }
    long timeUs = replaced.record().stamp().timeUs();
    if (!clock.canSucceed(timeUs)) {
      throw new Refusal(
          replaced.author().name()
              + " has stamped this key over 10,000 years ahead; revoke that device");
    }
    return timeUs + 1;
  }

  /** Signs a claim. */
  Held sign(Content content) {
    return sign(content, null);
  }

  Held sign(Content content, @Nullable Ancestry ancestry) {
    if (isRevoked()) {
      throw new Refusal("this device has been revoked");
    }
    return signAt(nowUs(), content, ancestry);
  }

  /** It does not use the storage, so any thread may call it. */
  Held signAt(long bornUs, Content content, @Nullable Ancestry ancestry) {
    return new Held(
        SignedRecord.sign(context.identity(), group, content, ancestry), self(), bornUs);
  }

  /** Signs the clearing that frees the room of this device's own value. */
  Held retire(Held value) {
    return new Held(
        SignedRecord.retirementOf(value.record(), context.identity(), group), self(), nowUs());
  }

  /** Signs and stores a client's claim, or refuses for want of room. */
  Held write(Content content, @Nullable Held replaced) {
    Held held = sign(content);
    if (room.lackForOwn(changeOf(held, replaced)) instanceof String reason) {
      throw new Refusal(reason);
    }
    store(held);
    return held;
  }

  /** Stores a record unless it is obsolete or has no room, and returns whether it did. */
  boolean merge(Held offered) {
    boolean expired = offered.dueUs() <= nowUs() || offered.record().erased();
    if (successors.isVoid(offered.author()) || (expired && isDeletedAtExpiry(offered))) {
      return false;
    }
    Held held = expired ? erased(offered) : offered;
    clock.follow(held.record().stamp().timeUs());
    if (held.record().content().kind() == RecordKind.VALUE) {
      return values.merge(held);
    }
    Held replaced = get(RecordKind.CLAIM, held.record().draft().key());
    if ((replaced != null && !held.record().beats(replaced.record()))
        || !hasRoomFor(changeOf(held, replaced))) {
      return false;
    }
    store(held);
    return true;
  }

  private static Room.Change changeOf(Held claim, @Nullable Held replaced) {
    return new Room.Change(
        claim, replaced == null ? List.of() : List.of(replaced), replaced != null);
  }

  /** Whether a record that no client is waiting for can be stored. If not, watchers are told. */
  boolean hasRoomFor(Room.Change change) {
    if (!(room.lackForFetched(change) instanceof String reason)) {
      return true;
    }
    overflow = reason;
    if (!warned) {
      context
          .warn()
          .accept("records of " + change.added().author().name() + " are not kept: " + reason);
    }
    warned = true;
    return false;
  }

  void store(Held held) {
    savedClock.load();
    changed = true;
    wills.onRecord(held.record().content());
    shelf.put(slotOf(held), held);
    savedClock.save();
  }

  void remove(Held held) {
    changed = true;
    shelf.remove(slotOf(held));
  }

  /** Has watchers forget that record's key if they hold that stamp. */
  void tellDropped(Held ofKey, Stamp stamp) {
    changed = true;
    shelf.addNotice(
        keyOf(ofKey), new Held(ofKey.record().asNoticeOf(stamp), ofKey.author(), ofKey.bornUs()));
  }

  /** This node has stored a record that no message carries, so its neighbours need an offer. */
  void onOwnAccord() {
    cleared = true;
  }

  boolean hasRoomForClaims() {
    return room.isAmpleForClaims(self());
  }

  /** Erases or deletes some of what has expired, and returns when more will have. */
  long expire() {
    for (Held held :
        shelf.dueBy(nowUs(), Posts.BATCH_BYTES).stream().limit(Posts.BATCH_ROWS).toList()) {
      changed = true;
      if (isDeletedAtExpiry(held)) {
        shelf.remove(slotOf(held));
      } else {
        shelf.put(slotOf(held), erased(held));
      }
    }
    return shelf.nextDueUs();
  }

  private static boolean isDeletedAtExpiry(Held held) {
    return held.record().content().kind() != RecordKind.VALUE;
  }

  private static Held erased(Held held) {
    return new Held(held.record().erase(), held.author(), held.bornUs());
  }

  /** Removes a batch of revoked authors' records, and returns whether there was any. */
  boolean dropRevoked() {
    if (isRevoked()) {
      // It cannot sign what must take their place, and without that older values would return.
      return false;
    }
    if (voidSlots.isEmpty()) {
      shelf.authors().stream()
          .filter(successors::isVoid)
          .flatMap(author -> shelf.slotsOf(author, MAX_VOID_SLOTS).stream())
          .limit(MAX_VOID_SLOTS)
          .forEach(voidSlots::add);
    }
    int rows = 0;
    for (int bytes = 0;
        rows < Posts.BATCH_ROWS
            && bytes < Posts.BATCH_BYTES
            && voidSlots.poll() instanceof Slot slot;
        rows++) {
      if (shelf.get(slot) instanceof Held held && successors.isVoid(held.author())) {
        var _ = get(held.record().content().kind(), held.record().draft().key());
        // Damage may have put it in another slot than its own.
        shelf.remove(slot);
        bytes += held.record().weight();
      }
    }
    return rows > 0;
  }

  /** One for each kind, by its code. */
  List<Long> fingerprints() {
    return Arrays.stream(RecordKind.values()).map(kind -> shelf.fingerprint(kind.range())).toList();
  }

  /** Whether it has stored a record of its own accord since this was last asked. */
  boolean takeCleared() {
    boolean any = cleared;
    cleared = false;
    return any;
  }

  /** Why a record was turned away since this was last asked, or null if none was. */
  @Nullable String takeOverflow() {
    String reason = overflow;
    overflow = null;
    return reason;
  }

  boolean hasChanged() {
    return changed;
  }

  /** Ends a transaction, and returns whether any record was changed in it. */
  boolean settle(boolean committed) {
    if (!committed) {
      savedClock.onRollback();
      revocations.onRollback();
      values.onRollback();
      format3.onRollback();
    }
    boolean wasChanged = changed;
    changed = false;
    return wasChanged;
  }
}
