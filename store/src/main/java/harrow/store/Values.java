package harrow.store;

import harrow.protocol.api.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes and reads one group's values, of which a key has one for each writer (X12). */
final class Values {
  /** All of a live message that is neither credential, content nor the entries of an ancestry. */
  private static final int LIVE_OVERHEAD_BYTES = 98;

  private final Records records;
  private final RevokedValues revoked;
  private final Retirement retirement;
  final WithheldValues withheld = new WithheldValues();

  Values(Records records, Limits limits) {
    this.records = records;
    revoked = new RevokedValues(records, limits);
    retirement = new Retirement(records);
  }

  /** The records of a key, once those of revoked devices have been dropped. */
  Versions of(String key) {
    return of(records.slotOf(RecordKind.VALUE, key));
  }

  Versions of(Slot key) {
    Versions held = new Versions(records.shelf.versions(key));
    List<Held> lost = held.all().stream().filter(this::isVoid).toList();
    if (lost.isEmpty() || records.isRevoked()) {
      return held.without(this::isVoid);
    }
    Versions left = held.without(lost::contains);
    for (Held each : lost) {
      records.remove(each);
      records.tellDropped(each, each.record().stamp());
      if (revoked.voidingFor(key, each, left) instanceof Held voiding) {
        left = apply(left, left.with(voiding));
        records.onOwnAccord();
      }
    }
    return settle(key, held, left);
  }

  private boolean isVoid(Held held) {
    return records.successors.isVoid(held.author());
  }

  /** Stamps, signs and stores a client's value, or throws a {@link Refusal}. */
  Held put(Content content, Versions held) {
    Held value = sign(content, held).asPutHere();
    Versions next = held.with(value);
    Room.Change change = changeOf(value, held, next);
    if (records.room.lackForOwn(change) != null) {
      while (records.room.lackForOwn(change) instanceof String reason) {
        if (!retirement.retireOne()) {
          throw new Refusal(reason);
        }
      }
      // This very key may have been among those.
      return put(content, of(content.draft().key()));
    }
    settle(records.keyOf(value), held, apply(held, next));
    return value;
  }

  /** Signs a value that has seen those. Its stamp does not depend on them. */
  Held sign(Content content, Versions held) {
    return records.sign(content, ancestryOf(content, held));
  }

  Ancestry ancestryOf(Content content, Versions held) {
    int room =
        Payload.MAX_BYTES - LIVE_OVERHEAD_BYTES - records.self().encode().length - content.bytes();
    int maxEntries = Math.clamp(room / Ancestry.ENTRY_BYTES, 0, Ancestry.MAX_ENTRIES);
    return held.ancestryFor(records.shelf.writer(), records.self(), maxEntries);
  }

  /**
   * Signs a value that this device has put before and no longer holds. It goes under the writer
   * that has deleted it, so that no member takes it for a conflict.
   */
  Held signAgain(Content content, Versions held) {
    long writer =
        held.values().stream()
            .filter(value -> records.hasOwnKey(value.author()))
            .filter(value -> value.record().stamp().timeUs() > content.timeUs())
            .map(value -> value.record().ancestryOrNone().writer())
            .findFirst()
            .orElseGet(records.shelf::writer);
    return records.sign(content, new Ancestry(writer, List.of(), List.of()));
  }

  /** Stores a record unless it is obsolete or has no room, and returns whether it did. */
  boolean merge(Held offered) {
    Slot key = records.keyOf(offered);
    Versions held = of(key);
    if (offered.record().lacksPayload() && !withheld.admitsBeneath(offered, held)) {
      return false;
    }
    if (rivalOf(offered, held) instanceof Held rival) {
      records.onOwnAccord();
      if (!offered.record().beats(rival.record())) {
        return merge(offered.moved());
      }
      held = apply(held, held.with(rival.moved()));
    }
    Versions next = held.with(offered);
    if (!next.all().contains(offered) || held.all().contains(offered)) {
      return false;
    }
    if (!records.hasRoomFor(changeOf(offered, held, next))) {
      return false;
    }
    if (revoked.notedVoidingOver(key, offered, held) instanceof Held voiding) {
      next = next.with(voiding);
      records.onOwnAccord();
    }
    settle(key, held, apply(held, next));
    return true;
  }

  /** Whether this node too knows that value to be replaced. If not, it is fetched again later. */
  boolean hasReplaced(Held offered) {
    return withheld.admitsBeneath(offered, of(records.keyOf(offered)));
  }

  /** Another device's value in the slot that earlier formats shared, where only one can stay. */
  private static @Nullable Held rivalOf(Held offered, Versions held) {
    return held.all().stream()
        .filter(each -> each.record().sharesSlot() && offered.record().sharesSlot())
        .filter(each -> !each.author().equals(offered.author()))
        .findFirst()
        .orElse(null);
  }

  private static Room.Change changeOf(Held added, Versions held, Versions next) {
    return new Room.Change(added, held.without(next.all()::contains).all(), held.top() != null);
  }

  private Versions apply(Versions held, Versions next) {
    held.without(next.all()::contains).all().forEach(records::remove);
    next.without(held.all()::contains).all().forEach(records::store);
    return next;
  }

  /** Does what follows from a change of a key's records, and returns them. */
  private Versions settle(Slot key, Versions before, Versions changed) {
    Versions now = changed;
    for (Held correction : revoked.correctionsOf(changed)) {
      now = apply(now, now.with(correction));
      records.onOwnAccord();
    }
    now = apply(now, withheld.review(now));
    if (Reading.of(before) instanceof Reading was
        && Reading.of(now) instanceof Reading is
        && is.withdraws(was)) {
      records.tellDropped(is.source(), was.stamp());
    }
    retirement.onChanged(key, now);
    return now;
  }

  /** Frees some room if the store is nearly full, and returns whether it did. */
  boolean makeRoom() {
    int rows = 0;
    while (rows < Posts.BATCH_ROWS && records.room.isNearlyFull() && retirement.retireOne()) {
      rows++;
    }
    return rows > 0;
  }

  void onRollback() {
    retirement.onRollback();
  }

  /** Reads the keys that have changed since the cursor, until {@code take} has had enough. */
  long read(long cursor, Predicate<List<Replica.Value>> take) {
    long[] end = {cursor};
    records.shelf.arrivals(
        RecordKind.VALUE,
        cursor,
        arrival -> {
          end[0] = arrival.number();
          List<Replica.Value> told = new ArrayList<>();
          if (arrival.notice() instanceof Held notice) {
            told.add(Replica.Value.of(notice, records.nowUs(), true));
          }
          if (arrival.isLatest()) {
            read(new Versions(records.shelf.versions(arrival.slot())), told);
          }
          return take.test(told);
        });
    return end[0];
  }

  /** A reader must not write, so what lies beneath a void record waits until that is dropped. */
  private void read(Versions held, List<Replica.Value> told) {
    List<Held> lost = held.all().stream().filter(this::isVoid).toList();
    lost.forEach(each -> told.add(Replica.Value.of(each, records.nowUs(), true)));
    if (Reading.of(held.without(lost::contains)) instanceof Reading reading
        && lost.stream().allMatch(each -> reading.source().record().beats(each.record()))) {
      told.add(reading.toValue(records.nowUs()));
    }
  }

  /** This device's record of that time, if it is that put. */
  @Nullable Held findOwn(Versions held, long timeUs, Draft draft) {
    return held.values().stream()
        .filter(value -> value.record().stamp().timeUs() == timeUs)
        .filter(value -> !value.record().lacksPayload())
        .filter(value -> records.hasOwnKey(value.author()) && value.record().isOf(draft))
        .findFirst()
        .orElse(null);
  }
}
