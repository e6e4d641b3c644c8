package harrow.protocol.link;

import harrow.protocol.station.Promised;

/**
 * Checks one far link's sign of congestion against the others (L15). A full uplink shows on all of
 * them, and a peer that feigns one can show it only on its own.
 */
final class SecondOpinion {
  /** A watched link reports at least this often. */
  private static final long FRESH_US = Promised.SPLIT_US;

  private final Latest<Path> calm = new Latest<>();
  private final Latest<Path> troubled = new Latest<>();

  void note(Path path, long nowUs, boolean trouble) {
    (trouble ? troubled : calm).note(path, nowUs);
  }

  /** Whether other links have lately reported, and none of them any trouble. */
  boolean contradicts(Path path, long nowUs) {
    return nowUs - calm.apartFromUs(path) < FRESH_US
        && nowUs - troubled.apartFromUs(path) >= FRESH_US;
  }
}
