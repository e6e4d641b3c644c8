package harrow.protocol.station;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * How many registrations a node's groups may check (L20). A node that has lost its disk has
 * thousands to check just when its groups wait for it, and no key and no send waits for those.
 */
public final class RegisterQuota {
  /**
   * So many a second take a five-hundredth of a core. They come together, to share a write to the
   * disk and a frame to each neighbour.
   */
  private static final int TRICKLE = 25;

  private final Station station;
  private final Quota ofPoll = new Quota(128, 16);
  private final Quota ofSecond = new Quota(TRICKLE, TRICKLE);
  private long trickledUs = LONG_AGO;

  /**
   * A starved node may have a hundredth of a core, of which the usual trickle would take a sixth.
   */
  private long gapUs = SECOND;

  RegisterQuota(Station station) {
    this.station = station;
  }

  /** A poll begins. */
  public void refill(boolean starved) {
    ofPoll.refill(starved);
    gapUs = starved ? Promised.SPLIT_US : SECOND;
    if (station.nowUs() - trickledUs >= gapUs) {
      trickledUs = station.nowUs();
      ofSecond.refill(starved);
    }
  }

  /** Whether one more may be checked now. If not, there will be a poll when it may. */
  public boolean allows(boolean urgent) {
    if (!urgent && (station.joinsFirst || (ofSecond.isSpent() && !hasTimeToSpare()))) {
      station.agenda.wakeAt(trickledUs + gapUs);
      return false;
    }
    if (ofPoll.isSpent()) {
      station.agenda.wakeAt(station.nowUs() + Agenda.TICK_US);
    }
    return !ofPoll.isSpent();
  }

  public void spend() {
    ofPoll.spend();
    ofSecond.spend();
  }

  /** Nodes that share a core would fill it long before any of them lacked leisure. */
  private boolean hasTimeToSpare() {
    return station.load.hasLeisure() && station.load.machinePercent() < Load.LEISURELY_PERCENT;
  }
}
