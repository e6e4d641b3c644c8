package harrow.lab.hosts;

import harrow.crypto.SavedText;
import harrow.lab.linux.MachineException;
import harrow.lab.plan.Plan;
import harrow.lab.real.Endpoint;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The machines of a run, and which nodes are on which. Nodes are dealt out in consecutive runs, so
 * a site keeps to its own machines.
 *
 * @param port the lab's own, for TCP and UDP; a machine's nodes take those that follow it
 */
public record Hosts(Plan plan, List<InetAddress> addresses, int port) {
  /** Reads one name or IPv4 address to a line. */
  public static Hosts read(Plan plan, Path file, int port) throws IOException {
    List<InetAddress> addresses = new ArrayList<>();
    for (String line : SavedText.read(file).lines().toList()) {
      if (!line.isBlank()) {
        addresses.add(
            Arrays.stream(InetAddress.getAllByName(line.strip()))
                .filter(Inet4Address.class::isInstance)
                .findFirst()
                .orElseThrow(() -> new MachineException(line + " has no IPv4 address")));
      }
    }
    if (addresses.isEmpty() || addresses.size() > plan.nodes().size()) {
      throw new MachineException(file + " must list from 1 to " + plan.nodes().size() + " hosts");
    }
    if (new HashSet<>(addresses).size() < addresses.size()) {
      throw new MachineException(file + " lists an address twice");
    }
    return new Hosts(plan, List.copyOf(addresses), port);
  }

  int count() {
    return addresses.size();
  }

  int machineOf(int node) {
    return node * count() / plan.nodes().size();
  }

  IntStream nodesOf(int machine) {
    return IntStream.range(firstNode(machine), firstNode(machine + 1));
  }

  /** That of its first node. */
  int siteOf(int machine) {
    return plan.siteOf(firstNode(machine));
  }

  boolean anyHoldsTwoSites() {
    return plan.nodes().stream().anyMatch(node -> node.site() != siteOf(machineOf(node.index())));
  }

  int lastPort() {
    return port + Math.ceilDiv(plan.nodes().size(), count());
  }

  InetSocketAddress lab(int machine) {
    return new InetSocketAddress(addresses.get(machine), port);
  }

  int ip(int machine) {
    return ByteBuffer.wrap(addresses.get(machine).getAddress()).getInt();
  }

  List<Endpoint> endpoints() {
    return IntStream.range(0, plan.nodes().size())
        .mapToObj(n -> new Endpoint(ip(machineOf(n)), port + 1 + n - firstNode(machineOf(n))))
        .toList();
  }

  String name(int machine) {
    return "machine " + machine + " (" + addresses.get(machine).getHostAddress() + ")";
  }

  int firstNode(int machine) {
    return Math.ceilDiv(machine * plan.nodes().size(), count());
  }
}
