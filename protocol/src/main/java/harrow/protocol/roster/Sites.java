package harrow.protocol.roster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A roster's sites. Ranks put each site's members side by side, with its head first (T1). */
public final class Sites {
  /** The place of each site's head, and then the roster's size. */
  private final int[] starts;

  public Sites(Roster roster) {
    starts =
        IntStream.rangeClosed(0, roster.size())
            .filter(place ->
                place == 0
                    || place == roster.size()
                    || !Rank.sameSite(roster.get(place - 1).rank(), roster.get(place).rank()))
            .toArray();
  }

  public int count() {
    return starts.length - 1;
  }

  /** The site of the member at that place. */
  public int of(int place) {
    int found = Arrays.binarySearch(starts, place);
    return found >= 0 ? found : -found - 2;
  }

  public int head(int site) {
    return starts[site];
  }

  public BitSet members(int site) {
    BitSet places = new BitSet();
    places.set(starts[site], starts[site + 1]);
    return places;
  }
}
