package harrow.lab.real;

import harrow.lab.direct.Director;
import harrow.lab.direct.Stage;
import harrow.lab.linux.RunClock;
import harrow.lab.network.Network;
import harrow.lab.scenario.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The stage on which this machine's nodes run: processes, nftables rules and link conditions. */
final class Testbed implements Stage, AutoCloseable {
  final Firewall firewall;
  final Fleet fleet;
  final Director director;

  private final Setting setting;
  private final Shaping shaping;
  private final Busiest busiest;
  private Network network;
  private @Nullable Meter meter;

  Testbed(Setting setting, Shaping shaping, Busiest busiest) throws IOException {
    this.setting = setting;
    this.shaping = shaping;
    this.busiest = busiest;
    network = Network.initial(setting.plan());
    shaping.follow(network);
    firewall =
        setting.plan().scenario().routed()
            ? Firewall.onBridges(setting.local())
            : new Firewall(setting.endpoints(), setting.local());
    // A rehearsal, so that the first real cut is not late for loading classes.
    firewall.apply((_, _) -> false);
    firewall.apply(network::reaches);
    fleet = new Fleet(setting);
    director = new Director(setting.plan(), this, new HashSet<>(setting.local())::contains);
  }

  @Override
  public void start(int node, Disk disk) {
    fleet.start(node, disk, director.application(node));
  }

  @Override
  public void begin() {
    fleet.snapshotDisks();
    meter = new Meter(fleet, firewall, shaping.line());
  }

  @Override
  public void kill(int node) {
    fleet.process(node).kill();
  }

  @Override
  public void pause(int node, boolean paused) {
    fleet.process(node).pause(paused);
  }

  @Override
  public void stall(int node, boolean stalled) {
    fleet.process(node).stall(stalled);
  }

  @Override
  public void clock(int node, long offsetUs) {
    fleet.setClock(node, offsetUs);
  }

  @Override
  public void network(Network next) {
    if (!next.cuts().equals(network.cuts())) {
      firewall.apply(next::reaches);
      meter().cutInForce(RunClock.nowUs() - director.chronicle().steps().getLast().atUs());
    }
    shaping.follow(next);
    network = next;
  }

  @Override
  public int busiest(List<Integer> nodes) {
    return busiest.among(nodes, director.chronicle());
  }

  Meter meter() {
    return Objects.requireNonNull(meter, "time 0 has not come");
  }

  List<String> notApplied() {
    List<String> notApplied = new ArrayList<>(fleet.notApplied());
    if (setting.plan().scenario().hazards().delays()) {
      notApplied.add("[machines] delays and stalls: only the simulator applies them");
    }
    return notApplied;
  }

  @Override
  public void close() {
    fleet.close();
    firewall.close();
  }
}
