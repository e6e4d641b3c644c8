package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.directory.Neighbours.Entry;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.metered.QuietEdges;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A spanning tree of all nodes that can reach each other, over the few peers that each was given
 * (D2). Its root is whoever drew the lowest number at start-up, and proves that it lives by a
 * pulse. A node takes a parent only for a better root or a newer pulse, so there are no loops.
 */
final class Backbone {
  private static final long PULSE_US = 1500 * MS;
  private static final long STALE_US = 2800 * MS;
  private static final long DEAD_US = 4500 * MS;
  private static final long ANNOUNCE_GAP_US = 200 * MS;
  private static final long GOSSIP_US = 3 * SECOND;
  private static final int DEAD_ROOTS_REMEMBERED = 32;

  /** Far longer than a dead root's pulses go on being passed around. */
  private static final long MOURNING_US = 60 * SECOND;

  /** The last pulse that was heard of a root that then fell silent. It may have been a lie. */
  private record Grave(long pulse, long dugUs) {}

  private record Told(long root, long atUs) {}

  private final Station station;
  private final QuietEdges quiet;
  private final Neighbours neighbours;
  private final Links links;
  private final long me;
  private final Set<Link> children = new LinkedHashSet<>();
  private final Map<Link, Told> told = new HashMap<>();
  private final LinkedHashMap<Long, Grave> graves = new LinkedHashMap<>();

  /** V15: a false root may pulse as fast as it likes. Children then hear only the latest. */
  private final TokenBucket relays = new TokenBucket(16, 2);

  /** M3: whether a quiet edge lies on the way to the root, so that no new pulses come. */
  private boolean standing;

  private long rousedUs = LONG_AGO;
  private int turn;
  private boolean mustRelay;
  private @Nullable Link parent;
  private long root;
  private long pulse;
  private long myPulse;
  private long pulsedUs;
  private boolean mustAnnounce;
  private boolean solicited;
  private boolean moved;
  private long announcedUs = LONG_AGO;
  private long gossipUs = LONG_AGO;

  Backbone(Station station, Links links, Neighbours neighbours) {
    this.station = station;
    quiet = new QuietEdges(station, links);
    this.neighbours = neighbours;
    this.links = links;
    me = draw(station);
    root = me;
    pulsedUs = station.nowUs();
  }

  /** A relay cannot read claims (D11), so it comes last. Before it come those who pay for them. */
  private static long draw(Station station) {
    long drawn = station.entropy.nextLong();
    long last = Long.MAX_VALUE - (drawn >>> Integer.SIZE);
    return station.isRelay ? last : station.isMetered ? last - (1L << Integer.SIZE) : drawn;
  }

  void onBeacon(Link from, Beacon beacon) {
    neighbours.onBeacon(from);
    if (beacon.toParent()) {
      children.add(from);
    } else {
      children.remove(from);
    }
    boolean newer = beacon.root() == root && beacon.pulse() > pulse && root != me;
    boolean sameRoot = beacon.root() == root;
    quiet.onBeacon(from, beacon.toParent(), sameRoot);
    if (from != parent && (!sameRoot || beacon.toParent())) {
      rouse();
    }
    if (from == parent && (newer || (sameRoot && beacon.standing() && !beacon.toParent()))) {
      standing = beacon.standing();
      takePulse(Math.max(pulse, beacon.pulse()));
    } else if (from == parent && standing && beacon.root() > root) {
      buryRoot();
      onBeacon(from, beacon);
    } else if (beacon.root() < root ? !isBuried(beacon) : newer && isStale()) {
      adopt(from, beacon);
    } else if ((beacon.root() > root || (sameRoot && beacon.pulse() < pulse && !beacon.toParent()))
        && !wasJustTold(from)) {
      tell(from);
    }
  }

  /** M3: another backbone may have buried this root, and only a new pulse would raise it. */
  private void rouse() {
    if (standing && parent != null && station.nowUs() - rousedUs >= GOSSIP_US) {
      rousedUs = station.nowUs();
      tell(parent);
    }
  }

  private boolean isBuried(Beacon beacon) {
    return graves.get(beacon.root()) instanceof Grave grave
        && (beacon.pulse() == grave.pulse
            || (beacon.pulse() < grave.pulse && station.nowUs() - grave.dugUs < MOURNING_US));
  }

  private void adopt(Link from, Beacon beacon) {
    Link former = parent;
    parent = from;
    moved = true;
    if (beacon.root() != root) {
      mustAnnounce = true;
      quiet.onUnrest();
    }
    root = beacon.root();
    standing = false;
    children.remove(from);
    quiet.onReset(from);
    takePulse(beacon.pulse());
    tell(from);
    if (former != null && former != from && !former.isDown()) {
      tell(former);
    }
  }

  private void takePulse(long newPulse) {
    pulse = newPulse;
    pulsedUs = station.nowUs();
    solicited = false;
    mustRelay = true;
    relayPulse();
  }

  private void relayPulse() {
    if (mustRelay && relays.take(station.nowUs())) {
      mustRelay = false;
      for (Link child : children) {
        if (quiet.takesPulse(child)) {
          tell(child);
        }
      }
    } else if (mustRelay) {
      station.agenda.wakeAt(station.nowUs() + ANNOUNCE_GAP_US);
    }
  }

  /** Every answer and reply would otherwise draw another, just when a heal fills the uplinks. */
  private boolean wasJustTold(Link link) {
    return link.isFar()
        && told.get(link) instanceof Told last
        && last.root == root
        && station.nowUs() - last.atUs < GOSSIP_US;
  }

  private boolean isStale() {
    return station.nowUs() - pulsedUs >= STALE_US;
  }

  void onReset(Link link) {
    told.remove(link);
    children.remove(link);
    quiet.onReset(link);
    if (link == parent) {
      // Anyone with a newer pulse will do, the same peer included.
      parent = null;
      standing = false;
      pulsedUs = Math.min(pulsedUs, station.nowUs() - STALE_US);
    }
  }

  void onAnswer(Link link) {
    if (!needsNoGossip(link) && neighbours.contains(link) && !wasJustTold(link)) {
      gossipTo(link);
    }
  }

  /** Any frame will do, since its stream begins with our revocations (R1). */
  void onRevocation() {
    neighbours.reservesOf(Link::isRevoked).map(links::to).distinct().toList().forEach(this::tell);
  }

  /** Returns whether the way to the root has changed since the last poll. */
  boolean poll() {
    quiet.poll();
    if (parent != null && parent.isMetered() && quiet.isThere(parent) && standing) {
      if (station.agenda.due(pulsedUs + PULSE_US)) {
        takePulse(pulse);
      }
    } else if (root == me) {
      if (station.agenda.due(pulsedUs + PULSE_US)) {
        takePulse(++myPulse);
      }
    } else if (station.agenda.due(pulsedUs + DEAD_US)) {
      buryRoot();
    } else if (!solicited && station.agenda.due(pulsedUs + STALE_US)) {
      solicited = true;
      quiet.onUnrest();
      mustAnnounce = true;
    }
    relayPulse();
    if (mustAnnounce && station.agenda.due(announcedUs + ANNOUNCE_GAP_US)) {
      mustAnnounce = false;
      announcedUs = station.nowUs();
      // Far neighbours hear in their turn: a root is lost just when the uplinks have most to do.
      neighbours
          .where(entry -> entry.introducer == null)
          .map(neighbours::linkOf)
          .filter(link -> link != null && Links.isNearby(link))
          .distinct()
          .toList()
          .forEach(this::tell);
    }
    if (station.agenda.due(gossipUs + gossipGapUs())) {
      gossipUs = station.nowUs();
      told.values().removeIf(last -> gossipUs - last.atUs >= GOSSIP_US);
      if (links.budget().hasSpare()) {
        gossip();
      }
    }
    boolean changed = moved;
    moved = false;
    return changed;
  }

  /** All of a site's nodes lose the root together, and each would take the same room for spare. */
  private long gossipGapUs() {
    return isSettled() ? 2 * GOSSIP_US : links.budget().isNarrow() ? GOSSIP_US : GOSSIP_US / 4;
  }

  /** A parent or a child has nothing to learn while pulses come. */
  private boolean needsNoGossip(Link link) {
    return quiet.agrees(link)
        || (!solicited && !link.isSilent() && (link == parent || children.contains(link)));
  }

  boolean isSettled() {
    return root != me && !solicited && station.nowUs() - announcedUs >= GOSSIP_US;
  }

  /** Tells each lasting neighbour the root in turn, and after the last, any peer that is up. */
  private void gossip() {
    List<Entry> lasting = neighbours.where(Entry::isLasting).toList();
    turn = (turn + 1) % (lasting.size() + 1);
    if (turn == lasting.size()) {
      List<Link> lively = links.all().stream().filter(Link::isLively).toList();
      if (!lively.isEmpty()) {
        gossipTo(lively.get(station.pick(lively.size())));
      }
      return;
    }
    Address address = lasting.get(turn).address;
    links.checkAlias(address);
    if (links.at(address) instanceof Link link && (link.isLively() || needsNoGossip(link))) {
      gossipTo(link);
    } else {
      links.probe(address);
    }
  }

  private void gossipTo(Link link) {
    if (!needsNoGossip(link)) {
      quiet.onGossip(link);
      tell(link);
    }
  }

  private void buryRoot() {
    standing = false;
    quiet.onUnrest();
    graves.putLast(root, new Grave(pulse, station.nowUs()));
    if (graves.size() > DEAD_ROOTS_REMEMBERED) {
      graves.pollFirstEntry();
    }
    if (parent != null) {
      // It may be the parent that is lost, and nothing else would ask it.
      parent.probeAtLeisure();
    }
    root = me;
    parent = null;
    moved = true;
    mustAnnounce = true;
    takePulse(++myPulse);
  }

  private void tell(Link link) {
    boolean stands = children.contains(link) && !isStale() && (standing || quiet.isQuiet(link));
    told.put(link, new Told(root, station.nowUs()));
    new Beacon(root, pulse, link == parent, stands).sendTo(link);
  }

  long root() {
    return root;
  }

  /** The root's number whenever this node is the root. */
  long ownNumber() {
    return me;
  }

  boolean isRoot() {
    return root == me;
  }

  @Nullable Link parent() {
    return parent;
  }
}
