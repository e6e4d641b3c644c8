package harrow.cli.fleet;

import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Status;
import harrow.crypto.Revoked;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which coordinator's node a verb talks to, and which devices that one has. */
final class Desk {
  @Mixin final NodeOption node = new NodeOption();

  @Option(
      names = "--list",
      paramLabel = "FILE",
      description = "The fleet.json from `harrow ca apply`. Default: the node's own.")
  private @Nullable Path file;

  /** Asks the node, and ends the process if that freezes at any time from now on. */
  Status status() throws IOException, InterruptedException {
    try (Client client = node.connect(_ -> {})) {
      return NodeOption.await(client.status());
    }
  }

  FleetList list(Status status) throws IOException {
    if (status.selfRevoked()) {
      throw new IOException(status.node() + " is revoked");
    } else if (file != null) {
      return FleetList.read(file);
    } else if (status.fleetList().isEmpty()) {
      throw new IOException(
          "%s coordinates no device: name it in the roster's column `coordinators`, run `harrow ca apply`, and install its directory"
              .formatted(status.node()));
    }
    return FleetList.read(Path.of(status.fleetList()));
  }

  /** Peers hang up on a revoked node, to which the whole fleet then seems to be cut off. */
  static List<String> doubts(Status status) {
    return status.isSaidToBeRevoked()
        ? List.of(
            "a peer says that %s is revoked: if so, no device hears or obeys it"
                .formatted(status.node()))
        : List.of();
  }

  /** Returns the devices with those names, and those at those sites. Each must name some. */
  static List<FleetList.Device> choose(FleetList list, List<String> devices, List<String> sites) {
    require(devices, list.devices().stream().map(FleetList.Device::name).toList(), "device");
    require(sites, list.devices().stream().map(FleetList.Device::site).toList(), "site");
    Set<String> names = Set.copyOf(devices);
    return list.devices().stream()
        .filter(each -> names.contains(each.name()) || sites.contains(each.site()))
        .toList();
  }

  private static void require(List<String> asked, List<String> listed, String kind) {
    Set<String> known = new HashSet<>(listed);
    List<String> unknown = asked.stream().filter(each -> !known.contains(each)).toList();
    if (!unknown.isEmpty()) {
      String hint = kind.equals("device") ? " (give a site with --site)" : "";
      throw new IllegalArgumentException(
          "this node's list of the fleet has no %s %s%s; if the roster has changed, install this node's directory again"
              .formatted(kind, Words.list(unknown), hint));
    }
  }

  /**
   * A device that may have a later credential is never skipped, though this node has yet to see
   * that.
   */
  static boolean isRevoked(Status status, String device) {
    return Revoked.of(status.revokedUpTo(), device).coversAll();
  }
}
