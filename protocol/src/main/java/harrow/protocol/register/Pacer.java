package harrow.protocol.register;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashMap;
import java.util.Map;

/** Keeps the registrations of all a node's groups to a small share of any uplink (G5). */
final class Pacer {
  /** They take one part in this many of what an uplink is known to carry. */
  private static final int SHARE = 16;

  /** The same for those of absent devices, for which somebody may be waiting. */
  private static final int PRESSING_SHARE = 2;

  /** Messages may fill a link for good. One frame then goes this often all the same. */
  private static final long LONGEST_WAIT_US = Promised.SPLIT_US;

  private final Agenda agenda;
  private final Links links;

  /** A frame, and how long it took of the uplink that it crossed. */
  private record Sent(long atUs, long tookUs) {
    long nextUs(int share) {
      return atUs + tookUs * share;
    }
  }

  private final Map<Link, Sent> lastTo = new HashMap<>();
  private Sent last = new Sent(Agenda.LONG_AGO, 0);

  Pacer(Agenda agenda, Links links) {
    this.agenda = agenda;
    this.links = links;
  }

  /** Whether a frame may go over that far link now. */
  boolean allows(Link link, boolean pressing) {
    int share = pressing ? PRESSING_SHARE : SHARE;
    long nextUs = last.nextUs(share);
    if (lastTo.get(link) instanceof Sent sent) {
      nextUs = Math.max(nextUs, sent.nextUs(share));
    }
    boolean hasRoom = link.room() > 0 && !link.isClaimed();
    return agenda.due(hasRoom ? nextUs : nextUs + LONGEST_WAIT_US);
  }

  void onSent(Link link, int bytes) {
    long nowUs = agenda.nowUs();
    lastTo.values().removeIf(sent -> sent.nextUs(SHARE) <= nowUs);
    last = new Sent(nowUs, timeUs(bytes, links.budget().controller.capacity()));
    lastTo.put(link, new Sent(nowUs, timeUs(bytes, link.peerRate())));
  }

  private static long timeUs(int bytes, double rate) {
    return (long) (bytes * Agenda.SECOND / Math.max(rate, Promised.LEAST_UPLINK_RATE));
  }
}
