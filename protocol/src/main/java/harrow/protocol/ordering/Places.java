package harrow.protocol.ordering;

import harrow.crypto.Credential;
import harrow.protocol.link.Channel;
import harrow.protocol.roster.Roster;
import java.util.Arrays;

/** Finds peers in one view's roster. Every frame asks, and mostly of the same few neighbours. */
final class Places {
  /** Twice as many as a parent has children. Overflow forgets them all. */
  private static final int MOST_KNOWN = 64;

  private final Roster roster;

  /** The peers that were looked up: each one's credential, and its run followed by its place. */
  private Credential[] proofs = {};

  private long[] runsAndPlaces = {};

  Places(Roster roster) {
    this.roster = roster;
  }

  @SuppressWarnings("ReferenceEquality")
  int of(Channel link) {
    Credential proved = link.credential();
    if (proved == null) {
      return roster.indexOf(link.name());
    }

    long run = link.run();
    for (int i = 0; i < proofs.length; i++) {
      if (proofs[i] == proved && runsAndPlaces[2 * i] == run) {
        return (int) runsAndPlaces[2 * i + 1];
      }
    }
    int named = roster.indexOf(proved.name());
    int place = named >= 0 && roster.get(named).isProvedBy(proved, run) ? named : -1;
    int index = proofs.length % MOST_KNOWN;
    proofs = Arrays.copyOf(proofs, index + 1);
    runsAndPlaces = Arrays.copyOf(runsAndPlaces, 2 * index + 2);
    proofs[index] = proved;
    runsAndPlaces[2 * index] = run;
    runsAndPlaces[2 * index + 1] = place;
    return place;
  }
}
