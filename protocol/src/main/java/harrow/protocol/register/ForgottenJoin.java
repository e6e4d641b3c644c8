package harrow.protocol.register;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.frame.DeviceFrame.Since;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks the peers whether this device belonged to one group before this run (G18). An emptied disk
 * may sign the very join that it has lost, so only that join's age tells it from a first one.
 */
final class ForgottenJoin {
  /** Two clocks run apart by less than this part of the time. */
  private static final int DRIFT = 1000;

  private final Station station;
  private final String group;
  private final long startedUs;
  private final Set<Link> asked = new HashSet<>();
  private long asksUntilUs = Agenda.LONG_AGO;
  private boolean isShown;

  ForgottenJoin(Station station, String group, long startedUs) {
    this.station = station;
    this.group = group;
    this.startedUs = startedUs;
  }

  /** A member that is met later than this comes by a merge, which has its own gap. */
  void ask() {
    asksUntilUs = station.nowUs() + Promised.HEAL_US;
  }

  void poll(Links links) {
    if (isShown || station.nowUs() >= asksUntilUs) {
      asked.clear();
      return;
    }
    for (Link link : List.copyOf(links.all())) {
      if (link.isInUse() && link.mayJoin(group) && !link.isFlooded() && asked.add(link)) {
        new Since(group, false, 0).sendTo(link);
      }
    }
  }

  /** Returns whether that answer shows it. */
  boolean onAnswer(long knownMs) {
    long runMs = (station.nowUs() - startedUs) / MS;
    boolean shows = asksUntilUs != Agenda.LONG_AGO && knownMs > runMs + runMs / DRIFT;
    isShown |= shows;
    return shows;
  }

  boolean isShown() {
    return isShown;
  }
}
