package harrow.lab.hosts;

import harrow.lab.delay.DelayLine;
import harrow.lab.linux.Programs;
import harrow.lab.linux.RawSocket;
import harrow.lab.network.Links;
import harrow.lab.real.Shaping;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Sends what leaves Harrow's ports for an imperfect link through a delay line, and on from there by
 * a raw socket. If the lab is killed the routes vanish with its device, and leave an idle rule.
 */
final class Detour implements Shaping {
  private final Hosts hosts;
  private final int self;
  private final DelayLine line;
  private final boolean[] diverted;

  Detour(Hosts hosts, int self) {
    this.hosts = hosts;
    this.self = self;
    diverted = new boolean[hosts.count()];
    Map<Integer, Integer> siteOfIp = new HashMap<>();
    for (int machine = 0; machine < hosts.count(); machine++) {
      siteOfIp.put(hosts.ip(machine), hosts.siteOf(machine));
    }
    RawSocket exit = new RawSocket();
    line =
        new DelayLine(
            hosts.plan(), siteOfIp, new int[] {self}, HostsRun.TICK_US / 2, _ -> exit::send);
    ip(
        "%srule add pref 10 iif lo ipproto udp sport %d-%d table %d%n"
            .formatted(removal(), hosts.port(), hosts.lastPort(), hosts.port()));
  }

  @Override
  public void follow(Links all) {
    Links links = all.withoutUplinks();
    line.setLinks(links);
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
