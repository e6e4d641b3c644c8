package harrow.cli.inspect;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Status;
import harrow.node.udp.Addresses;
import harrow.node.udp.Interfaces;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow netcheck}. */
@Command(
    name = "netcheck",
    header = "Say why this node cannot reach another.",
    description = {
      "Tells apart: no answer, one way only, another authority, another version, revoked, and not granted.",
      "Shows the round trip, and the largest UDP payload that gets through: 548, 1232 or 1452 bytes.",
      "Exits 0 only if all is well."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow netcheck",
      "  harrow netcheck 192.168.1.12:7400",
      "  harrow netcheck carol --group medics"
    })
public final class NetcheckCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(200);
  // The node says "up" for 2 s after an answer, and "one way" for 2 s after it hears a peer that
  // does not hear it, which may try only every 4 s. So the first 2 s may be old news, and any
  // moment of the next 4 counts.
  private static final int STALE_POLLS = 10;
  private static final int MOST_POLLS = 30;
  private static final int MOST_PEERS = 32;
  private static final int DEFAULT_PORT = 7400;

  @Parameters(
      paramLabel = "PEER",
      description = "A node's name, or its IP:PORT. Default: the peers that this node knows.")
  private List<String> targets = new ArrayList<>();

  @Option(names = "--group", paramLabel = "GROUP", description = "Check that both may join it.")
  private List<String> groups = new ArrayList<>();

  @Option(names = "--json", description = "Print a line of JSON for each peer.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  private volatile String refusal = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = node.connect(this::hear)) {
      Status status = NodeOption.await(client.status());
      List<String> addresses = addresses(status);
      List<Status.Peer> meant =
          (targets.isEmpty() ? status.peers() : known(status))
              .stream().filter(peer -> targets.isEmpty() || targets.contains(peer.name())).toList();
      Findings findings = new Findings(addresses, meant);
      List<Diagnosis> found = diagnose(client, addresses, findings);
      found.forEach(this::print);
      return found.stream().allMatch(Diagnosis::ok) ? 0 : 1;
    }
  }

  private void hear(Event event) {
    if (event instanceof Event.Problem(String reason)) {
      refusal = reason;
    }
  }

  private List<String> addresses(Status status) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (String target : targets) {
      addresses.add(resolve(status, target));
    }
    if (targets.isEmpty()) {
      status.peers().stream().limit(MOST_PEERS).forEach(peer -> addresses.add(peer.address()));
      if (status.peers().size() > MOST_PEERS) {
        System.err.println("Checking " + MOST_PEERS + " of " + status.peers().size() + " peers.");
      }
    }
    if (addresses.isEmpty()) {
      throw new IOException("this node knows no peers; try `harrow netcheck IP:PORT`");
    }
    return addresses;
  }

  /** The peers, and the fellow members to which the node has needed no link. */
  private static List<Status.Peer> known(Status status) {
    List<Status.Peer> known = new ArrayList<>(status.peers());
    known.removeIf(peer -> hasLostItsAddress(peer, status));
    Set<String> names = new HashSet<>(List.of(status.node()));
    known.forEach(peer -> names.add(peer.name()));
    for (Status.Group group : status.groups()) {
      group
          .addresses()
          .forEach((name, address) -> {
            if (names.add(name)) {
              known.add(new Status.Peer(name, "", address, "idle", 0, 0, List.of()));
            }
          });
    }
    return known;
  }

  /** Whether another has been met where this one was, and a view says that it is elsewhere. */
  private static boolean hasLostItsAddress(Status.Peer peer, Status status) {
    return !peer.reach().equals("up")
        && status.peers().stream()
            .anyMatch(other ->
                other.address().equals(peer.address())
                    && !other.name().isEmpty()
                    && !other.name().equals(peer.name()))
        && status.groups().stream()
            .anyMatch(group ->
                !group
                    .addresses()
                    .getOrDefault(peer.name(), peer.address())
                    .equals(peer.address()));
  }

  static String resolve(Status status, String target) throws IOException {
    for (Status.Peer peer : known(status)) {
      if (peer.name().equals(target) || peer.address().equals(target)) {
        return peer.address();
      }
    }
    String address = target.equals(status.node()) ? status.listen() : lookUp(target);
    if (address.equals(status.listen())
        || Interfaces.leadsTo(Addresses.parse(address), Addresses.parse(status.listen()))) {
      throw new IOException(address + " is this node; name another");
    }
    return address;
  }

  private static String lookUp(String target) throws IOException {
    if (target.matches("\\d+")) {
      // The JDK would read 7400 as the address 0.0.28.232.
      throw new IOException(target + " is a port alone; give IP:PORT");
    }
    boolean hasPort = target.matches("(\\[.*]|[^:]*):\\d{1,5}");
    int colon = target.lastIndexOf(':');
    int port = hasPort ? Integer.parseInt(target.substring(colon + 1)) : DEFAULT_PORT;
    try {
      String ip =
          InetAddress.getByName(hasPort ? target.substring(0, colon) : target).getHostAddress();
      return (ip.contains(":") ? "[" + ip + "]" : ip) + ":" + port;
    } catch (UnknownHostException e) {
      throw new IOException("this node has not heard of " + target + "; give its IP:PORT", e);
    }
  }

  private List<Diagnosis> diagnose(Client client, List<String> addresses, Findings findings)
      throws IOException, InterruptedException {
    for (int poll = 1; ; poll++) {
      addresses.forEach(client::probe);
      Thread.sleep(POLL);
      Status status = NodeOption.await(client.status());
      if (!refusal.isEmpty()) {
        throw new IOException(refusal);
      }
      if (poll > STALE_POLLS) {
        findings.note(status.peers());
      }
      if (findings.areSettled() || poll == MOST_POLLS) {
        return findings.peers().stream().map(peer -> Diagnosis.of(status, peer, groups)).toList();
      }
    }
  }

  private void print(Diagnosis found) {
    if (json) {
      System.out.println(Json.line(Json.of(found)));
      return;
    }
    String who = found.name().isEmpty() ? "" : Words.plain(found.name()) + " at ";
    String verdict = (found.ok() ? Ink.GOOD : Ink.BAD).on(found.verdict().replace('_', ' '));
    System.out.println(
        who + found.address() + ": " + verdict + ": " + Words.plain(found.explanation()));
  }
}
