package harrow.lab.sim;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Hazards;
import harrow.lab.schedule.Freeze;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One node's experience of its machine's {@link Hazards}. The nodes of a machine draw the same
 * stalls and freezes. Each pays for first packets by itself, which is harsher than sharing a
 * neighbour table.
 */
final class Machine {
  private static final long FORGOTTEN_US = 30_000_000;

  private record Contact(long clearedUs, long lastUs) {}

  final int index;
  private final Hazards hazards;
  final Core core;
  private final Jvm jvm;
  private final Spells stalls;
  private final Spells freezes;
  private final SplittableRandom luck;
  private final Map<Integer, Contact> contacts = new HashMap<>();
  private long warmUs;
  private long busyUntilUs;
  private long zeroUs;
  private long takenUs;
  private long takenAtZeroUs;

  Machine(Plan plan, int node, Core core) {
    this.core = core;
    index = plan.machineOf(node);
    hazards = plan.scenario().hazards();
    jvm = new Jvm(hazards.warming().times(core.slowness));
    core.host(jvm);
    stalls = stalls(plan, index);
    freezes =
        new Spells(
            plan.dice().stream("freezes", index), hazards.freezeEveryUs(), hazards.freezeUs());
    luck = plan.dice().stream("hazards", node);
  }

  /** The long stalls of every machine's processor, which a thread of the lab would have seen. */
  static List<Freeze> longStalls(Plan plan, long endUs) {
    List<Freeze> found = new ArrayList<>();
    int each = plan.scenario().hazards().nodesEach();
    for (int node = 0; node < plan.nodes().size(); node += each) {
      int first = node;
      int nodes = Math.min(each, plan.nodes().size() - first);
      stalls(plan, plan.machineOf(first))
          .forEachBefore(
              endUs, (fromUs, untilUs) -> found.add(new Freeze(first, nodes, fromUs, untilUs)));
    }
    found.removeIf(stall -> stall.untilUs() - stall.fromUs() <= Freeze.BRIEF_US);
    return found;
  }

  private static Spells stalls(Plan plan, int index) {
    Hazards hazards = plan.scenario().hazards();
    return new Spells(
        plan.dice().stream("stalls", index), hazards.stallEveryUs(), hazards.stallUs());
  }

  void begin(long nowUs) {
    zeroUs = nowUs;
    takenAtZeroUs = takenUs;
    core.begin(nowUs);
  }

  /** How much of the core this node's work has taken since time 0, if all work is charged for. */
  @Nullable Double coresTaken(long nowUs) {
    return hazards.core().isPresent()
        ? (double) (takenUs - takenAtZeroUs) / Math.max(1, nowUs - zeroUs)
        : null;
  }

  /** It never falls, since a cycle that is under way at time 0 measures its pace by it. */
  long takenUs() {
    return takenUs;
  }

  void started(long nowUs) {
    core.reach(nowUs);
    jvm.start();
  }

  void killed(long nowUs) {
    core.reach(nowUs);
    jvm.kill();
  }

  /** The node cannot listen sooner than this from now. It may take longer: ask again then. */
  long startingUs(long nowUs) {
    core.reach(nowUs);
    return jvm.startingUs();
  }

  void delivered(long nowUs) {
    core.reach(nowUs);
    jvm.deliver();
  }

  void booted(long nowUs) {
    warmUs = nowUs + hazards.coldUs();
  }

  /** The earliest time, from now on, at which the node gets the processor. */
  long freeUs(long nowUs) {
    core.runBackground(nowUs);
    return Math.max(Math.max(core.freeUs(), busyUntilUs), stalls.overUs(nowUs));
  }

  boolean chargesForPackets() {
    return hazards.packetUs() > 0;
  }

  /** The node has sent or read this many packets. */
  void handled(long nowUs, int packets) {
    spend(nowUs, packets * hazards.packetUs());
  }

  /** How long this machine takes for what a middling one does in that time. */
  long timeForUs(long workUs) {
    return Math.round(workUs * core.slowness);
  }

  /** How long the node now takes for what it would do in that time if it were warm. */
  long coldTimeForUs(long warmUs) {
    return warmUs + jvm.surchargeOn(warmUs);
  }

  /** Takes the core for work that a warm node does in that time, and returns when it is done. */
  long spend(long nowUs, long warmUs) {
    core.reach(nowUs);
    long workUs = jvm.charge(warmUs);
    takenUs += workUs;
    if (core.cold() > 0) {
      // However idle its siblings, a node gets no more of the core than each cold JVM does.
      busyUntilUs = Math.max(busyUntilUs, nowUs) + workUs * (1 + core.cold());
    }
    core.spend(workUs);
    return Math.max(busyUntilUs, core.freeUs());
  }

  void worked(long nowUs) {
    if (nowUs < warmUs) {
      busyUntilUs = Math.max(busyUntilUs, nowUs + luck.nextLong(hazards.coldStepUs() + 1));
    }
  }

  /** When a packet for another machine can leave. */
  long clearedUs(long nowUs, int other) {
    return hazards.firstPacketUs() == 0 || other == index
        ? thawedUs(nowUs, other)
        : Math.max(thawedUs(nowUs, other), contact(nowUs, other, hazards.firstPacketUs()));
  }

  /** When this machine's network next lets a packet pass, to or from another. */
  long thawedUs(long nowUs, int other) {
    return other == index ? nowUs : freezes.overUs(nowUs);
  }

  void heardFrom(long nowUs, int other) {
    if (hazards.firstPacketUs() > 0) {
      contact(nowUs, other, 0);
    }
  }

  private long contact(long nowUs, int other, long worstUs) {
    Contact known = contacts.get(other);
    long clearedUs =
        known != null && nowUs - known.lastUs() < FORGOTTEN_US
            ? known.clearedUs()
            : nowUs + luck.nextLong(worstUs + 1);
    contacts.put(other, new Contact(clearedUs, nowUs));
    return clearedUs;
  }
}
