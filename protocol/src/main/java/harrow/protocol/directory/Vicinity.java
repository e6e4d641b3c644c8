package harrow.protocol.directory;

import static harrow.protocol.link.Distance.reachFrom;
import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.link.Distance;
import harrow.protocol.link.Link;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node's links, taken together at one time, show of which peers share its uplink (D12).
 *
 * <p>There are two signs. A peer is on the subnet of this machine's default route, and so has the
 * same gateway. Or it is among the nearest peers. Each means something only beside a peer that
 * lacks it: one subnet may span many sites, and all peers may be equally far.
 */
final class Vicinity {
  /** A subnet that takes longer to cross is bridged over a satellite. */
  private static final long LONGEST_SUBNET_US = Promised.FADE_US / 2;

  /** Beyond this, a node's nearest peers are more likely across a mobile carrier than its Wi-Fi. */
  private static final long LONGEST_GUESS_US = 64 * MS;

  private final Station station;
  private final List<Link> links;
  private final List<LocalNetwork> networks;
  private long nearestUs = LONGEST_SUBNET_US;
  private long farthestUs;
  private boolean hasPeerElsewhere;

  /** The farthest of those that more samples could show to be farther than is known. */
  private @Nullable Link unsure;

  Vicinity(Station station, List<Link> links) {
    this.station = station;
    this.links = links;
    networks = station.effects.localNetworks();
    long lastingUs = LONGEST_SUBNET_US;
    for (Link link : links) {
      if (link.distance().hasLasted()) {
        lastingUs = Math.min(lastingUs, link.distance().us());
      }
      nearestUs = Math.min(nearestUs, link.distance().us());
      farthestUs = Math.max(farthestUs, link.distance().atLeastUs());
      hasPeerElsewhere = hasPeerElsewhere || isElsewhere(link.routeAddress());
      if (!link.distance().isSteady()
          && (unsure == null || link.distance().us() > unsure.distance().us())
          && !link.isSilent()) {
        unsure = link;
      }
    }
    nearestUs = lastingUs < LONGEST_GUESS_US ? lastingUs : nearestUs;
  }

  /** The link whose next sample may well make a sign count for that peer, if there is one. */
  @Nullable Link worthProbingFor(Link link) {
    if (!link.isFar() || !mayBeGuessed(link, true) || link.isSilent()) {
      return null;
    }
    long beyondUs = reachFrom(link.distance().us());
    if (farthestUs > beyondUs) {
      return link.distance().isSteady() ? null : link;
    }
    return unsure != null && unsure.distance().us() > beyondUs ? unsure : null;
  }

  /**
   * Whether the peer has either sign.
   *
   * @param already whether this node has called it near, and so bears with more jitter
   */
  boolean allows(Link link, boolean already) {
    return sharesGateway(link) || mayBeGuessed(link, already);
  }

  /** Whether it has one that another peer lacks. */
  boolean suggests(Link link) {
    return (hasPeerElsewhere && sharesGateway(link))
        || (mayBeGuessed(link, false) && farthestUs > reachFrom(link.distance().us()));
  }

  /** Whether it has both, so that a bottleneck on the way to it may be the local network itself. */
  boolean hasBothSigns(Link link) {
    return hasPeerElsewhere && sharesGateway(link) && isAmongNearest(link, true);
  }

  /** Of the links that lack that peer's signs, the one to the best uplink. */
  @Nullable Link wayOutBeside(Link link) {
    long beyondUs = reachFrom(link.distance().us());
    return links.stream()
        .filter(other -> other.isFar() && other.isLively())
        .filter(other ->
            isElsewhere(other.routeAddress())
                || (!sharesGateway(other) && other.distance().atLeastUs() > beyondUs))
        .max(Comparator.comparingDouble(Link::peerRate))
        .orElse(null);
  }

  private boolean sharesGateway(Link link) {
    return link.distance().us() < LONGEST_SUBNET_US
        && link.routeAddress().isDirect()
        && !networks.isEmpty()
        && networks.getFirst().contains(link.routeAddress());
  }

  /** On a metered uplink a wrong guess would cost money, and nothing would show it. */
  private boolean mayBeGuessed(Link link, boolean already) {
    return isAmongNearest(link, already)
        && nearestUs < LONGEST_GUESS_US
        && (already || link.distance().isKnown())
        && !link.distance().mayBePassing()
        && !station.isMetered
        && !isElsewhere(link.routeAddress());
  }

  private boolean isAmongNearest(Link link, boolean already) {
    long slackUs = already ? 2 * Math.min(nearestUs, Distance.NEAR_US) : 0;
    return link.distance().us() < reachFrom(nearestUs) + slackUs;
  }

  private boolean isElsewhere(Address route) {
    if (!route.isDirect()) {
      return true;
    } else if (route.isV4() && !networks.isEmpty()) {
      return !route.isLoopback() && !station.isOnLocalNetwork(route);
    }
    return route.isPublic() && route.machine() != station.contact().address().machine();
  }
}
