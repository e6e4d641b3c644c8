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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The nftables table that cuts links and counts what each local node sends. Its rules match only
 * the nodes' own addresses and ports, and the kernel removes it when this process ends.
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

  private static final Pattern COUNTER =
      Pattern.compile("([\\d.]+ \\. \\d+) counter packets (\\d+) bytes (\\d+)");

  private final Nftables nft = new Nftables();
  private final List<Endpoint> endpoints;
  private final List<Integer> local;
  private final Map<String, Integer> localByKey = new HashMap<>();
  private final String table;
  private int chains;

  public Firewall(List<Endpoint> endpoints, List<Integer> local) {
    this.endpoints = endpoints;
    this.local = local;
    local.forEach(node -> localByKey.put(key(node), node));
    table = "ip harrow_lab_" + endpoints.get(local.getFirst()).port();
    String ports =
        local.stream()
            .map(node -> "" + endpoints.get(node).port())
            .distinct()
            .collect(joining(","));
    // The second rule silences a crash: bit 240 of "port unreachable" is the port that was closed.
    nft.run(
        """
        table %s {
          flags owner
          set sent { type ipv4_addr . inet_service; counter; elements = { %s } }
          chain leaving {
            type filter hook output priority filter
            meta mark != %d ip saddr . udp sport @sent accept
            icmp type destination-unreachable @th,240,16 { %s } drop
          }
          chain arriving { type filter hook input priority filter; }
        }
        """
            .formatted(table, keys(local), RawSocket.MARK, ports));
  }

  /** Replaces all cuts, at one instant. */
  public void apply(Reach reach) {
    // Receivers that are deaf to the same senders share a chain, so a packet costs two lookups.
    Map<BitSet, List<Integer>> receiversByUnheard = new LinkedHashMap<>();
    for (int to : local) {
      BitSet unheard = new BitSet();
      for (int from = 0; from < endpoints.size(); from++) {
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
      cut.getValue().forEach(node -> jumps.add(key(node) + " : jump " + name));
    }
    if (!jumps.isEmpty()) {
      commands.add(
          "add rule %s arriving ip daddr . udp dport vmap { %s }"
              .formatted(table, String.join(", ", jumps)));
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
    boolean few = unheard.cardinality() <= endpoints.size() / 2;
    BitSet listed = (BitSet) unheard.clone();
    if (!few) {
      listed.flip(0, endpoints.size());
    }
    return "ip saddr . udp sport %s{ %s }"
        .formatted(few ? "" : "!= ", keys(listed.stream().boxed().toList()));
  }

  private String keys(List<Integer> nodes) {
    return nodes.stream().map(this::key).collect(joining(", "));
  }

  private String key(int node) {
    return endpoints.get(node).host() + " . " + endpoints.get(node).port();
  }
}
