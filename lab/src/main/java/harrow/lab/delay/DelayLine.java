package harrow.lab.delay;

import harrow.lab.linux.Proc;
import harrow.lab.linux.Programs;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.linux.Tun;
import harrow.lab.network.Conditions;
import harrow.lab.network.Links;
import harrow.lab.network.Losses;
import harrow.lab.network.Network;
import harrow.lab.network.UplinkQueue;
import harrow.lab.plan.Plan;
import harrow.lab.report.Measurements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** Applies the links' conditions to whatever is routed into its devices, one to a lane. */
public final class DelayLine implements AutoCloseable {
  /** What the names of its devices begin with. */
  public static final String DEVICE = "harrow";

  /** Packets that a device holds while its lane is not running: half a second at full load. */
  private static final int DEVICE_QUEUE = 8192;

  private final Plan plan;
  private final List<Wire.Gate> gates = new ArrayList<>();
  private final List<Lane> lanes = new ArrayList<>();
  private volatile Network network;

  /**
   * Makes the devices and starts the lanes.
   *
   * @param streams a number for each lane, which picks its random stream
   * @param tickUs about how late a packet may be; a shorter one costs more
   * @param exit where the packets of a device go once they have been held
   */
  public DelayLine(
      Plan plan,
      Map<Integer, Plan.Node> nodeOfIp,
      int[] streams,
      long tickUs,
      Function<Tun, Consumer<byte[]>> exit) {
    this.plan = plan;
    network = Network.initial(plan);
    plan.sites().forEach(_ -> gates.add(new Wire.Gate(new UplinkQueue(), new UplinkQueue())));
    StringBuilder setUp = new StringBuilder();
    for (int i = 0; i < streams.length; i++) {
      Tun tun = new Tun(DEVICE + i);
      Wire wire = new Wire(gates, new Losses(plan), plan.dice().stream("lane", streams[i]));
      Lane lane = new Lane(tun, wire, nodeOfIp, tickUs, () -> network, exit.apply(tun));
      lanes.add(lane);
      Threads.start("lane-" + i, lane::run);
      setUp.append("link set %s txqueuelen %d up%n".formatted(DEVICE + i, DEVICE_QUEUE));
    }
    Programs.run(setUp.toString(), "ip", "-batch", "-");
  }

  /** Whether packets between these sites need the line. The rest can stay in the kernel. */
  public static boolean affects(Links links, int fromSite, int toSite) {
    boolean capped =
        links.uplinkKbitS(fromSite).isPresent() || links.uplinkKbitS(toSite).isPresent();
    return (capped && fromSite != toSite)
        || !links.between(fromSite, toSite).equals(Conditions.PERFECT);
  }

  /** The device for what a site sends. It is always the same, so that its packets keep order. */
  public String deviceOf(int site) {
    return DEVICE + site % lanes.size();
  }

  public void follow(Network next) {
    network = next;
  }

  public void beginMeasuring() {
    long nowUs = RunClock.nowUs();
    for (Wire.Gate gate : gates) {
      gate.out().begin(nowUs);
      gate.in().begin(nowUs);
    }
    lanes.forEach(Lane::takeLatenessUs);
  }

  public List<Measurements.Uplink> uplinks() {
    List<Measurements.Uplink> capped = new ArrayList<>();
    for (Plan.Site site : plan.sites()) {
      Wire.Gate gate = gates.get(site.index());
      gate.out().measured(site.name()).ifPresent(capped::add);
      gate.in().measured(site.name()).ifPresent(capped::add);
    }
    return capped;
  }

  /** How much later than due packets were let go, since measuring began. */
  public Histogram latenessUs() {
    Histogram all = new Histogram(2);
    lanes.forEach(lane -> all.add(lane.takeLatenessUs()));
    return all;
  }

  /** Packets lost, against the scenario, because a lane fell behind. */
  public long overruns() {
    return Proc.transmitDrops(DEVICE);
  }

  @Override
  public void close() {
    lanes.forEach(Lane::stop);
  }
}
