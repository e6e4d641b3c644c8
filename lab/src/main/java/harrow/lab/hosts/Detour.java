package harrow.lab.hosts;

import harrow.lab.delay.DelayLine;
import harrow.lab.linux.Programs;
import harrow.lab.linux.RawSocket;
import harrow.lab.network.Links;
import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import harrow.lab.real.Shaping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sends what leaves Harrow's ports for an imperfect link through a delay line, and on from there by
 * a raw socket. If the lab is killed the routes vanish with its device, and leave an idle rule.
 */
final class Detour implements Shaping {
  /**
   * Each waking costs as much as ten packets. A packet is never early, and at most two ticks late.
   */
  private static final long TICK_US = 5000;

  private final Hosts hosts;
  private final int self;
  private final DelayLine line;
  private final boolean[] diverted;

  Detour(Hosts hosts, int self) {
    this.hosts = hosts;
    this.self = self;
    diverted = new boolean[hosts.count()];
    Map<Integer, Plan.Node> nodeOfIp = new HashMap<>();
    for (int machine = 0; machine < hosts.count(); machine++) {
      nodeOfIp.put(hosts.ip(machine), hosts.plan().nodes().get(hosts.firstNode(machine)));
    }
    RawSocket exit = new RawSocket();
    line = new DelayLine(hosts.plan(), nodeOfIp, new int[] {self}, TICK_US, _ -> exit::send);
    ip(
        "%srule add pref 10 iif lo ipproto udp sport %d-%d table %d%n"
            .formatted(removal(), hosts.port(), hosts.lastPort(), hosts.port()));
  }

  @Override
  public void follow(Network network) {
    Links links = network.links().withoutUplinks();
    // The line knows a machine only by its first node, so it must leave cuts to nftables.
    line.follow(new Network(links, List.of(), network.placement()));
    StringBuilder changes = new StringBuilder();
    for (int to = 0; to < hosts.count(); to++) {
      boolean divert = to != self && DelayLine.affects(links, hosts.siteOf(self), hosts.siteOf(to));
      if (divert != diverted[to]) {
        diverted[to] = divert;
        changes.append(
            "route %s %s dev %s table %d%n"
                .formatted(
                    divert ? "add" : "del",
                    hosts.addresses().get(to).getHostAddress(),
                    line.deviceOf(0),
                    hosts.port()));
      }
    }
    if (!changes.isEmpty()) {
      ip(changes.toString());
    }
  }

  @Override
  public Optional<DelayLine> line() {
    return Optional.of(line);
  }

  @Override
  public void close() {
    ip(removal());
    line.close();
  }

  private String removal() {
    return "rule flush table " + hosts.port() + "\n";
  }

  private static void ip(String commands) {
    Programs.run(commands, "ip", "-batch", "-");
  }
}
