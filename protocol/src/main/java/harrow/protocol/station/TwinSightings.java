package harrow.protocol.station;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The names under which two devices have lately been seen running. */
public final class TwinSightings {
  /** Overflow forgets the one seen longest ago. */
  private static final int MAX_NAMES = 64;

  /** Several of the longest pauses between the dials of a device that is kept out. */
  private static final long MEMORY_US = 120 * Agenda.SECOND;

  private final SequencedMap<String, Long> seenUs = new LinkedHashMap<>();

  void note(long nowUs, String name) {
    seenUs.putLast(name, nowUs);
    if (seenUs.size() > MAX_NAMES) {
      seenUs.pollFirstEntry();
    }
  }

  public List<String> names(long nowUs) {
    seenUs.values().removeIf(thenUs -> nowUs - thenUs > MEMORY_US);
    return seenUs.keySet().stream().sorted().toList();
  }
}
