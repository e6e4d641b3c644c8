package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** Carries a group's {@link HybridClock} from one run to the next (X2). */
final class SavedClock {
  /** A smaller jump of either clock is not worth a sync of its own. */
  private static final long JUMP_US = 100 * MS;

  /** Nothing says that the wall clock has been set, so an idle group looks this often. */
  private static final long LOOK_US = 600 * SECOND;

  private static final long YEAR_US = 365 * 24 * 3600 * SECOND;

  /** Two wall clocks that are wrong are seldom this close. It allows for an offer's way. */
  private static final long AGREEMENT_US = 10 * SECOND;

  private final HybridClock clock;
  private final Storage storage;
  private final GroupStorage shelf;

  private boolean isLoaded;

  /** A group that has stored nothing gets no file while the wall clock will do. */
  private boolean isOnDisk;

  private boolean isSaved;
  private long leadUs;
  private long aheadOfWallUs;

  /**
   * How far the wall clock was ahead of the storage's when another member's last agreed with it.
   */
  private @Nullable Long confirmedLeadUs;

  private boolean wasConfirmed;

  SavedClock(HybridClock clock, Storage storage, GroupStorage shelf) {
    this.clock = clock;
    this.storage = storage;
    this.shelf = shelf;
  }

  /** The clock works without the disk, so that a node with a damaged one can still say so. */
  void load() {
    if (isLoaded) {
      return;
    }
    leadUs = shelf.clockLeadUs();
    long provedUs = leadUs + storage.nowUs();
    if (shelf.note(NoteKinds.CLOCK, 0) instanceof byte[] note) {
      Reader in = new Reader(note);
      boolean sameBoot = in.id() == shelf.boot() && shelf.boot() != 0;
      long thenUs = in.id();
      aheadOfWallUs = in.id();
      wasConfirmed = in.remaining() > 0 && in.flag();
      long offUs = sameBoot ? 0 : Math.max(0, afterBoot(thenUs) - provedUs);

      clock.resume(provedUs + offUs);
      if (wasConfirmed) {
        onWallClock(clock.nowUs() - aheadOfWallUs);
      }
      isSaved = true;
    }
    isOnDisk = isSaved || leadUs != 0;
    if (isOnDisk) {
      clock.follow(provedUs);
      clock.settle();
    }
    isLoaded = true;
  }

  /** Another member's wall clock shows that time. */
  void onWallClock(long theirsUs) {
    if (Math.abs(theirsUs - storage.wallUs()) < AGREEMENT_US) {
      confirmedLeadUs = storage.wallUs() - storage.nowUs();
    }
  }

  private boolean isConfirmed() {
    return confirmedLeadUs != null
        && Math.abs(storage.wallUs() - storage.nowUs() - confirmedLeadUs) < AGREEMENT_US;
  }

  /**
   * Only the wall clock knows how long the machine was off. One that was behind the group's may
   * have been set right meanwhile, unless another member's showed the same and it has not come back
   * at just the group's time.
   */
  private long afterBoot(long thenUs) {
    long wallUs = storage.wallUs();
    long offUs = wallUs + aheadOfWallUs - thenUs;
    boolean wasSet =
        offUs > YEAR_US
            || (aheadOfWallUs > 0
                && wallUs >= thenUs
                && (!wasConfirmed || wallUs - thenUs < aheadOfWallUs / 10));
    return wasSet ? wallUs : thenUs + offUs;
  }

  /**
   * Joins a transaction that writes anyway. It also puts the group among {@link Storage#groups}.
   */
  void save() {
    load();
    if (hasJumped() || clock.leadUs() != leadUs) {
      long nowUs = clock.nowUs();
      leadUs = clock.leadUs();
      aheadOfWallUs = nowUs - storage.wallUs();
      wasConfirmed = isConfirmed();
      shelf.saveClockLead(leadUs);
      shelf.putNote(
          NoteKinds.CLOCK,
          0,
          new Writer(24).id(shelf.boot()).id(nowUs).id(aheadOfWallUs).flag(wasConfirmed).toBytes());

      isOnDisk = true;
      isSaved = true;
    }
  }

  /** Returns when to look again. */
  long saveAnyJump() {
    if ((isOnDisk || Math.abs(clock.nowUs() - storage.wallUs()) > AGREEMENT_US) && hasJumped()) {
      save();
    }
    return isOnDisk ? storage.nowUs() + LOOK_US : NEVER;
  }

  private boolean hasJumped() {
    return !isSaved
        || (aheadOfWallUs > AGREEMENT_US && wasConfirmed != isConfirmed())
        || Math.abs(clock.leadUs() - leadUs) > JUMP_US
        || Math.abs(clock.nowUs() - storage.wallUs() - aheadOfWallUs) > JUMP_US;
  }

  void onRollback() {
    isSaved = false;
  }
}
