package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.station.Promised;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Dials the namesakes whose rivals have been given up (L1). Their own dials have grown rare while
 * they were kept out, so one lost packet of this dial would cost them seconds.
 */
final class DialBacks {
  private static final int DIALS = 3;

  private record Invitation(Address address, long dueUs, int dialsLeft) {}

  private final Links links;
  private final Map<Link, Invitation> invitations = new LinkedHashMap<>();

  DialBacks(Links links) {
    this.links = links;
  }

  void invite(Link link, Address address) {
    invitations.put(link, dial(link, address, DIALS));
  }

  void poll() {
    if (!invitations.isEmpty()) {
      invitations
          .entrySet()
          .removeIf(each -> !each.getKey().isDown() || each.getValue().dialsLeft == 0);
      invitations.replaceAll((link, last) ->
          links.station.agenda.due(last.dueUs) ? dial(link, last.address, last.dialsLeft) : last);
    }
  }

  /** A dial of an unproved address takes two round trips (S9). */
  private Invitation dial(Link link, Address address, int dialsLeft) {
    long nowUs = links.station.nowUs();
    long dueUs =
        nowUs + 2 * Math.min(link.longRttUs(), Promised.LONGEST_RTT_US) + Watch.ACK_DELAY_US;
    links.sessions.dialBack(nowUs, address);
    links.station.agenda.wakeAt(dueUs);
    return new Invitation(address, dueUs, dialsLeft - 1);
  }
}
