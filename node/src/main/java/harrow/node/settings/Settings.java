package harrow.node.settings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import harrow.crypto.CredentialFiles;
import harrow.crypto.Identity;
import harrow.crypto.Names;
import harrow.node.trouble.Trouble;
import harrow.node.udp.Addresses;
import harrow.node.udp.Interfaces;
import harrow.node.udp.Zones;
import harrow.protocol.api.Address;
import harrow.protocol.congestion.UplinkRate;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settings that have been checked and completed.
 *
 * @param credentials the directory that the identity was read from
 * @param site empty if there is none
 * @param peers those that were given by address
 * @param peerNames the rest, which the node looks up while it runs
 * @param spares where a second copy of the revocations may be, and first where it is written
 * @param groups those that the node stays in while no client is attached
 * @param signedGroups globs over the groups in which every message is signed by its sender
 * @param metrics a host and a port. A name is looked up while the node runs.
 * @param troubles where this machine has forced another choice than the usual one
 */
public record Settings(
    Identity identity,
    Path credentials,
    Address listen,
    String site,
    List<Address> peers,
    List<String> peerNames,
    Zones zones,
    Path state,
    List<Path> spares,
    Path socket,
    List<String> groups,
    List<String> signedGroups,
    Optional<String> metrics,
    UplinkRate uplink,
    boolean relay,
    boolean metered,
    boolean showGrants,
    KeptChats keptChats,
    FleetOptions fleet,
    List<Trouble> troubles) {
  /** A rate as tc writes it. */
  private static final Pattern RATE =
      Pattern.compile("([0-9]{1,6}(?:\\.[0-9]{1,6})?) ?([kmg])bit(?:/s)?");

  private static final int METRICS_PORT = 9740;

  /** As many as a node can be in. */
  private static final int MAX_GROUPS = 1024;

  /** The longest path that the JDK binds on Linux. */
  private static final int MAX_SOCKET_BYTES = 106;

  /** Every exception's message is one line that says what to mend. */
  public static Settings check(Options options) throws IOException {
    if (options.credentials() == null) {
      throw new IOException("give --credentials DIR, which 'harrow ca issue' makes, or --config");
    }
    Identity installed = CredentialFiles.loadIdentity(options.credentials());
    if (options.relay() && !options.groups().isEmpty()) {
      throw new IOException("a relay is in no group: leave out --group, or --relay");
    }
    options.signedGroups().forEach(Names::checkGlob);
    if (options.groups().stream().distinct().count() > MAX_GROUPS) {
      throw new IOException("a node can be in at most " + MAX_GROUPS + " groups");
    }
    List<Trouble> troubles = new ArrayList<>();
    Address listen = listen(requireNonNullElse(options.listen(), "0.0.0.0"), troubles);
    Path state =
        options.state() != null
            ? options.state()
            : DefaultPaths.state(
                installed.name(),
                options.credentials(),
                text -> troubles.add(new Trouble(Trouble.Cause.STATE, text)));
    Identity identity = StartingIdentity.of(installed, options.credentials(), state);
    for (String group : options.groups()) {
      if (!identity.credential().grants(Names.checkGroup(group))) {
        throw new IOException(
            "%s is not granted the group %s, only %s"
                .formatted(identity.name(), group, identity.credential().grants()));
      }
    }
    return new Settings(
        identity,
        options.credentials(),
        listen,
        site(requireNonNullElse(options.site(), "")),
        options.peers().stream()
            .filter(text -> !Addresses.isName(text))
            .map(Addresses::parse)
            .toList(),
        options.peers().stream().filter(Addresses::isName).toList(),
        Zones.in(
            Stream.concat(Stream.ofNullable(options.listen()), options.peers().stream()).toList()),
        state(state),
        DefaultPaths.spares(options.credentials()),
        socket(options.socket() != null ? options.socket() : DefaultPaths.socket()),
        List.copyOf(options.groups()),
        List.copyOf(options.signedGroups()),
        metrics(options.metrics()),
        uplink(options.uplink()),
        options.relay(),
        options.metered(),
        options.showGrants(),
        KeptChats.parse(options.keepChat()),
        options.fleet().checked(identity.credential(), options.relay()),
        List.copyOf(troubles));
  }

  /** A port that is bound to IPv4 can send nothing to IPv6, which would pass for a cut. */
  public void checkPeerFamilies(Consumer<String> warn) {
    peers.forEach(peer -> checkFamily(peer.toString(), List.of(peer), warn));
    zones
        .absent()
        .forEach(
            zone -> warn.accept("the interface " + zone + " is absent or down, or has no IPv6"));
  }

  private void checkFamily(String peer, List<Address> addresses, Consumer<String> warn) {
    if (addresses.stream().noneMatch(to -> Addresses.canSend(listen, to))) {
      warn.accept(
          "the peer %s cannot be reached from %s; listen on [::] for IPv%d too"
              .formatted(peer, listen, listen.isV4() ? 6 : 4));
    }
  }

  /** Looks each of the peers' names up, however long that takes. */
  public void checkPeerNames(Consumer<String> warn) {
    for (String name : peerNames) {
      try {
        checkFamily(name, Addresses.resolveAll(name), warn);
      } catch (UnknownHostException _) {
        warn.accept("the peer " + name + " does not resolve");
      }
    }
  }

  private static Path state(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      throw new IOException("cannot make the state directory " + path + ": a file is there");
    }
    return path;
  }

  private static Path socket(Path path) throws IOException {
    if (path.toString().isEmpty() || Files.isDirectory(path)) {
      throw new IOException("the socket must be a file's path, and not empty or a directory");
    }
    if (path.toString().getBytes(UTF_8).length > MAX_SOCKET_BYTES) {
      throw new IOException("cannot use the socket " + path + ": Unix domain path too long");
    }
    return path;
  }

  public static String site(String site) throws IOException {
    if (site.length() > Names.MAX_BYTES || !site.chars().allMatch(c -> c >= ' ' && c <= '~')) {
      throw new IOException("a site is at most " + Names.MAX_BYTES + " plain ASCII characters");
    }
    return site;
  }

  private static UplinkRate uplink(@Nullable String text) throws IOException {
    if (text == null) {
      return UplinkRate.UNKNOWN;
    }
    Matcher rate = RATE.matcher(text.toLowerCase(Locale.ROOT));
    double bits =
        rate.matches()
            ? Double.parseDouble(rate.group(1)) * Math.pow(1000, 1 + "kmg".indexOf(rate.group(2)))
            : 0;
    if (bits < 8e3 || bits > 100e9) {
      throw new IOException(
          "the uplink must be a rate from 8kbit to 100gbit, such as 2mbit, and not '" + text + "'");
    }
    return UplinkRate.declared(bits / Byte.SIZE);
  }

  private static Optional<String> metrics(@Nullable String text) {
    return Optional.ofNullable(text).map(address -> withPort(address, METRICS_PORT));
  }

  /** Checks an address to serve HTTP on, and gives it that port unless it has one. */
  public static String withPort(String text, int port) {
    boolean hasPort = text.lastIndexOf(':') > text.lastIndexOf(']');
    // A port alone is refused as it stands, and would pass for a host with another after it.
    String whole = hasPort || text.matches("[1-9][0-9]*") ? text : text + ":" + port;
    if (!Addresses.isName(whole)) {
      var _ = Addresses.parse(whole);
    }
    return whole;
  }

  /** One file may serve every machine, though some of their kernels have no IPv6. */
  private static Address listen(String text, List<Trouble> troubles) throws IOException {
    Address listen = local(text);
    if (listen.isV4() || !listen.isWildcard() || Interfaces.haveIpv6()) {
      return listen;
    }
    troubles.add(
        new Trouble(Trouble.Cause.LISTEN, "this machine has no IPv6, so the node uses only IPv4"));
    return Address.v4(0, listen.port());
  }

  /** Looks up an address to listen on, however long that takes. */
  public static Address local(String text) throws IOException {
    try {
      return Addresses.resolve(text);
    } catch (UnknownHostException e) {
      throw new IOException("cannot listen on " + text + ": no such host", e);
    }
  }
}
