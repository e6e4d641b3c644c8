package harrow.lab.netns;

import harrow.lab.delay.DelayLine;
import harrow.lab.linux.Programs;
import harrow.lab.linux.Sandbox;
import harrow.lab.network.Network;
import harrow.lab.real.Shaping;
import java.util.Optional;

/**
 * Steers the packets of imperfect links into the delay line. Each site has a routing table for what
 * it sends, consulted before the local one; a destination that is not in it is reached directly.
 */
final class Routes implements Shaping {
  private static final int FIRST_TABLE = 1000;

  private final boolean routed;
  private final DelayLine line;
  private final boolean[][] diverted;

  /** Where nodes are routed, all that goes between sites is steered, as {@link Router} needs. */
  Routes(int sites, boolean routed, DelayLine line) {
    this.routed = routed;
    this.line = line;
    diverted = new boolean[sites][sites];
    StringBuilder rules = new StringBuilder("rule add pref 100 table local\nrule del pref 0\n");
    for (int site = 0; site < sites; site++) {
      // Naming the device leaves out what comes back from the line. "lo" means sent from here.
      rules.append(
          "rule add pref 10 iif %s from %s table %d%n"
              .formatted(
                  routed ? Lans.bridge(site) : "lo", Addresses.prefix(site), FIRST_TABLE + site));
      acceptOwnAddresses(line.deviceOf(site));
    }
    acceptOwnAddresses("all");
    Programs.run(rules.toString(), "ip", "-batch", "-");
  }

  @Override
  public Optional<DelayLine> line() {
    return Optional.of(line);
  }

  @Override
  public void follow(Network network) {
    line.follow(network);
    StringBuilder changes = new StringBuilder();
    for (int from = 0; from < diverted.length; from++) {
      for (int to = 0; to < diverted.length; to++) {
        boolean divert = (routed && from != to) || DelayLine.affects(network.links(), from, to);
        if (divert != diverted[from][to]) {
          diverted[from][to] = divert;
          changes.append(
              "route %s %s dev %s table %d%n"
                  .formatted(
                      divert ? "add" : "del",
                      Addresses.prefix(to),
                      line.deviceOf(from),
                      FIRST_TABLE + from));
        }
      }
    }
    if (!changes.isEmpty()) {
      Programs.run(changes.toString(), "ip", "-batch", "-");
    }
  }

  /** A packet from the line bears a local source address, which would count as forged. */
  private static void acceptOwnAddresses(String device) {
    Sandbox.configure("ipv4/conf/" + device + "/accept_local", 1);
    Sandbox.configure("ipv4/conf/" + device + "/rp_filter", 0);
  }
}
