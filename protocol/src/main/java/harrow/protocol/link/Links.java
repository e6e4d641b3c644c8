package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.FleetKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.Budget;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.session.ClearDial;
import harrow.protocol.session.Sessions;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's links: the way to each for the layers above, and the poll of those that are
 * active.
 */
public final class Links {
  /** The layers above. */
  public interface Listener {
    void onFrame(Link link, Reader frame);

    /** L19: it may have overtaken any other, even the preamble. */
    default void onUnreliable(Link link, Reader frame) {}

    /** Frames may have been lost both ways, and the peer has forgotten or will forget us too. */
    void onReset(Link link);

    /** A link that was new, down or probed has answered. */
    void onAnswer(Link link);

    /** A link has turned out to stay within the site, or has ceased to. It is no bystander's. */
    void onDistance(Link link);

    /** The peer has proved another address than the one for which its stream was begun. */
    default void onMoved(Link link) {}

    /** Something answers for that address, but the handshake needs further round trips. */
    default void onDelay(Address dialled) {}

    /** The frame that goes before all others in a stream. */
    byte[] preamble(Link link);

    /** The group that a frame names, if any. */
    default @Nullable String groupOf(byte[] frame) {
      return null;
    }

    /** How much it keeps of that link's frames, which a reset would free. */
    default long heldBytes(Link link) {
      return 0;
    }
  }

  private static final long SWEEP_US = SECOND;

  /**
   * A link's timeouts also follow what the other links have seen. So all are polled this often, and
   * the far ones every tick while the uplink is limited or some far link is silent.
   */
  private static final long REVIEW_US = Promised.FADE_US / 2;

  final Station station;
  final Sessions sessions;
  final Listener listener;
  final Uplink uplink;
  final Routes routes;

  /** The group whose turn it is, or whose frame is being acted on (L17). */
  @Nullable String actingFor;

  public final PacketTrains trains;
  public final WidthProbe widthProbe;
  public final Queries queries;
  final HintQueue hints;
  final DialBacks dialBacks = new DialBacks(this);
  final NetworkHealth nearHealth = new NetworkHealth();
  private final Scheduler scheduler;
  public final KeepAlive keepAlive;
  final Writer scratch = new Writer(Protocol.MAX_DATAGRAM_BYTES);

  private final PeerTable peers;
  private final ActiveLinks active;
  private final MemoryLimit memory = new MemoryLimit(this);

  final UnprovedAddresses unprovedAddresses = new UnprovedAddresses();

  /** The handshakes that searches may begin. */
  private final TokenBucket dials = new TokenBucket(96, 125);

  List<String> groups = List.of();
  private boolean stirred;
  private long corroboratedUs = LONG_AGO;
  private long sweptUs = LONG_AGO;
  private long reviewedUs = LONG_AGO;
  private long reviewedFarUs = LONG_AGO;
  private boolean reviewsFar;

  public Links(Station station, Listener listener) {
    this.station = station;
    this.listener = listener;
    uplink = new Uplink(station.nowUs());
    station.agenda.takeSlipFrom(uplink.slip::totalUs);
    trains = new PacketTrains(this);
    widthProbe = new WidthProbe(station.agenda);
    queries = new Queries(this);
    hints = new HintQueue(station.agenda, uplink.hints);
    active = new ActiveLinks(station.agenda);
    keepAlive = new KeepAlive(this);
    scheduler = new Scheduler(station, uplink);
    peers = new PeerTable(station, contact -> new Link(this, contact));
    routes = new Routes(station, uplink, peers);
    byte[] greeting = Greeting.of(station).encode();
    sessions =
        new Sessions(
            station.identity,
            station.runKey,
            greeting,
            station.entropy,
            station.counters,
            new SessionHost(this, peers, routes));
  }

  /** The link to a node, which may not have been tried yet. */
  public Link to(Contact contact) {
    return peers.to(contact);
  }

  /** The node is now in these groups, which decides who is a bystander. */
  public void setGroups(List<String> names) {
    groups = names;
    List.copyOf(all()).forEach(Link::reviewGrants);
  }

  /** G11: handshakes carry this credential from now on. */
  public void present(Credential wider) {
    sessions.present(wider);
  }

  public int groupCount() {
    return groups.size();
  }

  /** L15: whether it may join none of this node's groups, and is not granted all that this is. */
  boolean isBystander(Credential peer) {
    return !peer.grantsAllOf(station.identity.credential())
        && groups.stream().noneMatch(peer::grants);
  }

  /** Whether a node that a peer speaks of may be tried. Any enrolled device can invent names. */
  public boolean hasRoomFor(Contact contact) {
    return peers.hasRoomFor(contact);
  }

  /** The link to a node, if there has been any need of one. */
  public @Nullable Link find(String name) {
    return peers.find(name);
  }

  /** The link to whoever last proved to be at an address, or answered for it (S16). */
  public @Nullable Link at(Address address) {
    return peers.at(address);
  }

  /** Tries an address once. The listener hears of the link if it answers. */
  public void probe(Address address) {
    Link link = at(address);
    if (link != null && (link.contact().address().equals(address) || !link.isSilent())) {
      link.probe();
    } else if (!station.isAt(address)) {
      peers.unbind(address);
      unprovedAddresses.dialled(station.nowUs(), address);
      sessions.dial(station.nowUs(), address);
    }
  }

  /** The same for an address that is only a guess, whose silence is no fault to report. */
  public void guess(Address address) {
    boolean listed = unprovedAddresses.has(address);
    probe(address);
    if (!listed) {
      unprovedAddresses.remove(address);
    }
  }

  /**
   * R7: asks whether a node is at that address, at once and however often it has been asked. The
   * question is a dial's bare header, which needs no session and is too small to wait for the
   * budget. The listener hears of the answer as a delay. A handshake follows, unless the peer is
   * far and has a session, since a thin uplink has no room for needless ones.
   */
  public void hail(Address address) {
    Link link = at(address);
    boolean thenDial = link == null || !link.isFar() || !link.hasSession();
    sessions.hail(station.nowUs(), address, thenDial);
    if (link != null && relays().shouldDial(link.peer, false)) {
      relays().forEachWayTo(link.peer, way -> sessions.hail(station.nowUs(), way, thenDial));
    }
  }

  /** Dials that address although its link has a session, which the peer may have dropped. */
  public void redial(Address address) {
    sessions.dial(station.nowUs(), address);
  }

  /** Whether the dial of that address has been answered in a way that leads to no session. */
  public boolean isInVain(Address address) {
    return sessions.isInVain(address);
  }

  /** Whether the uplink can afford one more dial in turn, if all of this site make as many. */
  public boolean mayCanvass() {
    return uplink.mayCanvass(station.nowUs(), nearbyBut(null).size() + 1);
  }

  /** S16: nothing proves that a peer is at an address that it answered for. Another may be. */
  public void checkAlias(Address address) {
    if (at(address) instanceof Link link && !link.contact().address().equals(address)) {
      sessions.dialAlias(station.nowUs(), address, link.contact().address());
    }
  }

  /** The next probe of that address is then a dial, which shows whether the peer still has it. */
  void forgetAlias(Address address) {
    if (at(address) instanceof Link link && !link.contact().address().equals(address)) {
      peers.unbind(address);
    }
  }

  void bind(Address proved, Link link) {
    unprovedAddresses.remove(proved);
    peers.bind(proved, link);
  }

  /** Null if this device has no pass, and no peer has given it the key (S18). */
  public @Nullable FleetKey fleetKey() {
    return sessions.fleetKey();
  }

  public void learn(FleetKey key) {
    sessions.learn(key);
  }

  /** Whether that peer started without the fleet key, and may have it. */
  public static boolean wantsFleetKey(Link link) {
    return link.peer.greeting.wantsFleetKey() && !link.hasNoGrants() && !link.isRevoked();
  }

  public Relays relays() {
    return routes.relays;
  }

  /** W8: dials that address over TCP, in case a relay is there and UDP is blocked. */
  public void dialOverTcp(Address given) {
    given.overTcp().forEach(tcp -> sessions.dialFor(station.nowUs(), tcp, given));
  }

  /** The peers that have answered a probe of that time or later. */
  public List<? extends Channel> answeredSince(long timeUs) {
    return all().stream().filter(link -> link.hasAnswered(timeUs)).toList();
  }

  public Collection<Link> all() {
    return peers.all();
  }

  public void receive(Address from, byte[] datagram, int length) {
    station.counters.count(Counter.PACKETS_RECEIVED);
    station.load.onPacket(length);
    station.agenda.onInput();
    keepAlive.poll();
    if (from.isRelayed()) {
      // Its source is forged, since no machine has such an address.
      station.counters.count(Counter.PACKETS_MALFORMED);
    } else {
      sessions.receive(station.nowUs(), from, datagram, length);
    }
  }

  /** Gives up the links whose time has come, and passes on the hints whose turn has. */
  public void judge() {
    uplink.budget.refill(station.nowUs());
    long nowUs = station.nowUs();
    boolean reviewsAll = stirred || nowUs - reviewedUs >= REVIEW_US;
    reviewsFar = reviewsAll || (uplink.isStrained() && nowUs - reviewedFarUs >= Agenda.TICK_US);
    reviewedUs = reviewsAll ? nowUs : reviewedUs;
    active.touchDueBy(reviewsAll ? Agenda.NEVER : nowUs);
    if (reviewsFar) {
      reviewedFarUs = nowUs;
      active.touchFar();
    }

    // The listener may wake further links, so the list can grow under us.
    List<Link> due = active.due();
    for (int i = 0; i < due.size(); i++) {
      due.get(i).poller.judge();
    }
    hints.poll();
    dialBacks.poll();
    if (station.credentials.takeNewNamesakes()) {
      expelOutranked();
    }
    if (station.agenda.due(sweptUs + SWEEP_US)) {
      sweep();
    }
  }

  public void flush() {
    stirred = false;
    scheduler.send(active.due(), reviewsFar);
    memory.count(active.due());
    active.finish();
    scheduler.keepRefusedIn(active);
    station.agenda.endPoll(uplink.budget.controller.isLimited());
  }

  /** R2: gives up every peer whose credential has been revoked, a relay after a last errand. */
  public void expelRevoked() {
    for (Link link : List.copyOf(all())) {
      EarlierGrants.dropRevoked(link, this);
      if (link.isRevoked() && !relays().dismiss(link)) {
        link.poller.expel();
      }
    }
    queries.onRevocation();
  }

  private void expelOutranked() {
    for (Link link : List.copyOf(all())) {
      if (link.credential() instanceof Credential proved
          && !isRevoked(proved)
          && isOutranked(proved)) {
        link.poller.expel();
      }
    }
  }

  public List<Status.Peer> status() {
    List<Status.Peer> peers = new ArrayList<>();
    for (Link link : all()) {
      Status.Peer peer = link.status();
      if (isRevoked(link.credential())) {
        peer =
            new Status.Peer(
                peer.name(),
                peer.site(),
                peer.address(),
                Status.Reach.REVOKED,
                0,
                0,
                peer.grants());
      }
      peers.add(peer);
    }
    return unprovedAddresses.beside(peers, station.nowUs());
  }

  /** The addresses that seem to speak another version of the wire, each with its last dial. */
  public Map<Address, ClearDial> ofOtherVersions() {
    return unprovedAddresses.ofOtherVersions(station.nowUs());
  }

  /** Takes an address that has proved no name out of the status. */
  public void forgetUnproved(Address address) {
    unprovedAddresses.remove(address);
  }

  /** L8: links seldom fail alone, so the idle ones like it are asked now, and not in their turn. */
  void corroborate(Link suspect) {
    // On a congested uplink suspicions are common, and these probes would make more of them.
    long gapUs = uplink.budget.controller.isLimited() ? Promised.SPLIT_US / 2 : Promised.FADE_US;
    if (station.nowUs() - corroboratedUs > gapUs) {
      corroboratedUs = station.nowUs();
      for (Link link : all()) {
        if ((link.isWatched() && !link.watch.beatsOften() && !hasOutlived(link, suspect))
            || (!suspect.isFar() && isNearby(link))) {
          link.probe();
        }
      }
    }
  }

  /** Such a link has not shared the suspect's fate, and where probes cost, that will do. */
  private static boolean hasOutlived(Link link, Link suspect) {
    return link.isCongested() && link.hasAnswered(suspect.watch.detector.waitingSinceUs());
  }

  /**
   * A far link is overdue. If no far peer is heard either, the rest need not wait for its verdict.
   */
  void corroborateBlackout() {
    if (uplink.entersBlackout(station.nowUs())) {
      all().stream().filter(link -> link.isWatched() && link.isFar()).toList().forEach(Link::probe);
    }
  }

  /**
   * Whether more of this node's site has fallen silent than one crash explains. If so, the cut does
   * not follow the sites, and no member of another site can stand for the rest in a search.
   */
  public boolean isSiteBroken() {
    int silent = 0;
    int answering = 0;
    for (Link link : all()) {
      if (link.speaksForSite() && station.nowUs() - link.usedUs() < Promised.HEAL_US) {
        silent += link.isSilent() ? 1 : 0;
        answering += link.isSilent() ? 0 : 1;
      }
    }
    return silent > Math.min(1, answering);
  }

  /** Whether a link stays within the site, and may well work. */
  public static boolean isNearby(Link link) {
    return !link.isFar() && link.hasSession() && !link.isDown();
  }

  /** The links on which news floods the site, but for the one that it came by. */
  public List<Link> nearbyBut(@Nullable Link source) {
    return all().stream().filter(link -> link != source && isNearby(link)).toList();
  }

  /** Those for news that can be done without. A starved node has it only by its trees (L20). */
  public List<Link> gossipersBut(@Nullable Link source) {
    return nearbyBut(source).stream()
        .filter(link -> link.isWatched() || !link.hasStarvedEnd())
        .toList();
  }

  /** Whether a roll call has crossed the uplink so lately that its deadline is still to come. */
  public boolean carriesRollCall() {
    return !uplink.isCalm(station.nowUs());
  }

  /** How far apart a far link keeps its small packets just now, or 0 if the uplink has room. */
  public long gapUs() {
    return uplink.gapUs();
  }

  /** What this node may send through its site's uplink. */
  public Budget budget() {
    return uplink.budget;
  }

  /** Whatever that step sends, or asks of a link's room, is on that group's account (L17). */
  public boolean actFor(String group, BooleanSupplier step) {
    actingFor = group;
    try {
      return step.getAsBoolean();
    } finally {
      actingFor = null;
    }
  }

  /** What the links within this site have lately survived. */
  public NetworkHealth nearHealth() {
    return nearHealth;
  }

  void stir() {
    stirred = true;
  }

  /** Whether a link's state has changed since the last poll, so that a group might act on it. */
  public boolean isStirred() {
    return stirred;
  }

  void onReceived() {
    memory.onPacket(active.due());
  }

  void activate(Link link) {
    active.touch(link);
  }

  boolean mayDial(Link link) {
    return (!link.isFar() || uplink.budget.allows()) && dials.take(station.nowUs());
  }

  private void sweep() {
    long nowUs = station.nowUs();
    sweptUs = nowUs;
    station.agenda.wakeAt(nowUs + SWEEP_US);
    if (uplink.budget.controller.isLimited()) {
      uplink.budget.controller.shareAmong(nearbyBut(null).size() + 1);
    }
    sessions.expire(nowUs);
    queries.expire();
    peers.sweep(nowUs);
  }

  /** L1: its name belongs to another key. */
  boolean isOutranked(Credential credential) {
    return station.credentials.isOutranked(credential, this::isRevoked);
  }

  boolean isRevoked(@Nullable Credential credential) {
    return credential != null
        && station.revocations.covers(credential.name(), credential.generation());
  }
}
