package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** A network of sites, whose machines sleep, move and know only whom a test says. */
final class Field extends Network {
  static final String GROUP = "ops";
  static final long MINUTE = 60 * SECOND;

  final Entropy entropy;
  final CertificateAuthority authority;
  final List<Machine> machines = new ArrayList<>();

  private final Map<String, Integer> subnets = new HashMap<>();
  private int addresses;

  /** Whether the local networks carry broadcasts. Some do not, so nothing else may need them. */
  boolean broadcasts;

  /** One way within a site. */
  long nearUs = 200;

  /** One way between sites. */
  long farUs = 40 * MS;

  Field(long seed) {
    super(seed, Weather.calm(0));
    entropy = Entropy.seeded(Draw.seed(seed));
    authority = CertificateAuthority.create(entropy);
  }

  /** A machine whose node listens on every interface, and has not been started. */
  Machine add(String name, String site) {
    return add(name, site, "*");
  }

  Machine add(String name, String site, String grant) {
    machines.add(new Machine(this, name, site, grant));
    return machines.getLast();
  }

  /** So many members of {@link #GROUP} at each site, in one view. All name the first as a peer. */
  List<Machine> group(int sites, int each) {
    List<Machine> members = new ArrayList<>();
    for (int i = 0; i < sites * each; i++) {
      Machine member = add("n" + i, "site-" + i / each);
      members.add((i == 0 ? member.start() : member.start(members.getFirst())).join(GROUP));
    }
    run(30 * SECOND);
    awaitView(0, members);
    return members;
  }

  /** Each site is a subnet. */
  Address newAddress(String site) {
    int subnet = subnets.computeIfAbsent(site, _ -> subnets.size());
    return Address.v4(0x0a000001 + (subnet << Machine.HOST_BITS) + addresses++, 7400);
  }

  /** Nothing passes between such machines, either way. It replaces any earlier cut. */
  void cut(BiPredicate<Machine, Machine> between) {
    block((from, to) ->
        from instanceof Machine one
            && to instanceof Machine other
            && (between.test(one, other) || between.test(other, one)));
  }

  @Override
  protected long distanceUs(Computer from, Computer to) {
    return (from.site.equals(to.site) ? nearUs : farUs) + extraUs(from) + extraUs(to);
  }

  private static long extraUs(Computer computer) {
    return computer instanceof Machine machine ? machine.extraUs : 0;
  }

  /** The bytes a second that all of a site's machines can send to other sites together. */
  final Map<String, Integer> uplinkRates = new HashMap<>();

  private final Map<String, Long> uplinksFreeUs = new HashMap<>();

  /** The one TCP port that every firewall lets through, if it has begun to block UDP. */
  int onlyTcpPort;

  /** The addresses that UDP reaches all the same. */
  final List<Address> openToUdp = new ArrayList<>();

  @Override
  public void carry(Computer from, Address to, byte[] datagram) {
    if (uplinkRates.get(from.site) instanceof Integer rate && !from.network().contains(to)) {
      long takesUs = datagram.length * SECOND / rate;
      long leavesUs = Math.max(nowUs(), uplinksFreeUs.getOrDefault(from.site, 0L)) + takesUs;
      uplinksFreeUs.put(from.site, leavesUs);
      at(leavesUs, () -> super.carry(from, to, datagram));
    } else if (onlyTcpPort == 0 || openToUdp.contains(to)) {
      super.carry(from, to, datagram);
    } else if (from instanceof Machine sender) {
      for (Machine receiver : machines) {
        if (to.equals(tcpAddressOf(receiver)) && !isBlocked(sender, receiver)) {
          Address source = tcpAddressOf(sender);
          at(nowUs() + farUs, () -> inject(source, receiver.address(), datagram));
        } else if (to.equals(receiver.address()) && receiver.site.equals(sender.site)) {
          super.carry(from, to, datagram);
        }
      }
    }
  }

  private Address tcpAddressOf(Machine machine) {
    return new Address(machine.address().high(), machine.address().low(), onlyTcpPort).tcp();
  }

  /** It looks only every 50 ms, since its tests last for hours. */
  @Override
  public void await(long withinUs, String what, BooleanSupplier done) {
    for (long endUs = nowUs() + withinUs; !done.getAsBoolean(); run(50 * MS)) {
      if (nowUs() >= endUs) {
        throw new AssertionError("not within " + withinUs / MS + " ms: " + what);
      }
    }
  }

  /** Until they have one open view of {@link #GROUP}, which lists exactly them. */
  void awaitView(long withinUs, List<Machine> side) {
    await(withinUs, "one view of " + side, () -> Node.shareView(GROUP, side));
  }
}
