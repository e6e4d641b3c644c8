package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;

/**
 * How many other sites one site should feed (T10). A star is fastest, but its root's uplink carries
 * every copy. So a tree starts wide, and narrows when a member finds that its own uplink is full.
 */
final class Width {
  private static final int NARROWEST = 2;
  private static final long SAMPLE_US = 100 * MS;

  /**
   * How many more samples must find the uplink full than not. A view change's burst is over sooner.
   */
  private static final int STRAIN_LIMIT = 12;

  /** Below this many bytes a second in all copies, a group is not what fills an uplink. */
  private static final long HEAVY_BYTES = 12_000;

  private static final long SETTLING_US = 3 * SECOND;
  private static final long NARROW_FOR_US = 600 * SECOND;

  private final Agenda agenda;
  private int sites = Shape.WIDEST_STAR;
  private int wanted = Shape.WIDEST_STAR;
  private long changedUs = LONG_AGO;
  private long sampledUs = LONG_AGO;
  private long bytesSeen;
  private double bytesPerSecond;
  private int strain;

  Width(Agenda agenda) {
    this.agenda = agenda;
  }

  /** The width in force. */
  int sites() {
    return sites;
  }

  /** The most that this member's own uplink seems to bear. */
  int wanted() {
    return wanted;
  }

  /** Returns whether that is a change. */
  boolean set(int newSites) {
    int former = sites;
    sites = Math.clamp(newSites, NARROWEST, Shape.WIDEST_STAR);
    if (sites != former) {
      changedUs = agenda.nowUs();
      strain = 0;
    }
    return sites != former;
  }

  /** The bytes are all that the group has carried. */
  void sample(Tree tree, long bytes, boolean uplinkFull) {
    long nowUs = agenda.nowUs();
    if (nowUs - sampledUs < SAMPLE_US) {
      return;
    }
    bytesPerSecond +=
        (Math.max(0, bytes - bytesSeen) * (double) SECOND / (nowUs - sampledUs) - bytesPerSecond)
            / 8;
    bytesSeen = bytes;
    sampledUs = nowUs;
    int far = 0;
    for (Tree.Child child : tree.children()) {
      far += child.link.isFar() ? 1 : 0;
    }
    boolean strained = uplinkFull && far > NARROWEST && bytesPerSecond * far > HEAVY_BYTES;
    strain = strained ? strain + 1 : Math.max(0, strain - 1);
    if (strain >= STRAIN_LIMIT && nowUs - changedUs > SETTLING_US) {
      wanted = Math.max(NARROWEST, Math.min(sites, far) * 2 / 5);
      changedUs = nowUs;
      strain = 0;
    } else if (nowUs - changedUs > NARROW_FOR_US && wanted < Shape.WIDEST_STAR) {
      wanted = Math.min(Shape.WIDEST_STAR, 2 * wanted);
      changedUs = nowUs;
    }
  }
}
