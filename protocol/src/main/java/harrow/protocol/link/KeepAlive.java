package harrow.protocol.link;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;

/**
 * Beats from within a cycle that is taking too long (L20). A node that falls behind suddenly would
 * otherwise say that it is starved only at the end of that cycle, when it has been given up.
 */
public final class KeepAlive {
  /** Half of the shortest silence that can lead to a verdict. */
  private static final long GAP_US = Promised.FADE_US / 2;

  /** The clock is read once in so many steps. */
  private static final int STEPS = 8;

  private final Links links;
  private int steps;
  private long beatUs = Agenda.LONG_AGO;

  KeepAlive(Links links) {
    this.links = links;
  }

  /** Comes before each datagram and each group's turn, and never while a packet is being made. */
  public void poll() {
    if (++steps < STEPS) {
      return;
    }
    steps = 0;
    Station station = links.station;
    long lagUs = station.effects.lagUs(station.nowUs());
    long clockUs = station.nowUs() + lagUs;
    if (lagUs > Agenda.TICK_US
        && clockUs - Math.max(beatUs, station.agenda.cycleBeganUs()) > GAP_US) {
      station.agenda.onOverrun();
      for (Link link : links.all()) {
        if (link.isWatched() && link.hasSession()) {
          link.sender.sendAcknowledgement(link.sessions.current(), link.stream());
        }
      }
      beatUs = station.nowUs() + station.effects.lagUs(station.nowUs());
    }
  }
}
