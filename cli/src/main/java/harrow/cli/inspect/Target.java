package harrow.cli.inspect;

import harrow.client.Status;
import harrow.node.udp.Addresses;
import harrow.node.udp.Interfaces;
import harrow.protocol.api.Address;
import java.io.IOException;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A device that netcheck judges. It is reached if it answers at any of its addresses.
 *
 * @param name empty for whoever is at the addresses
 * @param needed whether its silence is a fault: it was asked about, given as a peer, or is missing
 */
record Target(String name, List<String> addresses, boolean needed) {
  /** All that the node knows of, the needed first. */
  static List<Target> known(Status status) {
    List<String> missing = status.groups().stream().flatMap(g -> g.missing().stream()).toList();
    Stream<Target> devices =
        Stream.concat(missing.stream(), status.peers().stream().map(Status.Peer::name))
            .filter(name -> !name.isEmpty())
            .distinct()
            .map(name -> {
              List<String> addresses = addressesOf(name, status);
              boolean given = !Collections.disjoint(addresses, status.givenPeers());
              return new Target(name, addresses, given || missing.contains(name));
            });
    Stream<Target> nameless =
        Stream.concat(
                status.peers().stream()
                    .filter(peer -> peer.name().isEmpty())
                    .map(Status.Peer::address),
                status.givenPeers().stream().filter(address -> isSpare(address, status)))
            .map(address -> at(address, status));
    return Stream.concat(devices, nameless)
        .distinct()
        .sorted(Comparator.comparing(target -> !target.needed))
        .toList();
  }

  /** Lots of that size: the first whatever it holds, and then the rest of the needed. */
  static List<List<Target>> lotsOf(List<Target> known, int size) {
    return Stream.concat(
            known.stream().limit(size), known.stream().skip(size).filter(Target::needed))
        .gather(Gatherers.windowFixed(size))
        .toList();
  }

  /**
   * Whether a peer's name leads there, and the node lists no peer there because one answers at
   * another address of that name.
   */
  static boolean isSpare(String address, Status status) {
    return status.givenPeers().contains(address)
        && !address.equals(status.listen())
        && status.peers().stream().noneMatch(peer -> peer.address().equals(address));
  }

  /** From a device's name, a host's name or an address. */
  static Target of(String text, Status status) throws IOException {
    if (text.equals(status.node())) {
      throw new IOException(text + " is this node; name another");
    }
    List<String> addresses = addressesOf(text, status);
    boolean missing = status.groups().stream().anyMatch(group -> group.missing().contains(text));
    return addresses.isEmpty() && !missing
        ? new Target("", lookUp(text, Addresses.parse(status.listen())), true)
        : new Target(text, addresses, true);
  }

  /** Another device that has been given this one's address does not answer for it. */
  boolean is(Status.Peer peer) {
    return name.isEmpty() || peer.name().isEmpty()
        ? addresses.contains(peer.address())
        : peer.name().equals(name);
  }

  /** An address that has proved no name may still be where a view says that a member is. */
  private static Target at(String address, Status status) {
    boolean given = status.givenPeers().contains(address);
    return status.groups().stream()
        .flatMap(group -> group.addresses().entrySet().stream())
        .filter(
            member -> member.getValue().equals(address) && !member.getKey().equals(status.node()))
        .map(member -> new Target(member.getKey(), addressesOf(member.getKey(), status), given))
        .findFirst()
        .orElseGet(() -> new Target("", List.of(address), given));
  }

  /** Where its link leads, and where the views say that it is. */
  private static List<String> addressesOf(String name, Status status) {
    return Stream.concat(
            status.peers().stream()
                .filter(peer -> peer.name().equals(name))
                .map(Status.Peer::address),
            status.groups().stream()
                .flatMap(group -> Stream.ofNullable(group.addresses().get(name))))
        .filter(address -> !address.equals(Address.UNKNOWN.toString()))
        .distinct()
        .toList();
  }

  private static List<String> lookUp(String text, Address listen) throws IOException {
    if (text.matches("\\d+")) {
      throw new IOException(text + " is a port alone; give IP:PORT");
    }
    boolean bareV6 = text.matches("[^\\[]*:.*:.*");
    List<Address> all;
    try {
      all = Addresses.resolveAll(bareV6 ? "[" + text + "]" : text);
    } catch (UnknownHostException e) {
      throw new IOException("this node has not heard of " + text + "; give its IP:PORT", e);
    }
    if (all.stream().anyMatch(each -> each.equals(listen) || Interfaces.leadsTo(each, listen))) {
      throw new IOException(text + " is this node; name another");
    }
    List<String> usable =
        all.stream()
            .filter(each -> Addresses.canSend(listen, each))
            .map(Address::toString)
            .toList();
    if (usable.isEmpty()) {
      throw new IOException(
          text + " cannot be reached from " + listen + "; listen on [::] for both IPv4 and IPv6");
    }
    return usable;
  }
}
