package harrow.store;

import harrow.crypto.Credential;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a group's store has room for a record (X8). */
record Room(String group, GroupStorage shelf, Limits limits) {
  /** Sides of a split fill their stores separately, and must still come to hold the same. */
  private static final int SLACK = 2;

  /** A key that has a value can always be cleared, if the clearing's payload is no longer. */
  private static final int SMALL_CLEARING_BYTES = 256;

  /** An ancestry of the usual length does not make a record count as grown. */
  private static final int USUAL_ENTRIES = 2 * Versions.SPARE_ENTRIES + 2;

  /**
   * What a record would do to the store.
   *
   * @param deleted the records that it takes the place of
   * @param keyIsHeld whether its key has any record
   */
  record Change(Held added, List<Held> deleted, boolean keyIsHeld) {
    private long growth() {
      return sizeOf(added) - deleted.stream().mapToLong(Change::sizeOf).sum();
    }

    private long growthOfShare() {
      return new Change(added, deleted.stream().filter(this::isOfSameAuthor).toList(), true)
          .growth();
    }

    private boolean isOfSameAuthor(Held held) {
      return held.author().equals(added.author());
    }

    private boolean clears() {
      Draft draft = added.record().draft();
      return keyIsHeld
          && (added.record().erased()
              || (draft.clear() && draft.payload().bytes().length <= SMALL_CLEARING_BYTES));
    }

    private boolean fitsInPlace() {
      return growth() <= 0
          || (added.record().ancestryOrNone().size() <= USUAL_ENTRIES
              && deleted.stream()
                  .anyMatch(held -> clears() || bareSizeOf(added) <= bareSizeOf(held)));
    }

    private static long sizeOf(Held held) {
      return held.record().encode().length;
    }

    private static long bareSizeOf(Held held) {
      return held.record().content().bytes();
    }
  }

  /** Why this node may not sign that for a client, or null if it may. */
  @Nullable String lackForOwn(Change change) {
    if (change.fitsInPlace() && change.deleted.stream().anyMatch(change::isOfSameAuthor)) {
      return null;
    }
    if (!change.fitsInPlace() && !change.clears() && exceeds(change, limits.groupBytes())) {
      return groupIsFull();
    }
    long share = (change.clears() ? SLACK : 1) * limits.authorBytes();
    return shareAfter(change) > share ? shareIsUsed(change) : null;
  }

  /**
   * Why another member's record cannot be taken, or null if it can. Earlier builds let an author
   * confirm any amount, so what is beyond twice its share has room of its own. It takes none from
   * the other authors.
   */
  @Nullable String lackForFetched(Change change) {
    if (change.fitsInPlace()) {
      return null;
    }
    long surplus = shareAfter(change) - SLACK * limits.authorBytes();
    if (surplus > 0) {
      // One author may thus have all that an earlier build's store could hold.
      long bound = SLACK * (limits.groupBytes() - limits.authorBytes());
      if (surplus() + Math.min(surplus, change.growthOfShare()) <= bound) {
        return null;
      }
      return exceeds(change, SLACK * limits.groupBytes()) ? groupIsFull() : shareIsUsed(change);
    }
    return !change.clears() && exceeds(change, SLACK * limits.groupBytes()) ? groupIsFull() : null;
  }

  /** Whether puts will soon be refused at every member. */
  boolean isNearlyFull() {
    long bound = limits.groupBytes() / 8 * 7;
    return shelf.bytes() > bound && shelf.bytes() - surplus() > bound;
  }

  /** Whether that author's claims take under a sixteenth of their share, in a half-empty store. */
  boolean isAmpleForClaims(Credential author) {
    return shelf.bytes(author, RecordKind.CLAIM) < limits.authorBytes() / 16
        && shelf.bytes() < limits.groupBytes() / 2;
  }

  private boolean exceeds(Change change, long bound) {
    long bytes = shelf.bytes() + change.growth();
    return bytes > bound && bytes - surplus() > bound;
  }

  private long shareAfter(Change change) {
    return shelf.bytes(change.added.author(), change.added.record().content().kind())
        + change.growthOfShare();
  }

  private long surplus() {
    return shelf.bytesBeyond(SLACK * limits.authorBytes());
  }

  private String groupIsFull() {
    return "the store of "
        + group
        + " is full at "
        + (limits.groupBytes() >> 20)
        + " MiB; clear some values";
  }

  private String shareIsUsed(Change change) {
    return change.added.author().name()
        + " has used its "
        + (limits.authorBytes() >> 20)
        + " MiB of the store of "
        + group
        + "; clear some of its values";
  }
}
