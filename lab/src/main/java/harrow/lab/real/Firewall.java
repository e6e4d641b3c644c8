package harrow.lab.real;

import static java.util.stream.Collectors.joining;

import harrow.lab.linux.Nftables;
import harrow.lab.linux.RawSocket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The nftables table that cuts links and counts what each local node sends. Its rules match only
 * the nodes' own packets, and the kernel removes it when this process ends.
 *
 * <p>Packets are dropped as they arrive, because a drop on the way out fails the sender's system
 * call, and a cut must be silent.
 */
public final class Firewall implements AutoCloseable {
  /** Whether packets from one node get to another. */
  public interface Reach {
    boolean passes(int from, int to);
  }

  /** Running totals, IP and UDP headers included. */
  public record Sent(long packets, long bytes) {}

  /** A field of a packet that tells one of its ends, and each node's value in it. */
  private record Field(String name, String type, IntFunction<String> key) {
    String keys(List<Integer> nodes) {
      return nodes.stream().map(key::apply).collect(joining(", "));
    }
  }

  /**
   * Where the rules go, and how they know a packet's ends.
   *
   * @param leaving the hook and the rules that count a packet in the set "sent"
   */
  private record Layout(
      String table, Field sender, Field receiver, String leaving, String arrivingHook) {}

  private static final Pattern COUNTER =
      Pattern.compile("([\\d.]+ \\. \\d+|0x\\w+) counter packets (\\d+) bytes (\\d+)");

  private final Nftables nft = new Nftables();
  private final int nodes;
  private final List<Integer> local;
  private final Map<String, Integer> localByKey = new HashMap<>();
  private final String table;
  private final Field sender;
  private final Field receiver;
  private int chains;

  /** For nodes that run in this network namespace, each at its own address and port. */
  public Firewall(List<Endpoint> endpoints, List<Integer> local) {
    this(byEndpoint(endpoints, local), endpoints.size(), local);
  }

  private Firewall(Layout layout, int nodes, List<Integer> local) {
    this.nodes = nodes;
    this.local = local;
    table = layout.table();
    sender = layout.sender();
    receiver = layout.receiver();
    local.forEach(node -> localByKey.put(sender.key().apply(node), node));
    nft.run(
        """
        table %s {
          flags owner
          set sent { type %s; counter; elements = { %s } }
          chain leaving {
            %s
          }
          chain arriving { type filter hook %s priority filter; }
        }
        """
            .formatted(
                table, sender.type(), sender.keys(local), layout.leaving(), layout.arrivingHook()));
  }

  /**
   * For nodes whose addresses may change, each on its {@link #cable} to a bridge. A packet is
   * marked with its sender. It loses the mark in the delay line, which applies the cuts itself.
   */
  static Firewall onBridges(List<Integer> all) {
    Field mark = new Field("meta mark", "mark", node -> "0x%08x".formatted(node + 1));
    Field cable = new Field("meta mark != 0 oifname", "ifname", node -> '"' + cable(node) + '"');
    String marks =
        all.stream()
            .map(node -> cable.key().apply(node) + " : " + mark.key().apply(node))
            .collect(joining(", "));
    String leaving =
        """
        type filter hook prerouting priority filter
        ip protocol icmp drop
        meta mark set iifname map { %s } meta mark @sent accept
        """
            .formatted(marks);
    return new Firewall(
        new Layout("bridge harrow_lab", mark, cable, leaving, "postrouting"), all.size(), all);
  }

  /** The name of the device that leads to a node's own namespace. */
  public static String cable(int node) {
    return "node" + node;
  }

  private static Layout byEndpoint(List<Endpoint> endpoints, List<Integer> local) {
    IntFunction<String> key =
        node -> endpoints.get(node).host() + " . " + endpoints.get(node).port();
    String type = "ipv4_addr . inet_service";
    String ports =
        local.stream()
            .map(node -> "" + endpoints.get(node).port())
            .distinct()
            .collect(joining(","));
    // The second rule silences a crash: bit 240 of "port unreachable" is the port that was closed.
    String leaving =
        """
        type filter hook output priority filter
        meta mark != %d ip saddr . udp sport @sent accept
        icmp type destination-unreachable @th,240,16 { %s } drop
        """
            .formatted(RawSocket.MARK, ports);
    return new Layout(
        "ip harrow_lab_" + endpoints.get(local.getFirst()).port(),
        new Field("ip saddr . udp sport", type, key),
        new Field("ip daddr . udp dport", type, key),
        leaving,
        "input");
  }

  /** Replaces all cuts, at one instant. */
  public void apply(Reach reach) {
    // Receivers that are deaf to the same senders share a chain, so a packet costs two lookups.
    Map<BitSet, List<Integer>> receiversByUnheard = new LinkedHashMap<>();
    for (int to : local) {
      BitSet unheard = new BitSet();
      for (int from = 0; from < nodes; from++) {
        unheard.set(from, from != to && !reach.passes(from, to));
      }
      if (!unheard.isEmpty()) {
        receiversByUnheard.computeIfAbsent(unheard, _ -> new ArrayList<>()).add(to);
      }
    }
    List<String> commands = new ArrayList<>(List.of("flush chain " + table + " arriving"));
    List<String> jumps = new ArrayList<>();
    int chain = 0;
    for (var cut : receiversByUnheard.entrySet()) {
      String name = "cut" + chain++;
      commands.add((chain > chains ? "add chain " : "flush chain ") + table + " " + name);
      commands.add("add rule " + table + " " + name + " " + senders(cut.getKey()) + " drop");
      cut.getValue().forEach(node -> jumps.add(receiver.key().apply(node) + " : jump " + name));
    }
    if (!jumps.isEmpty()) {
      commands.add(
          "add rule %s arriving %s vmap { %s }"
              .formatted(table, receiver.name(), String.join(", ", jumps)));
    }
    nft.run(String.join("\n", commands) + "\n");
    chains = Math.max(chains, chain);
  }

  /** What each local node has sent, across its restarts. */
  public Map<Integer, Sent> sent() {
    Map<Integer, Sent> sent = new HashMap<>();
    Matcher counter = COUNTER.matcher(nft.run("list set " + table + " sent\n"));
    while (counter.find()) {
      Integer node = localByKey.get(counter.group(1));
      if (node != null) {
        sent.put(
            node, new Sent(Long.parseLong(counter.group(2)), Long.parseLong(counter.group(3))));
      }
    }
    return sent;
  }

  @Override
  public void close() {
    nft.close();
  }

  /** Names the senders, or the others if they are fewer: an isolated site lists only itself. */
  private String senders(BitSet unheard) {
    boolean few = unheard.cardinality() <= nodes / 2;
    BitSet listed = (BitSet) unheard.clone();
    if (!few) {
      listed.flip(0, nodes);
    }
    return "%s %s{ %s }"
        .formatted(sender.name(), few ? "" : "!= ", sender.keys(listed.stream().boxed().toList()));
  }
}
