package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where earlier runs of {@code apply} have put each device in its fleet. A directory may have gone
 * to its device, so the coordinators' lists and the authority are asked too.
 */
final class EarlierRuns {
  /**
   * A device's place, which a roster without the column {@code site} or {@code coordinators} keeps.
   */
  record Place(String site, String fleet, List<String> coordinators) {}

  private final Path out;
  private final Map<String, Place> listed = new HashMap<>();
  private final Map<String, List<Credential>> signed;

  EarlierRuns(List<RosterFile.Row> rows, CertificateAuthority ca, Path out) {
    this.out = out;
    signed = ca.currentByName();
    for (RosterFile.Row row : rows) {
      for (FleetList.Device device : listOf(row.name()).devices()) {
        listed
            .computeIfAbsent(
                device.name(), _ -> new Place(device.site(), device.fleet(), new ArrayList<>()))
            .coordinators
            .add(row.name());
      }
    }
  }

  FleetList listOf(String coordinator) {
    return FleetList.readOrNone(out.resolve(coordinator, DeviceSettings.FLEET_LIST));
  }

  Optional<Place> placeOf(String device) {
    try {
      return DeviceSettings.read(out.resolve(device, DeviceSettings.FILE))
          .place()
          .or(() -> Optional.ofNullable(listed.get(device)));
    } catch (IOException damaged) {
      // Its row is refused for that when its directory is looked at.
      return Optional.empty();
    }
  }

  /** The fleet groups that its latest credential grants by name. */
  List<String> fleetsOf(String device) {
    List<Credential> all = signed.getOrDefault(device, List.of());
    return all.isEmpty() ? List.of() : fleetsIn(all.getLast());
  }

  /** The same for all that the authority has signed for it, the earliest first. */
  List<String> everyFleetOf(String device) {
    return signed.getOrDefault(device, List.of()).stream()
        .flatMap(it -> fleetsIn(it).stream())
        .distinct()
        .toList();
  }

  private static List<String> fleetsIn(Credential credential) {
    return credential.grants().stream()
        .filter(it -> it.startsWith(FleetList.PREFIX) && !it.contains("*") && !it.contains("?"))
        .toList();
  }
}
