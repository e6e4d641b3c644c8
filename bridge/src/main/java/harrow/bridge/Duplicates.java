package harrow.bridge;

import harrow.client.Client;
import harrow.client.Event;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** Knows the second copy of a publication that a {@link Lane} has sent again. */
final class Duplicates {
  /** Overflow forgets the one that has been quiet longest. */
  private static final int MOST_SOURCES = 65_536;

  /** An id counts for its sender alone, or one member could silence another by copying it. */
  private record Source(String group, String device, String run) {}

  /**
   * The numbers that a source has lately used, as in IPsec's replay window. The highest alone would
   * not do: one that a busy node turned away comes after its successors.
   */
  private static final class Recent {
    /** Several times what a lane can have in flight. An older number passes for new. */
    private static final int NUMBERS = 2 * Client.WINDOW;

    private final BitSet seen = new BitSet();
    private long highest;

    boolean add(long number) {
      if (number <= highest - NUMBERS) {
        return true;
      }
      for (highest = Math.max(highest, number - NUMBERS); highest < number; highest++) {
        seen.clear(Math.floorMod(highest + 1, NUMBERS));
      }
      boolean isNew = !seen.get(Math.floorMod(number, NUMBERS));
      seen.set(Math.floorMod(number, NUMBERS));
      return isNew;
    }
  }

  private final SequencedMap<Source, Recent> bySource = new LinkedHashMap<>();

  boolean isFirstCopy(Event.Message message, Envelope.Id id) {
    Source source = new Source(message.group(), message.from().name(), id.run());
    Recent recent = Objects.requireNonNullElseGet(bySource.get(source), Recent::new);
    bySource.putLast(source, recent);
    if (bySource.size() > MOST_SOURCES) {
      bySource.pollFirstEntry();
    }
    return recent.add(id.number());
  }
}
