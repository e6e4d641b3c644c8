package harrow.lab.real;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.Programs;
import harrow.lab.linux.Sandbox;
import harrow.lab.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * The program that is run for each node. Another system can stand in for {@code harrow node} if it
 * takes the same options and speaks the client API; its name is in {@code HARROW_LAB_NODE}.
 *
 * @param words the program and its first arguments, to which the node's options are added
 * @param memoryMb what one node is expected to need
 */
public record NodeCommand(List<String> words, int memoryMb) {
  /** The words that run a node of this very build. */
  public static List<String> harrow() {
    String launcher = System.getProperty("harrow.launcher", "");
    if (launcher.isEmpty()) {
      throw new MachineException("real nodes need the launcher: start the lab with ./harrow");
    }
    return List.of(launcher, "node");
  }

  /** A routed node has a network namespace to itself, and listens on every interface of it. */
  ProcessBuilder of(Plan.Node node, boolean routed, List<Endpoint> endpoints, NodeFiles files) {
    // The kernel kills the node when the lab dies, even by SIGKILL.
    List<String> line = new ArrayList<>(List.of(Programs.path("setpriv"), "--pdeathsig", "KILL"));
    Endpoint listen = endpoints.get(node.index());
    if (routed) {
      line.addAll(List.of(Programs.path("nsenter"), "--net=" + Sandbox.network(node.index())));
      listen = new Endpoint(0, listen.port());
    }
    line.addAll(words);
    line.addAll(List.of("--credentials", files.credentials().toString()));
    line.addAll(List.of("--listen", listen.toString()));
    line.addAll(List.of("--state", files.state().toString()));
    line.addAll(List.of("--socket", files.socket().toString()));
    if (!node.label().isEmpty()) {
      line.addAll(List.of("--site", node.label()));
    }
    // Another system, or an older Harrow, would refuse the option.
    if (node.uplinkKbitS().isPresent()
        && words.getFirst().equals(System.getProperty("harrow.launcher"))) {
      line.addAll(
          List.of(
              "--uplink",
              Math.clamp(Math.round(node.uplinkKbitS().getAsDouble()), 8, 999_999) + "kbit"));
    }
    if (node.relay()) {
      line.add("--relay");
    }
    node.seeds().forEach(seed -> line.addAll(List.of("--peer", endpoints.get(seed).toString())));
    ProcessBuilder builder = new ProcessBuilder(line);
    builder.environment().put("HARROW_LAB_NODE", node.name());
    return builder;
  }
}
