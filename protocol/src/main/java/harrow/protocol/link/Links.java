package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.Budget;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** All of a node's links, by the name of the peer. */
public final class Links {
  /** The layers above. */
  public interface Listener {
    void onFrame(Link link, Reader frame);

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

  private static final long IDLE_SESSION_US = 600 * SECOND;
  private static final long IDLE_HINT_US = 60 * SECOND;
  private static final long SWEEP_US = SECOND;

  /** So many can add a few megabytes at most to what the links hold. */
  private static final int PACKETS_BETWEEN_TRIMS = 64;

  private static final int IP_AND_UDP_BYTES = 28;

  /** Beyond this many links that no handshake has proved, hearsay about new names is dropped. */
  private static final int MAX_UNPROVED = 1024;

  final Station station;
  final Sessions sessions;
  final Listener listener;
  final Uplink uplink;

  /** The group whose turn it is, or whose frame is being acted on (L17). */
  @Nullable String actingFor;

  final Hearsay hearsay;
  final NetworkHealth nearHealth = new NetworkHealth();
  private final Scheduler scheduler;
  final Writer scratch = new Writer(Protocol.MAX_DATAGRAM_BYTES);

  /** A proved peer is never forgotten, lest its epoch be: the authority bounds their number. */
  private final Map<String, Link> byName = new LinkedHashMap<>();

  private final Map<Address, Link> byAddress = new HashMap<>();
  private final List<Link> active = new ArrayList<>();

  final Strangers strangers = new Strangers();

  /** The handshakes that searches may begin. */
  private final TokenBucket dials = new TokenBucket(96, 125);

  /** The replies to handshakes that the budget pays for: a whole group's at once, and few after. */
  private final TokenBucket paidReplies = new TokenBucket(512, 2);

  List<String> groups = List.of();
  private boolean stirred;
  private long corroboratedUs = LONG_AGO;
  private long sweptUs = LONG_AGO;
  private int unproved;
  private int untrimmed;

  public Links(Station station, Listener listener) {
    this.station = station;
    this.listener = listener;
    uplink = new Uplink(station.nowUs());
    hearsay = new Hearsay(station.agenda, uplink.hearsay);
    scheduler = new Scheduler(station, uplink);
    byte[] greeting = new Writer(32).text(station.label()).toBytes();
    sessions =
        new Sessions(
            station.identity,
            station.runKey,
            greeting,
            station.entropy,
            station.counters,
            new Host());
  }

  /** The link to a node, which may not have been tried yet. */
  public Link to(Contact contact) {
    Link link = byName.get(contact.name());
    if (link == null) {
      link = new Link(this, contact);
      byName.put(contact.name(), link);
      unproved++;
    } else {
      link.hint(contact);
    }
    if (contact.local() instanceof Address local
        && (contact.twoNetworks() || mayShareNetwork(contact.address(), local))) {
      link.hint(new Contact(contact.name(), contact.site(), local));
    }
    if (station.loopback() instanceof Address mine && mayShareMachine(contact, mine)) {
      Address theirs = new Address(mine.high(), mine.low(), contact.inner().port());
      link.hint(new Contact(contact.name(), contact.site(), theirs));
    }
    if (link.credential() == null) {
      // Until a handshake the last hint is the contact, and a referral must pass on all of it
      // (T11).
      link.hint(contact);
    }
    return link;
  }

  /** D10: the loopback outlasts the machine's networks, and needs no way back through its NAT. */
  private boolean mayShareMachine(Contact other, Address loopback) {
    return other.inner().machine() == station.contact().inner().machine()
        && other.inner().port() != loopback.port();
  }

  /**
   * D10: a private address is worth a dial only from behind the same NAT, or from its subnet, or if
   * the peer has only been seen from its own machine.
   */
  private boolean mayShareNetwork(Address outside, Address local) {
    Address mine = station.contact().address();
    return (outside.high() == mine.high() && outside.low() == mine.low())
        || outside.isLoopback()
        || station.isOnLocalNetwork(local);
  }

  /** The node is now in these groups, which decides who is a bystander. */
  public void setGroups(List<String> names) {
    groups = names;
    List.copyOf(all()).forEach(Link::reviewGrants);
  }

  /** L15: whether it may join none of this node's groups, and is not granted all that this is. */
  boolean isBystander(Credential peer) {
    return !peer.grantsAllOf(station.identity.credential())
        && groups.stream().noneMatch(peer::grants);
  }

  /** Whether a node that a peer speaks of may be tried. Any enrolled device can invent names. */
  public boolean hasRoomFor(Contact contact) {
    return unproved < MAX_UNPROVED || byName.containsKey(contact.name());
  }

  /** The link to a node, if there has been any need of one. */
  public @Nullable Link find(String name) {
    return byName.get(name);
  }

  /** The link to whoever last proved to be at an address, or answered for it (S16). */
  public @Nullable Link at(Address address) {
    return byAddress.get(address);
  }

  /** Tries an address once. The listener hears of the link if it answers. */
  public void probe(Address address) {
    Link link = at(address);
    if (link != null && (link.contact().address().equals(address) || !link.isSilent())) {
      link.probe();
    } else if (!station.isAt(address)) {
      byAddress.remove(address);
      strangers.dialled(station.nowUs(), address);
      sessions.dial(station.nowUs(), address);
    }
  }

  /** The same for an address that is only a guess, whose silence is no fault to report. */
  public void guess(Address address) {
    boolean listed = strangers.has(address);
    probe(address);
    if (!listed) {
      strangers.remove(address);
    }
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
      byAddress.remove(address);
    }
  }

  public Collection<Link> all() {
    return byName.values();
  }

  public void receive(Address from, byte[] datagram, int length) {
    station.counters.count(Counter.PACKETS_RECEIVED);
    sessions.receive(station.nowUs(), from, datagram, length);
  }

  /** Gives up the links whose time has come, and passes on the hints whose turn has. */
  public void judge() {
    uplink.budget.refill(station.nowUs());
    // The listener may wake further links, so the list can grow under us.
    for (int i = 0; i < active.size(); i++) {
      active.get(i).judge();
    }
    hearsay.poll();
    if (station.agenda.due(sweptUs + SWEEP_US)) {
      sweep();
    }
  }

  public void flush() {
    station.agenda.flushing();
    stirred = false;
    scheduler.send(active);
    int kept = 0;
    for (int i = 0; i < active.size(); i++) {
      Link link = active.get(i);
      link.active = link.finish();
      if (link.active) {
        active.set(kept++, link);
      }
    }
    while (active.size() > kept) {
      active.removeLast();
    }
  }

  /** Gives up, and hangs up on, every peer whose credential has been revoked. */
  public void expelRevoked() {
    for (Link link : List.copyOf(all())) {
      if (isRevoked(link.credential())) {
        link.expel();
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
    return strangers.beside(peers, station.nowUs());
  }

  /** L8: links seldom fail alone, so the idle ones like it are asked now, and not in their turn. */
  void corroborate(Link suspect) {
    if (station.nowUs() - corroboratedUs > Promised.FADE_US) {
      corroboratedUs = station.nowUs();
      for (Link link : all()) {
        if (link.isWatched() || (!suspect.isFar() && isNearby(link))) {
          link.probe();
        }
      }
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

  void activate(Link link) {
    if (!link.active) {
      link.active = true;
      active.add(link);
    }
  }

  boolean mayDial(Link link) {
    return (!link.isFar() || uplink.budget.allows()) && dials.take(station.nowUs());
  }

  private void sweep() {
    long nowUs = station.nowUs();
    sweptUs = nowUs;
    station.agenda.wakeAt(nowUs + SWEEP_US);
    sessions.expire(nowUs);
    all()
        .removeIf(link ->
            link.credential() == null && !link.active && nowUs - link.usedUs() > IDLE_HINT_US);
    unproved = 0;
    for (Link link : all()) {
      unproved += link.credential() == null ? 1 : 0;
      if (nowUs - link.usedUs() > IDLE_SESSION_US) {
        link.hangUp();
      }
    }
  }

  boolean isRevoked(@Nullable Credential credential) {
    return credential != null
        && station.revocations.covers(credential.name(), credential.generation());
  }

  private final class Host implements Sessions.Host {
    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      emit(to, datagram, length, takesUplink(to));
    }

    /** L10: or a stranger could spend the whole budget, though its junk crossed no uplink. */
    @Override
    public void reply(Address to, byte[] datagram, Sessions.Reply kind) {
      long nowUs = station.nowUs();
      boolean paid = takesUplink(to) && paidReplies.take(nowUs);
      if (paid
          || kind == Sessions.Reply.NOTICE
          || isNear(to)
          || uplink.replies.take(
              nowUs, to, datagram.length + IP_AND_UDP_BYTES, kind == Sessions.Reply.RESPONSE)) {
        emit(to, datagram, datagram.length, paid);
      }
    }

    private boolean isNear(Address to) {
      return at(to) instanceof Link link ? !link.isFar() : station.isOnLocalNetwork(to);
    }

    private boolean takesUplink(Address to) {
      return !(at(to) instanceof Link link) || link.drawsOnBudget();
    }

    private void emit(Address to, byte[] datagram, int length, boolean paid) {
      station.counters.count(Counter.PACKETS_SENT);
      station.counters.add(Counter.BYTES_SENT, length);
      if (paid) {
        uplink.budget.spend(length + IP_AND_UDP_BYTES);
      }
      station.effects.transmit(to, datagram, length);
    }

    @Override
    public void established(long nowUs, Session session, long roundTripUs) {
      String name = session.credential().name();
      Reader greeting = new Reader(session.greeting());
      Contact contact;
      try {
        contact = new Contact(name, greeting.text(), session.address());
        MalformedException.require(
            !name.equals(station.identity.name()) && !isRevoked(session.credential()),
            "not a peer");
        MalformedException.require(!isRefused(session, true), "its name is in use");
      } catch (MalformedException e) {
        station.counters.count(Counter.HANDSHAKES_REFUSED);
        sessions.close(session);
        return;
      }
      Link link = to(contact);

      session.attachment(link);
      strangers.remove(session.address());
      if (at(session.address()) != link) {
        byAddress.values().removeIf(link::equals);
        byAddress.put(session.address(), link);
      }
      if (byAddress.putIfAbsent(session.dialled(), link) == null) {
        strangers.remove(session.dialled());
      }
      link.established(session, contact, roundTripUs);
    }

    @Override
    public void received(long nowUs, Session session, byte[] plain, int offset, int length) {
      if (session.attachment() instanceof Link link) {
        try {
          link.receive(session, plain, offset, length);
        } catch (MalformedException e) {
          station.counters.count(Counter.FRAMES_REJECTED);
          link.abandon();
        }
        if (++untrimmed == PACKETS_BETWEEN_TRIMS) {
          untrimmed = 0;
          station.counters.add(Counter.FRAMES_REJECTED, Hoard.trim(all(), listener));
        }
      }
    }

    @Override
    public void doubted(Address address) {
      if (at(address) instanceof Link link) {
        link.onDoubt();
      }
    }

    @Override
    public void delayed(Address dialled) {
      listener.onDelay(dialled);
    }

    @Override
    public void refused(Address address, Status.Reach why) {
      strangers.refused(station.nowUs(), address, why);
    }

    @Override
    public void unheard(Address address) {
      if (at(address) instanceof Link link) {
        link.onUnheard();
      } else {
        strangers.refused(station.nowUs(), address, Status.Reach.ONE_WAY);
      }
    }

    @Override
    public boolean ignores(Session offered) {
      return isRefused(offered, false);
    }

    @Override
    public void namesake(Session offered) {
      if (find(offered.credential().name()) instanceof Link held) {
        held.onNamesake(offered.address());
      }
    }

    private boolean isRefused(Session offered, boolean proved) {
      return find(offered.credential().name()) instanceof Link held
          && held.refuses(offered, proved);
    }

    @Override
    public boolean revoked(Credential credential) {
      return isRevoked(credential);
    }
  }
}
