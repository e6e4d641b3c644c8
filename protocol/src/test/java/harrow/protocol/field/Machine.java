package harrow.protocol.field;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine of a {@link Field}, with its node, its disk and its own clock. */
final class Machine implements Effects {
  static final int HOST_BITS = 12;

  /** What a poll costs, so that time passes. */
  private static final long POLL_US = 50;

  private static final int IP_AND_UDP_BYTES = 28;

  final String name;
  final String site;
  Memory disk = Memory.EMPTY;

  /** Where other sites see it, if it is behind a NAT. They reach it nowhere else. */
  @Nullable Address outside;

  /** That address is no NAT's, but a second interface of its own, with the default route. */
  boolean ownsOutside;

  /** A node of the same host, which it sees at the loopback address, and is seen by so. */
  @Nullable Machine housemate;

  /** The same, for any number of nodes: those of one host are each other's housemates. */
  @Nullable String host;

  /** Its only interface is a modem's, which has no network. */
  boolean pointToPoint;

  BiConsumer<Address, byte[]> tap = (_, _) -> {};

  /** How many of its peers' names have not resolved when its node starts. */
  int unresolved;

  int viewsInstalled;
  int sendsNotStable;

  /** The bytes a second that it can send, or 0 for any number. The rest queue. */
  int uplinkRate;

  /** What would wait longer than this is dropped. */
  long uplinkQueueUs = NEVER;

  long longestQueueUs;

  /** Its firewall drops all that comes in. */
  boolean deaf;

  /** Its firewall lets in only replies from other sites, for half a minute. */
  boolean onlyDials;

  private final Map<Address, Long> sentToUs = new HashMap<>();
  private final Field field;
  private final Identity identity;

  /** It receives at all of them, and sends from the last. */
  private final List<Address> addresses = new ArrayList<>();

  private @Nullable Engine engine;
  private Event.@Nullable View view;
  private long clockBehindUs;
  private long asleepSinceUs = NEVER;
  private long alarmUs = NEVER;
  private long tokens;
  private long uplinkFreeUs;

  Machine(Field field, String name, String site, String grant) {
    this.field = field;
    this.name = name;
    this.site = site;
    identity = field.authority.issue(name, List.of(grant), field.entropy);
    addresses.add(field.newAddress(site));
  }

  /** Starts or restarts the node, with what is on the disk. */
  Machine start(Machine... peers) {
    List<Address> seeds =
        Stream.of(peers).map(peer -> isHousemate(peer) ? peer.loopback() : peer.address()).toList();
    var settings =
        new Engine.Settings(identity, Address.v4(0, 7400), site, seeds, List.of(), unresolved);
    engine = new Engine(settings, disk, Entropy.seeded(field.entropy.nextLong()), this, clockUs());
    view = null;
    wakeIn(0);
    return this;
  }

  void kill() {
    engine = null;
    view = null;
  }

  /** The lid is closed: its clock stands still, and what is sent to it is lost. */
  void sleep() {
    asleepSinceUs = field.nowUs();
  }

  void wake() {
    clockBehindUs += field.nowUs() - asleepSinceUs;
    asleepSinceUs = NEVER;
    wakeIn(0);
  }

  /** It gains an address, from which it now sends. The old one still receives. */
  void dock() {
    addresses.add(field.newAddress(site));
  }

  /** It loses the older of two addresses. */
  void undock() {
    addresses.removeFirst();
  }

  /** It has a new address in place of the old, as from DHCP. */
  void move() {
    addresses.clear();
    dock();
  }

  /** The same, where the new address of each is the other's old one. */
  void swapAddressesWith(Machine other) {
    Address mine = addresses.set(0, other.address());
    other.addresses.set(0, mine);
  }

  Machine join(String group) {
    engine().join(clockUs(), group);
    return this;
  }

  void leave(String group) {
    engine().leave(clockUs(), group, "asked");
  }

  void send() {
    sendsNotStable++;
    Payload payload = new Payload(new byte[200], false);
    engine().send(clockUs(), Field.GROUP, new Send(++tokens, 1, payload, 30_000, 0));
  }

  void revoke(Machine device) {
    engine().revoke(clockUs(), field.authority.revoke(device.name).encode());
  }

  /** Sends a frame of the test's making, as a device that was tampered with could. */
  void say(Machine to, Frame frame) {
    try {
      var links = Engine.class.getDeclaredField("links");
      links.setAccessible(true);
      frame.sendTo(((Links) links.get(engine())).to(new Contact(to.name, to.site, to.address())));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("an engine has no links", e);
    }
  }

  Status status() {
    return engine().status(clockUs());
  }

  /** The view of {@link Field#GROUP} that is open. */
  Event.@Nullable View view() {
    return view;
  }

  long rank() {
    return Rank.of(Field.GROUP, new Contact(name, site, address()));
  }

  Address address() {
    return addresses.getLast();
  }

  LocalNetwork network() {
    return new LocalNetwork(address(), Integer.SIZE - HOST_BITS);
  }

  boolean isAt(Address address, Machine seenFrom) {
    if (isHousemate(seenFrom) && address.equals(loopback())) {
      return true;
    }
    return outside != null && !site.equals(seenFrom.site)
        ? address.equals(outside)
        : addresses.contains(address);
  }

  private boolean isHousemate(Machine other) {
    return other == housemate || (host != null && host.equals(other.host));
  }

  Address loopback() {
    return Address.v4(0x7f000001, 7400 + field.machines.indexOf(this));
  }

  Address addressSeenFrom(Machine other) {
    if (isHousemate(other)) {
      return loopback();
    }
    return outside != null && !site.equals(other.site) ? outside : address();
  }

  /** The engine, which is polled once the caller is done with it. */
  Engine engine() {
    if (engine == null) {
      throw new IllegalStateException(name + " is not running");
    }
    wakeIn(POLL_US);
    return engine;
  }

  void receive(Address from, byte[] datagram) {
    boolean asked = field.nowUs() - sentToUs.getOrDefault(from, LONG_AGO) < 30 * SECOND;
    if (isRunning() && !deaf && (!onlyDials || asked || network().contains(from))) {
      engine().receive(clockUs(), from, datagram, datagram.length);
    }
  }

  private boolean isRunning() {
    return engine != null && asleepSinceUs == NEVER;
  }

  private long clockUs() {
    return field.nowUs() - clockBehindUs;
  }

  private void wakeIn(long delayUs) {
    long atUs = field.nowUs() + delayUs;
    if (atUs < alarmUs) {
      alarmUs = atUs;
      field.at(atUs, this::ring);
    }
  }

  private void ring() {
    if (alarmUs == field.nowUs()) {
      alarmUs = NEVER;
      if (engine != null && isRunning()) {
        wakeIn(Math.clamp(engine.advance(clockUs()) - clockUs(), POLL_US, SECOND));
      }
    }
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    byte[] bytes = Arrays.copyOf(datagram, length);
    tap.accept(to, bytes);
    sentToUs.put(to, field.nowUs());
    if (uplinkRate == 0) {
      field.carry(this, to, bytes);
    } else if (uplinkFreeUs - field.nowUs() < uplinkQueueUs) {
      long takesUs = (length + IP_AND_UDP_BYTES) * SECOND / uplinkRate;
      uplinkFreeUs = Math.max(uplinkFreeUs, field.nowUs()) + takesUs;
      longestQueueUs = Math.max(longestQueueUs, uplinkFreeUs - field.nowUs());
      field.at(uplinkFreeUs, () -> field.carry(this, to, bytes));
    }
  }

  @Override
  public List<LocalNetwork> localNetworks() {
    if (pointToPoint) {
      return List.of();
    }
    return ownsOutside && outside != null
        ? List.of(new LocalNetwork(outside, 24), network())
        : List.of(network());
  }

  @Override
  public void emit(Event event) {
    if (event.group().equals(Field.GROUP)) {
      switch (event) {
        case Event.View next -> {
          view = next;
          viewsInstalled++;
        }
        case Event.Rekeying _, Event.Left _ -> view = null;
        case Event.Outcome outcome ->
            sendsNotStable -= outcome.result() instanceof Result.Stable ? 1 : 0;
        default -> {}
      }
    }
  }

  @Override
  public void remember(Memory memory) {
    disk = memory;
  }

  @Override
  public String toString() {
    return name;
  }
}
