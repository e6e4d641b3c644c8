package harrow.bridge;

import harrow.client.Event;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Knows the second copy of a publication that a {@link Lane} has sent again. */
final class Duplicates {
  /** Overflow forgets the one that has been quiet longest. */
  private static final int MOST_SOURCES = 65_536;

  /** An id counts for its sender alone, or one member could silence another by copying it. */
  private record Source(String group, String device, String run) {}

  private final SequencedMap<Source, Long> highest = new LinkedHashMap<>();

  boolean isFirstCopy(Event.Message message, Envelope.Id id) {
    Source source = new Source(message.group(), message.from().name(), id.run());
    if (id.number() <= highest.getOrDefault(source, -1L)) {
      return false;
    }
    highest.putLast(source, id.number());
    if (highest.size() > MOST_SOURCES) {
      highest.pollFirstEntry();
    }
    return true;
  }
}
