package harrow.protocol.ordering;

import harrow.crypto.Credential;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Finds peers in one view's roster. Every frame asks, and mostly of the peer that was last found.
 */
final class Places {
  private final Roster roster;

  private @Nullable Credential lastProved;
  private long lastRun;
  private int lastPlace;

  Places(Roster roster) {
    this.roster = roster;
  }

  int of(Channel link) {
    Credential proved = link.credential();
    if (proved == null) {
      return roster.indexOf(link.name());
    }

    if (!isLast(proved, link.run())) {
      lastProved = proved;
      lastRun = link.run();
      int place = roster.indexOf(proved.name());
      lastPlace = place >= 0 && roster.get(place).isProvedBy(proved, lastRun) ? place : -1;
    }
    return lastPlace;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isLast(Credential proved, long run) {
    return proved == lastProved && run == lastRun;
  }
}
