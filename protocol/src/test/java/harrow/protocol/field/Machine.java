package harrow.protocol.field;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Frame;
import harrow.protocol.network.Node;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine of a {@link Field}, with its node, its disk and its own clock. */
final class Machine extends Node {

  /** What a poll costs, so that time passes. */
  private static final long POLL_US = 50;

  final String name;

  /** Its only interface is a modem's, which has no network. */
  boolean pointToPoint;

  /** How many of its peers' names have not resolved when its node starts. */
  int unresolved;

  /** Whether its node is started as a relay. */
  boolean relay;

  /** Whether its node is told that its site is metered. */
  boolean metered;

  /** Whether its node may show relays its credential, if it has no pass. */
  boolean showsGrants;

  /** Whether its node may send over TCP. See {@link Field#onlyTcpPort}. */
  boolean tcp;

  /** Whether its node is told its site. */
  boolean labelled = true;

  /** Every way to and from it is this much longer. */
  long extraUs;

  Identity identity;
  int viewsInstalled;
  int sendsNotStable;

  private final Field field;

  private long clockBehindUs;
  private long asleepSinceUs = NEVER;
  private long alarmUs = NEVER;
  private long tokens;

  Machine(Field field, String name, String site, String grant) {
    super(field, site, field.newAddress(site));
    this.field = field;
    this.name = name;
    identity =
        EarlierAuthority.issue(
            field.authority, name, grant.isEmpty() ? List.of() : List.of(grant), field.entropy);
  }

  /** Starts or restarts the node, with what is on the disk. */
  Machine start(Machine... peers) {
    List<Address> seeds =
        Stream.of(peers).map(peer -> isHousemate(peer) ? peer.loopback() : peer.address()).toList();
    var settings =
        new Engine.Settings(
            identity, Address.v4(0, 7400), labelled ? site : "", seeds, List.of(), unresolved);
    boot(
        settings.asRelay(relay).asMetered(metered).showingGrants(showsGrants),
        Entropy.seeded(field.entropy.nextLong()));
    wakeIn(0);
    return this;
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
    dock(field.newAddress(site));
  }

  /** It has a new address in place of the old, as from DHCP. */
  void move() {
    moveTo(field.newAddress(site));
  }

  /** The same, where the new address of each is the other's old one. */
  void swapAddressesWith(Machine other) {
    Address mine = address();
    moveTo(other.address());
    other.moveTo(mine);
  }

  Machine join(String group) {
    engine().join(clockUs(), group);
    return this;
  }

  void send() {
    sendsNotStable++;
    Payload payload = new Payload(new byte[200], false);
    engine().send(clockUs(), Field.GROUP, new Send(++tokens, 1, payload, 30_000, 0));
  }

  void revoke(Machine device) {
    revoke(field.authority.revoke(device.name).encode());
  }

  /** Sends a frame of the test's making, as a device that was tampered with could. */
  void say(Machine to, Frame frame) {
    frame.sendTo(internals().links().to(new Contact(to.name, to.site, to.address())));
  }

  /** The view of {@link Field#GROUP} that is open. */
  Event.@Nullable View view() {
    return view(Field.GROUP);
  }

  long rank() {
    return Rank.of(Field.GROUP, new Contact(name, site, address()));
  }

  /** The engine, which is polled once the caller is done with it. */
  @Override
  public Engine engine() {
    wakeIn(POLL_US);
    return super.engine();
  }

  @Override
  public long clockUs() {
    return field.nowUs() - clockBehindUs;
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    if (asleepSinceUs == NEVER) {
      wakeIn(POLL_US);
      super.receive(nowUs, from, datagram);
    }
  }

  @Override
  public long advance(long nowUs) {
    if (alarmUs <= nowUs) {
      alarmUs = NEVER;
      if (asleepSinceUs == NEVER) {
        wakeIn(Math.clamp(super.advance(nowUs) - clockUs(), POLL_US, SECOND));
      }
    }
    return alarmUs;
  }

  private void wakeIn(long delayUs) {
    alarmUs = Math.min(alarmUs, field.nowUs() + delayUs);
  }

  @Override
  public boolean hasTcp() {
    return tcp;
  }

  @Override
  protected boolean hearsBroadcasts() {
    return field.broadcasts;
  }

  @Override
  public boolean mayBeFound() {
    return field.broadcasts;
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
    super.emit(event);
    if (event.group().equals(Field.GROUP)) {
      switch (event) {
        case Event.View _ -> viewsInstalled++;
        case Event.Outcome outcome ->
            sendsNotStable -= outcome.result() instanceof Result.Stable ? 1 : 0;
        default -> {}
      }
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
