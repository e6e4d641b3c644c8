package harrow.alternatives.jgroups;

import static java.util.stream.Collectors.joining;

import harrow.lab.netns.Addresses;
import harrow.lab.plan.Plan;
import harrow.lab.real.Endpoint;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.io.Reader;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jgroups.Address;
import org.jgroups.util.UUID;

/** What JGroups is told and Harrow is not: every node's name and address, and every roster. */
final class Directory {
  private final Properties entries;
  private final List<String> names;
  private final List<String> addresses;

  Directory(Properties entries) {
    this.entries = entries;
    names = words("names");
    addresses = words("addresses");
  }

  /** Prints the directory of a scenario file, with the seed that follows it if there is one. */
  public static void main(String[] args) throws IOException {
    Scenario scenario = ScenarioParser.read(Path.of(args[0]));
    Plan plan = Plan.of(args.length > 1 ? scenario.withSeed(Long.parseLong(args[1])) : scenario, 1);
    Properties entries = new Properties();
    entries.put("names", line(plan.nodes().stream().map(Plan.Node::name)));
    entries.put("addresses", line(Addresses.of(plan).stream().map(Endpoint::toString)));
    for (Plan.Group group : plan.groups()) {
      entries.put("group." + group.name(), line(group.members().stream().map(String::valueOf)));
    }
    entries.store(System.out, null);
  }

  static Directory read(Path file) throws IOException {
    Properties entries = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      entries.load(reader);
    }
    return new Directory(entries);
  }

  int nodeAt(String address) {
    int node = addresses.indexOf(address);
    if (node < 0) {
      throw new IllegalArgumentException(address + " is not in this scenario's directory");
    }
    return node;
  }

  String name(int node) {
    return names.get(node);
  }

  InetSocketAddress address(int node) {
    String address = addresses.get(node);
    int colon = address.indexOf(':');
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  List<InetSocketAddress> roster(String group) {
    return words("group." + group).stream().map(node -> address(Integer.parseInt(node))).toList();
  }

  /** The node's number is part of the address, so naming a member costs JGroups no bytes. */
  static Address incarnate(int node) {
    return new UUID(ThreadLocalRandom.current().nextLong(), node);
  }

  /** NAME/INCARNATION. */
  String member(Address address) {
    UUID id = (UUID) address;
    return name((int) id.getLeastSignificantBits())
        + "/"
        + Long.toHexString(id.getMostSignificantBits());
  }

  private List<String> words(String key) {
    return entries.containsKey(key) ? List.of(entries.getProperty(key).split(" ")) : List.of();
  }

  private static String line(Stream<String> words) {
    return words.collect(joining(" "));
  }
}
