package harrow.protocol.store;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One group's records, and the rules for what may enter and what must go (X2, X3, X8). */
final class Records {
  /** Sides of a split fill their stores separately, and must still come to hold the same. */
  private static final int SLACK = 2;

  /** A key that has a value can always be cleared, if the clearing's payload is no longer. */
  private static final int SMALL_CLEARING_BYTES = 256;

  /** Finding them takes a sort of all, so they are read this many at a time. */
  private static final int MAX_VOID_SLOTS = 32 << 10;

  final String group;
  final GroupStorage shelf;
  final Authors authors;
  final HybridClock clock;
  final SavedClock savedClock;
  final KnownRevocations revocations = new KnownRevocations(this);

  final Successors successors = new Successors(this);
  final Renewals renewals = new Renewals(this);
  final Overwritten overwritten;
  private final RevokedValues revoked;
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
    overwritten = new Overwritten(this, context.limits().authorBytes());
    revoked = new RevokedValues(this, context.limits());
  }

  long nowUs() {
    return context.storage().nowUs();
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

  Slot slotOf(SignedRecord record) {
    return slotOf(record.content().kind(), record.draft().key());
  }

  @Nullable Held get(RecordKind kind, String key) {
    return get(slotOf(kind, key));
  }

  /** The same for a reader, which must not write. */
  @Nullable Held peek(RecordKind kind, String key) {
    return shelf.get(slotOf(kind, key)) instanceof Held held && !successors.isVoid(held.author())
        ? held
        : null;
  }

  private @Nullable Held get(Slot slot) {
    Held held = shelf.get(slot);
    if (held == null || !successors.isVoid(held.author())) {
      return held;
    }
    drop(slot, held);
    return shelf.get(slot);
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

  Held sign(Content content) {
    Identity me = context.identity();
    if (authors.isRevoked(me.credential())) {
      throw new Refusal("this device has been revoked");
    }
    return new Held(SignedRecord.sign(me, group, content), me.credential(), nowUs());
  }

  /** Signs and stores a client's record, or refuses for want of room. */
  Held write(Content content, @Nullable Held replaced) {
    Held held = sign(content);
    if (lackOfRoom(held, replaced, 1) instanceof String reason) {
      throw new Refusal(reason);
    }
    store(slotOf(held.record()), held, replaced);
    return held;
  }

  /** Signs and stores a record that no client has asked for. */
  void restate(Content content) {
    cleared |= merge(sign(content));
  }

  /** Stores a record if it beats what its slot holds, and returns whether it did. */
  boolean merge(Held offered) {
    boolean expired = offered.dueUs() <= nowUs() || offered.record().erased();
    if (successors.isVoid(offered.author()) || (expired && isDeletedAtExpiry(offered))) {
      return false;
    }
    Held held = expired ? erased(offered) : offered;
    clock.follow(held.record().stamp().timeUs());
    Slot slot = slotOf(held.record());
    Held replaced = get(slot);
    if (replaced != null && !held.record().beats(replaced.record())) {
      return false;
    }
    if (replaced == null && revoked.clearingOver(slot, held.record()) instanceof Held clearing) {
      cleared = true;
      return merge(clearing);
    }
    if (lackOfRoom(held, replaced, SLACK) instanceof String reason) {
      overflow = reason;
      if (!warned) {
        context.warn().accept("records of " + held.author().name() + " are not kept: " + reason);
      }
      warned = true;
      return false;
    }
    store(slot, held, replaced);
    if (!authors.isRevoked(self()) && revoked.correctionOf(slot, held) instanceof Content better) {
      Held correction = sign(better);
      if (lackOfRoom(correction, held, SLACK) == null) {
        cleared = true;
        store(slot, correction, held);
      }
    }
    return true;
  }

  private void store(Slot slot, Held held, @Nullable Held replaced) {
    if (replaced != null) {
      overwritten.onReplaced(slot, replaced, held);
    }
    savedClock.load();
    changed = true;
    shelf.put(slot, held);
    savedClock.save();
  }

  private @Nullable String lackOfRoom(Held held, @Nullable Held replaced, int slack) {
    int bytes = held.record().encode().length;
    int freed = replaced == null ? 0 : replaced.record().encode().length;
    Draft draft = held.record().draft();
    boolean clears = draft.clear() && draft.payload().bytes().length <= SMALL_CLEARING_BYTES;
    boolean shrinks = replaced != null && (clears || held.record().erased());
    boolean needsNoRoom = shrinks || bytes <= freed;
    boolean replacesOwn = replaced != null && replaced.author().equals(held.author());
    if (needsNoRoom && (replacesOwn || slack == SLACK)) {
      return null;
    }
    Limits limits = context.limits();
    if (!needsNoRoom && shelf.bytes() + bytes - freed > slack * limits.groupBytes()) {
      return "the store of "
          + group
          + " is full at "
          + (limits.groupBytes() >> 20)
          + " MiB; clear some values";
    }
    // A later member never sees what was replaced, so taking over a key counts for the share.
    int ownFreed = replacesOwn ? freed : 0;
    long used = shelf.bytes(held.author(), held.record().content().kind());
    return used + bytes - ownFreed > (shrinks ? SLACK : slack) * limits.authorBytes()
        ? held.author().name()
            + " has used its "
            + (limits.authorBytes() >> 20)
            + " MiB of the store of "
            + group
            + "; clear some of its values"
        : null;
  }

  /**
   * Whether this node's claims take under a sixteenth of their share, and the store is not half
   * full.
   */
  boolean hasRoomForClaims() {
    return shelf.bytes(self(), RecordKind.CLAIM) < context.limits().authorBytes() / 16
        && shelf.bytes() < context.limits().groupBytes() / 2;
  }

  /** Erases or deletes some of what has expired, and returns when more will have. */
  long expire() {
    for (Held held :
        shelf.dueBy(nowUs(), Posts.BATCH_BYTES).stream().limit(Posts.BATCH_ROWS).toList()) {
      changed = true;
      if (isDeletedAtExpiry(held)) {
        shelf.remove(slotOf(held.record()));
      } else {
        shelf.put(slotOf(held.record()), erased(held));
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
        drop(slot, held);
        bytes += held.record().weight();
      }
    }
    return rows > 0;
  }

  /** X1: its key is cleared, since a member that was away may hold what it had replaced. */
  private void drop(Slot slot, Held held) {
    changed = true;
    shelf.drop(slot, new Held(held.record().withoutPayload(), held.author(), held.bornUs()));
    if (!isDeletedAtExpiry(held)
        && !authors.isRevoked(self())
        && revoked.clearingFor(slot, held) instanceof Held clearing) {
      cleared = true;
      merge(clearing);
    }
  }

  /** One for each kind, by its code. */
  List<Long> fingerprints() {
    return Arrays.stream(RecordKind.values()).map(kind -> shelf.fingerprint(kind.range())).toList();
  }

  /** Whether it has cleared or restored a key of its own accord since this was last asked. */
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
      renewals.onRollback();
    }
    boolean wasChanged = changed;
    changed = false;
    return wasChanged;
  }
}
