package harrow.protocol.ordering;

import harrow.crypto.Credential;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Finds peers in one view's roster. Every frame asks, and mostly of the same few neighbours. */
final class Places {
  /** A power of two, and about as many as a parent has children. */
  private static final int SLOTS = 32;

  private record Found(Credential proved, long run, int place) {
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(Credential other, long otherRun) {
      return proved == other && run == otherRun;
    }
  }

  private final Roster roster;

  /** A direct-mapped cache, by the peer's run. */
  private final @Nullable Found[] recent = new Found[SLOTS];

  Places(Roster roster) {
    this.roster = roster;
  }

  int of(Channel link) {
    Credential proved = link.credential();
    if (proved == null) {
      return roster.indexOf(link.name());
    }

    long run = link.run();
    int slot = (int) run & (SLOTS - 1);
    if (recent[slot] instanceof Found found && found.isOf(proved, run)) {
      return found.place;
    }
    int named = roster.indexOf(proved.name());
    int place = named >= 0 && roster.get(named).isProvedBy(proved, run) ? named : -1;
    recent[slot] = new Found(proved, run, place);
    return place;
  }
}
