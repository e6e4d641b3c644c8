package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A few whole engines on a clock that the test turns, and a network that the attacker owns. */
public final class Mesh {
  public static final String GROUP = "ops";
  private static final long DELAY_US = 5 * MS;

  /** An engine that asks this often to run again at one instant will never stop asking. */
  private static final int MAX_STEPS_AT_ONE_INSTANT = 10_000;

  public record Datagram(Address from, Address to, byte[] bytes) {}

  private record Flight(long dueUs, Datagram datagram) {}

  public final Entropy entropy;
  public final CertificateAuthority ca;
  private final Map<Address, Host> hosts = new LinkedHashMap<>();
  private final Queue<Flight> flights = new ArrayDeque<>();
  private final Set<Address> apart = new HashSet<>();
  private final Set<Set<Address>> severed = new HashSet<>();
  private final Set<Address> deaf = new HashSet<>();
  private final long delayUs;
  private Consumer<Datagram> eavesdropper = _ -> {};
  private long nowUs;

  public Mesh(long seed) {
    this(seed, DELAY_US);
  }

  /** Every datagram takes that long. */
  public Mesh(long seed, long delayUs) {
    this.delayUs = delayUs;
    entropy = Entropy.seeded(seed);
    ca = CertificateAuthority.create(entropy);
  }

  public Identity enrol(String name, String... grants) {
    return ca.issue(name, List.of(grants), entropy);
  }

  /** Starts a node that is told of all those before it. */
  public Host start(Identity identity, String site, String... signedGroups) {
    return start(identity, site, List.copyOf(hosts.keySet()), signedGroups);
  }

  /** Starts a node that is told of those addresses alone. */
  public Host start(Identity identity, String site, List<Address> seeds, String... signedGroups) {
    Address address = Address.v4(0x0a000001 + hosts.size(), 7400);
    Host host =
        new Host(this, new Engine.Settings(identity, address, site, seeds, List.of(signedGroups)));
    hosts.put(address, host);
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
    host.readdress(address);
    hosts.put(address, host);
  }

  /** Cuts these off from the rest, in place of any earlier split. */
  public void split(List<Host> side) {
    apart.clear();
    side.forEach(host -> apart.add(host.address()));
  }

  /** Cuts the way between these two alone. */
  public void sever(Host one, Host other) {
    severed.add(Set.of(one.address(), other.address()));
  }

  /** It hears nothing more, and is still heard. */
  public void deafen(Host host) {
    deaf.add(host.address());
  }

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
    flights.add(new Flight(nowUs + delayUs, datagram));
  }

  void carry(Datagram datagram) {
    eavesdropper.accept(datagram);
    if (apart.contains(datagram.from) == apart.contains(datagram.to)
        && !deaf.contains(datagram.to)
        && !severed.contains(new HashSet<>(List.of(datagram.from, datagram.to)))) {
      inject(datagram);
    }
  }

  public long nowUs() {
    return nowUs;
  }

  public void runFor(long durationUs) {
    run(durationUs, () -> false);
  }

  public void await(long withinUs, String what, BooleanSupplier done) {
    if (!run(withinUs, done)) {
      throw new AssertionError("not within " + withinUs / MS + " ms: " + what);
    }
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
    Event.View first = side.getFirst().view(group);
    return first != null
        && first.members().size() == side.size()
        && side.stream()
            .map(host -> host.view(group))
            .allMatch(view -> view != null && view.keyId().equals(first.keyId()));
  }

  private boolean run(long durationUs, BooleanSupplier done) {
    long endUs = nowUs + durationUs;
    for (int stepsAtThisInstant = 0; ; ) {
      long nextUs = step();
      if (done.getAsBoolean()) {
        return true;
      } else if (nextUs > endUs) {
        nowUs = endUs;
        return false;
      }
      stepsAtThisInstant = nextUs > nowUs ? 0 : stepsAtThisInstant + 1;
      if (stepsAtThisInstant > MAX_STEPS_AT_ONE_INSTANT) {
        throw new AssertionError("an engine is spinning");
      }
      nowUs = Math.max(nowUs, nextUs);
    }
  }

  private long step() {
    while (!flights.isEmpty() && flights.element().dueUs <= nowUs) {
      Datagram datagram = flights.remove().datagram;
      Host host = hosts.get(datagram.to);
      if (host != null) {
        host.receive(datagram);
      }
    }
    long nextUs = Long.MAX_VALUE;
    for (Host host : hosts.values()) {
      nextUs = Math.min(nextUs, host.advance());
    }
    return flights.isEmpty() ? nextUs : Math.min(nextUs, flights.element().dueUs);
  }
}
