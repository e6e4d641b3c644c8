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
        long timeUs = held.record().stamp().timeUs() + 1;
        Draft draft = held.whatIsLeftAt(records.nowUs(), false);
        records.restate(StandIn.restored(StandIn.putUs(held)).at(timeUs, draft));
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

  /** A value that names a claim is a will's, and must go on naming it. */
  private boolean isDue(Held held) {
    Content content = held.record().content();
    return isFormerSelf(held.author())
        && content.kind() == RecordKind.VALUE
        && (content.claimant().isEmpty() || StandIn.of(held) != null)
        && !content.draft().clear()
        && !held.record().erased()
        && held.dueUs() > records.nowUs()
        && records.clock.canSucceed(content.timeUs());
  }

  void onRollback() {
    hasLooked = false;
  }
}
