package harrow.protocol.membership;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;

/**
 * Whether a view lists this member in the wrong site. A cold node may find its site only after it
 * has answered a roll call. The tree follows the roster, so until another view it would take its
 * own copy of every message through the uplink. That is worth a view only if the uplink is
 * congested.
 */
final class Placement {
  private Placement() {}

  /** A site that has only changed its name is still listed together, and needs no view. */
  static boolean isCostly(Station station, Links links, View view) {
    Roster roster = view.roster();
    String listed = roster.get(view.me()).contact().site();
    if (listed.equals(station.contact().site()) || !links.budget().controller.isLimited()) {
      return false;
    }
    for (Link link : links.all()) {
      int place = Links.isNearby(link) ? roster.indexOf(link.name()) : -1;
      if (place >= 0 && !roster.get(place).contact().site().equals(listed)) {
        return true;
      }
    }
    return false;
  }
}
