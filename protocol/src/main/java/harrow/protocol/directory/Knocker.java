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

  /** It adds about 2% to what an idle pair sends. */
  private static final long ONLY_PEER_GAP_US = 30 * SECOND;

  /** Every node knocks this often, which on the largest network is a dozen knocks a second. */
  private static final long LONGEST_GAP_US = 300 * SECOND;

  private final Station station;
  private final Links links;
  private final Neighbours neighbours;
  private final Backbone backbone;
  private final long startedUs;

  /** It may have no address left for them, if this machine has been given theirs. */
  private final boolean knewPeers;

  /** All may knock at once, and one dial from each is enough. */
  private final TokenBucket dials = new TokenBucket(2, 1);

  private long lookedUs = LONG_AGO;
  private long knockedUs;

  Knocker(
      Station station, Links links, Neighbours neighbours, Backbone backbone, boolean knewPeers) {
    this.knewPeers = knewPeers;
    this.station = station;
    this.links = links;
    this.neighbours = neighbours;
    this.backbone = backbone;
    startedUs = knockedUs = station.nowUs();
  }

  public static boolean isKnock(byte[] datagram, int length) {
    return length == BYTES && datagram[0] == TYPE;
  }

  /** A node is polled at each pulse of its backbone, so this needs no alarm. */
  void poll() {
    if (!station.isRelay && station.nowUs() - knockedUs >= quietUs()) {
      knock();
    } else if (backbone.isRoot() && station.nowUs() - lookedUs >= GAP_US) {
      lookedUs = station.nowUs();
      if (missesAnybody()) {
        knock();
      }
    }
  }

  /**
   * How long a node goes without a knock though it misses nobody. All whom it has met may be
   * revoked, and hide the rest.
   */
  private long quietUs() {
    return links.all().size() > 1
        ? LONGEST_GAP_US
        : Math.clamp((station.nowUs() - startedUs) / 4, GAP_US, ONLY_PEER_GAP_US);
  }

  private boolean missesAnybody() {
    return (neighbours.where(Neighbours.Entry::isGiven).findAny().isEmpty() && !station.isRelay)
        || neighbours.sought().stream().anyMatch(Neighbours.Entry::isLasting)
        || (knewPeers && links.all().isEmpty())
        || links.all().stream().anyMatch(Knocker::isMissed);
  }

  void knock() {
    knockedUs = station.nowUs();
    // An only peer could pass off the others' root as its own, and then none of them would dial.
    boolean trustsRoot = links.all().stream().filter(link -> !link.isSilent()).limit(2).count() > 1;
    long root = trustsRoot ? backbone.root() : backbone.ownNumber();
    for (LocalNetwork network : station.effects.localNetworks()) {
      ByteBuffer knock = ByteBuffer.allocate(BYTES).put(TYPE).putLong(root);
      knock.putLong(tag(root, network.address()));
      station.counters.count(Counter.PACKETS_SENT);
      station.counters.add(Counter.BYTES_SENT, BYTES);
      station.effects.transmit(network.broadcast(), knock.array(), BYTES);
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
        && knock.getLong() == tag(root, from)) {
      answer(from);
    }
  }

  /**
   * One that has missed our dial does not wait long for another (R7), whoever else knocks. So each
   * further knock of its draws a question, which is hardly longer than the knock.
   */
  private void answer(Address from) {
    boolean hasKnocked =
        neighbours
            .where(each -> each.source == Neighbours.Source.KNOCKED && each.address.equals(from))
            .findAny()
            .isPresent();
    if (hasKnocked && !neighbours.answers(from)) {
      links.hail(from);
    } else if (hasKnocked) {
      links.probe(from);
    } else if (dials.take(station.nowUs())) {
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
