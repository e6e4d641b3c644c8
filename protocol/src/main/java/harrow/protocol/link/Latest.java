package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import org.jspecify.annotations.Nullable;

/** The latest time at which something was said, and the latest at which another said it. */
final class Latest<T> {
  private @Nullable T by;
  private long atUs = LONG_AGO;
  private long byAnotherUs = LONG_AGO;

  void note(T party, long nowUs) {
    byAnotherUs = apartFromUs(party);
    by = party;
    atUs = nowUs;
  }

  long apartFromUs(T party) {
    return party.equals(by) ? byAnotherUs : atUs;
  }
}
