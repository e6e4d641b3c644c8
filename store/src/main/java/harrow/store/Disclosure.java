package harrow.store;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Seniority;
import harrow.store.SignedRecord.Form;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says, for one reply, in what form its asker may have each record (X16). A replaced value's
 * payload is only for a device that surely belonged when it was put.
 */
final class Disclosure {
  private final Records records;

  /** For how long this node has known the asker to belong, or less than any age if it does not. */
  private final long belongedUs;

  /**
   * Whether this node has only just heard of the asker's join, or has it in its view without one.
   */
  final boolean isForNewcomer;

  /** The stamps of each key's values that nothing has replaced. A key may have many writers. */
  private final Map<Slot, List<Stamp>> heads = new HashMap<>();

  Disclosure(Records records, Belonging belonging, String asker) {
    this.records = records;
    belongedUs =
        belonging.seniority().others().get(asker) instanceof Seniority.Join join
            ? records.shelf.startedUs() + records.nowUs() - join.knownUs()
            : Long.MIN_VALUE;
    isForNewcomer =
        belongedUs == Long.MIN_VALUE
            ? belonging.present().containsKey(asker)
            : belongedUs < Exchange.ECHO_US;
  }

  SignedRecord of(Held held) {
    return isGuarded(held) && belongedUs <= ageUs(held)
        ? held.record().as(Form.WITHHELD)
        : held.record();
  }

  /** Whether it has a payload, and has been replaced. */
  boolean isGuarded(Held held) {
    SignedRecord record = held.record();
    return record.content().kind() == RecordKind.VALUE
        && !record.erased()
        && record.draft().payload().bytes().length > 0
        && StandIn.voiding(held) == null
        && isReplaced(held);
  }

  /** Its age misses the time for which holders were off, and its stamp may be ahead. */
  private long ageUs(Held held) {
    records.savedClock.load();
    return Math.max(
        records.nowUs() - held.bornUs(), records.clock.nowUs() - held.record().stamp().timeUs());
  }

  private boolean isReplaced(Held value) {
    return !heads
        .computeIfAbsent(
            records.keyOf(value),
            key ->
                new Versions(records.shelf.versions(key))
                    .heads().stream().map(head -> head.record().stamp()).toList())
        .contains(value.record().stamp());
  }
}
