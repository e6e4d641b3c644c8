package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A few whole engines on a clock that the test turns, and a network that the attacker owns. */
public final class Mesh extends Network {
  public static final String GROUP = "ops";
  private static final long DELAY_US = 5 * MS;

  public record Datagram(Address from, Address to, byte[] bytes) {}

  public final Entropy entropy;
  public final CertificateAuthority ca;
  private long crossingUs;
  private UplinkRate uplink = UplinkRate.UNKNOWN;
  private final Map<Address, Host> hosts = new LinkedHashMap<>();
  private final Set<Address> apart = new HashSet<>();
  private final Set<List<Address>> severed = new HashSet<>();
  private final Set<Address> deaf = new HashSet<>();
  private Consumer<Datagram> eavesdropper = _ -> {};

  public Mesh(long seed) {
    this(seed, DELAY_US);
  }

  /** Every datagram takes that long. */
  public Mesh(long seed, long delayUs) {
    super(seed, Weather.calm(delayUs));
    entropy = Entropy.seeded(Draw.seed(seed));
    ca = CertificateAuthority.create(entropy);
  }

  /** Nodes that start from now on are told that their uplinks carry so many bytes a second. */
  public Mesh withUplinks(int rate) {
    uplink = UplinkRate.declared(rate);
    return this;
  }

  /** Datagrams between sites take that much longer. */
  public Mesh withCrossings(long eachUs) {
    crossingUs = eachUs;
    return this;
  }

  @Override
  protected long distanceUs(Computer from, Computer to) {
    return from instanceof Host one && to instanceof Host other && one.label().equals(other.label())
        ? 0
        : crossingUs;
  }

  public Identity enrol(String name, String... grants) {
    return EarlierAuthority.issue(ca, name, List.of(grants), entropy);
  }

  /** Starts a node that is told of all those before it. */
  public Host start(Identity identity, String site, String... signedGroups) {
    return start(identity, site, List.copyOf(hosts.keySet()), signedGroups);
  }

  /** Starts a node that is told of those addresses alone. */
  public Host start(Identity identity, String site, List<Address> seeds, String... signedGroups) {
    Address address = Address.v4(0x0a000001 + hosts.size(), 7400);
    Host host =
        new Host(
            this,
            new Engine.Settings(identity, address, site, seeds, List.of(signedGroups), 0, uplink));
    seat(host);
    return host;
  }

  /** Starts a relay, which is granted no group and is told of nobody. */
  public Host startRelay(String name) {
    Address address = Address.v4(0x0a000001 + hosts.size(), 7400);
    var settings = new Engine.Settings(enrol(name), address, "cloud", List.of(), List.of());
    Host host = new Host(this, settings.asRelay(true));
    seat(host);
    return host;
  }

  /**
   * Members of {@link #GROUP} without labels, in one view and best first: the first is the root.
   */
  public List<Host> group(String... names) {
    List<Host> members =
        Stream.of(names).map(name -> start(enrol(name, "ops*"), "").join(GROUP)).toList();
    awaitView(10 * SECOND, members);
    return members.stream().sorted(Comparator.comparingLong(Host::rank)).toList();
  }

  /**
   * The same at several sites. They have that long to agree a view, and as long again to settle.
   */
  public List<Host> sites(int count, int membersEach, long settleUs) {
    List<Host> members =
        IntStream.range(0, count * membersEach)
            .mapToObj(i -> start(enrol("n" + i, GROUP), "site-" + i / membersEach).join(GROUP))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    awaitView(settleUs, members);
    runFor(settleUs);
    return members;
  }

  /** Gives it another address, as DHCP would: its node runs on, and is not told. */
  public void readdress(Host host, Address address) {
    hosts.remove(host.address());
    host.moveTo(address);
    seat(host);
  }

  /** It takes the place of any host that had its address, and that one stops. */
  private void seat(Host host) {
    if (hosts.put(host.address(), host) instanceof Host earlier) {
      earlier.freeze(true);
    }
  }

  /** Cuts these off from the rest, in place of any earlier split. */
  public void split(List<Host> side) {
    apart.clear();
    side.forEach(host -> apart.add(host.address()));
  }

  /** Cuts the way between these two alone. */
  public void sever(Host one, Host other) {
    severed.add(List.of(one.address(), other.address()));
    severed.add(List.of(other.address(), one.address()));
  }

  /** It hears nothing more, and is still heard. */
  public void deafen(Host host) {
    deaf.add(host.address());
  }

  /** Frozen hosts stay frozen. */
  @Override
  public void heal() {
    deaf.clear();
    apart.clear();
    severed.clear();
  }

  /** Sees every datagram as it is sent, whether or not it will arrive. */
  public void eavesdrop(Consumer<Datagram> listener) {
    eavesdropper = listener;
  }

  /** Delivers a datagram from any address at all, across any split. */
  public void inject(Datagram datagram) {
    inject(datagram.from, datagram.to, datagram.bytes);
  }

  @Override
  public void carry(Computer sender, Address to, byte[] bytes) {
    Address from = sender.address();
    eavesdropper.accept(new Datagram(from, to, bytes));
    if (apart.contains(from) == apart.contains(to)
        && !deaf.contains(to)
        && !severed.contains(List.of(from, to))) {
      super.carry(sender, to, bytes);
    }
  }

  public void runFor(long durationUs) {
    run(durationUs);
  }

  /** Until these hold one view of {@link #GROUP} that lists exactly them. */
  public void awaitView(long withinUs, List<Host> side) {
    await(withinUs, "one view of " + side, () -> shareView(GROUP, side));
  }

  /** Each sends one message to {@link #GROUP}, and all must deliver all. */
  public void awaitAllHeard(long withinUs, List<Host> side) {
    side.forEach(Host::forgetEvents);
    side.forEach(host -> host.send(GROUP, "here"));
    await(
        withinUs,
        "all hear all",
        () -> side.stream().allMatch(host -> host.all(Event.Message.class).size() == side.size()));
  }

  public static boolean shareView(String group, List<Host> side) {
    return Node.shareView(group, side);
  }
}
