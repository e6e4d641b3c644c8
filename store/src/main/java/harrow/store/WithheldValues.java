package harrow.store;

import harrow.store.SignedRecord.Form;
import java.util.List;

/**
 * Looks after the replaced values that this node is given (X16). It takes one only beneath what has
 * replaced it, and wants a payload that was withheld once that is gone.
 */
final class WithheldValues {
  /** Whether one has come ahead of what replaced it, as the order of positions may have it. */
  private boolean hasTurnedAway;

  private boolean owesComparison;

  /**
   * Otherwise a whole one would be passed on as current. And a key could lose its value to one that
   * says nothing, by a cut or by a lie.
   */
  boolean admitsBeneath(Held offered, Versions held) {
    boolean admits = held.showReplaced(offered);
    hasTurnedAway |= !admits;
    return admits;
  }

  /** A key's records have changed. Returns them, each in the form that it should now have. */
  Versions review(Versions changed) {
    owesComparison |= hasTurnedAway;
    hasTurnedAway = false;
    if (changed.all().stream().noneMatch(held -> held.record().lacksPayload())) {
      return changed;
    }
    List<Held> heads = changed.heads();
    owesComparison |= heads.stream().anyMatch(head -> head.record().form() == Form.WITHHELD);
    return new Versions(
        changed.all().stream()
            .map(held ->
                held.record().lacksPayload()
                    ? held.as(heads.contains(held) ? Form.WANTED : Form.WITHHELD)
                    : held)
            .toList());
  }

  /** Whether the neighbours' last offers may have more for this node now. It says so only once. */
  boolean takeOwedComparison() {
    boolean owed = owesComparison;
    owesComparison = false;
    return owed;
  }
}
