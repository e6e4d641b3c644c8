package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Whole engines on simulated time, on machines that sleep, move and know only whom a test says. */
final class Field {
  static final String GROUP = "ops";
  static final long MINUTE = 60 * SECOND;

  private static final long NEAR_US = 200;

  private record Step(long atUs, long number, Runnable action) {}

  final Entropy entropy;
  final CertificateAuthority authority;
  final List<Machine> machines = new ArrayList<>();

  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::atUs).thenComparingLong(Step::number));
  private final Map<String, Integer> subnets = new HashMap<>();
  private BiPredicate<Machine, Machine> cut = (_, _) -> false;
  private long nowUs;
  private long numbered;
  private int addresses;

  /** Whether the local networks carry broadcasts. Some do not, so nothing else may need them. */
  boolean broadcasts;

  /** One way between sites. */
  long farUs = 40 * MS;

  Field(long seed) {
    entropy = Entropy.seeded(seed);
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
    cut = between.or((one, other) -> between.test(other, one));
  }

  void heal() {
    cut = (_, _) -> false;
  }

  void carry(Machine from, Address to, byte[] datagram) {
    for (Machine machine : machines) {
      boolean broadcast = machine.site.equals(from.site) && to.equals(from.network().broadcast());
      if (((broadcast && broadcasts) || machine.isAt(to, from)) && !cut.test(from, machine)) {
        Address source = from.addressSeenFrom(machine);
        long delayUs = machine.site.equals(from.site) ? NEAR_US : farUs;
        at(nowUs + delayUs, () -> machine.receive(source, datagram));
      }
    }
  }

  long nowUs() {
    return nowUs;
  }

  void at(long atUs, Runnable action) {
    steps.add(new Step(atUs, numbered++, action));
  }

  void run(long forUs) {
    long endUs = nowUs + forUs;
    while (!steps.isEmpty() && steps.element().atUs <= endUs) {
      Step step = steps.remove();
      nowUs = step.atUs;
      step.action.run();
    }
    nowUs = endUs;
  }

  void await(long withinUs, String what, BooleanSupplier done) {
    for (long endUs = nowUs + withinUs; !done.getAsBoolean(); run(50 * MS)) {
      if (nowUs >= endUs) {
        throw new AssertionError("not within " + withinUs / MS + " ms: " + what);
      }
    }
  }

  /** Until they have one open view of {@link #GROUP}, which lists exactly them. */
  void awaitView(long withinUs, List<Machine> side) {
    await(withinUs, "one view of " + side, () -> shareView(side));
  }

  private static boolean shareView(List<Machine> side) {
    var first = side.getFirst().view();
    return first != null
        && first.members().size() == side.size()
        && side.stream()
            .map(Machine::view)
            .allMatch(view -> view != null && view.keyId().equals(first.keyId()));
  }
}
