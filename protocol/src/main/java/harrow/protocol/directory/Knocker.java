package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;

/**
 * Brings together the backbones of one local network when no address was given, or none works any
 * more (D9). A dial would show this node's name to the whole network, so it broadcasts a knock and
 * is dialled.
 *
 * <pre>
 * knock  type 1, the backbone's root 8, tag 8
 * </pre>
 */
public final class Knocker {
  /** The first that sessions do not use. */
  private static final byte TYPE = 16;

  private static final int BYTES = 1 + 2 * Long.BYTES;

  /** A heal has time for two. */
  private static final long GAP_US = 3 * SECOND;

  private final Station station;
  private final Links links;
  private final Neighbours neighbours;
  private final Backbone backbone;

  /** It may have no address left for them, if this machine has been given theirs. */
  private final boolean knewPeers;

  /** All may knock at once, and one dial from each is enough. */
  private final TokenBucket dials = new TokenBucket(2, 1);

  private long lookedUs = LONG_AGO;

  Knocker(
      Station station, Links links, Neighbours neighbours, Backbone backbone, boolean knewPeers) {
    this.knewPeers = knewPeers;
    this.station = station;
    this.links = links;
    this.neighbours = neighbours;
    this.backbone = backbone;
  }

  public static boolean isKnock(byte[] datagram, int length) {
    return length == BYTES && datagram[0] == TYPE;
  }

  /** A backbone's root is polled at each of its pulses, so this needs no alarm. */
  void poll() {
    if (!backbone.isRoot() || station.nowUs() - lookedUs < GAP_US) {
      return;
    }
    lookedUs = station.nowUs();
    if ((neighbours.where(Neighbours.Entry::isGiven).findAny().isEmpty() && !station.isRelay)
        || neighbours.sought().stream().anyMatch(Neighbours.Entry::isLasting)
        || (knewPeers && links.all().isEmpty())
        || links.all().stream().anyMatch(Knocker::isMissed)) {
      for (LocalNetwork network : station.effects.localNetworks()) {
        ByteBuffer knock = ByteBuffer.allocate(BYTES).put(TYPE).putLong(backbone.root());
        knock.putLong(tag(backbone.root(), network.address()));
        station.counters.count(Counter.PACKETS_SENT);
        station.counters.add(Counter.BYTES_SENT, BYTES);
        station.effects.transmit(network.broadcast(), knock.array(), BYTES);
      }
    }
  }

  private static boolean isMissed(Link link) {
    return link.isSilent() && !link.isRevoked();
  }

  void onKnock(Address from, byte[] datagram) {
    station.counters.count(Counter.PACKETS_RECEIVED);
    ByteBuffer knock = ByteBuffer.wrap(datagram, 1, BYTES - 1);
    long root = knock.getLong();
    if (station.isOnLocalNetwork(from)
        && root != backbone.root()
        && knock.getLong() == tag(root, from)
        && dials.take(station.nowUs())) {
      neighbours.add(Neighbours.Source.KNOCKED, from);
      links.probe(from);
    }
  }

  /** It covers the sender's address, so a stranger cannot be dialled by repeating a knock. */
  private long tag(long root, Address sender) {
    byte[] said = new Writer(32).id(root).address(sender).toBytes();
    return ByteBuffer.wrap(station.identity.authority().tag("harrow knock", said)).getLong();
  }
}
