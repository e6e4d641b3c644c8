package harrow.protocol.store;

import harrow.crypto.Credential;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Signs this device's values again if a revocation could void their credential and spare its
 * present one, as a deputy's end does (X1). No member then needs to know that the two are one
 * device's.
 */
final class Renewals {
  /** It beats a clearing of the value, which has that one's time. */
  static final long STEP_US = 1;

  private final Records records;
  private final Queue<Slot> slots = new ArrayDeque<>();
  private boolean hasLooked;

  Renewals(Records records) {
    this.records = records;
  }

  /** Does a batch, and returns whether more is left. */
  boolean advance() {
    if (!hasLooked) {
      hasLooked = true;
      slots.clear();
      records.shelf.authors().stream()
          .filter(this::isFormerSelf)
          .forEach(author -> slots.addAll(records.shelf.slotsOf(author, Integer.MAX_VALUE)));
    }
    for (int rows = 0, bytes = 0;
        rows < Posts.BATCH_ROWS && bytes < Posts.BATCH_BYTES && slots.poll() instanceof Slot slot;
        rows++) {
      if (records.shelf.get(slot) instanceof Held held && isDue(held)) {
        records.restate(renewalOf(held));
        bytes += held.record().weight();
      }
    }
    return !slots.isEmpty();
  }

  private boolean isFormerSelf(Credential author) {
    return author.block() < records.self().block()
        && records.hasOwnKey(author)
        && !records.authors.isRevoked(records.self())
        && !records.successors.isVoid(author);
  }

  /** One that expires may have done so at the others, and a later stamp would revive it. */
  private boolean isDue(Held held) {
    Content content = held.record().content();
    return isFormerSelf(held.author())
        && content.kind() == RecordKind.VALUE
        && !content.draft().clear()
        && !content.draft().expires()
        && !held.record().erased()
        && records.clock.canSucceed(content.timeUs());
  }

  private static Content renewalOf(Held held) {
    Content was = held.record().content();
    long timeUs = was.timeUs() + STEP_US;
    return was.claimant().isEmpty()
        ? StandIn.restored(was.timeUs()).at(timeUs, was.draft())
        : new Content(was.kind(), timeUs, was.draft(), was.claimant(), was.claimedUs());
  }

  /** Whether this device has signed that record in place of one of that time. */
  boolean isRenewalOf(Held held, Stamp earlier) {
    return records.hasOwnKey(held.author())
        && held.record().stamp().timeUs() == earlier.timeUs() + STEP_US;
  }

  void onRollback() {
    hasLooked = false;
  }
}
