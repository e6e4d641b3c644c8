package harrow.node.settings;

import harrow.crypto.Credential;
import harrow.crypto.Names;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in a fleet.
 *
 * @param group the one in which it reports and is instructed, or empty
 * @param coordinators the only devices whose instructions it obeys
 * @param list the file of the devices that it coordinates
 */
public record FleetOptions(String group, List<String> coordinators, @Nullable Path list) {
  public static final FleetOptions NONE = new FleetOptions("", List.of(), null);

  /** These, and the other's wherever these are silent. */
  FleetOptions or(FleetOptions other) {
    return new FleetOptions(
        !group.isEmpty() ? group : other.group,
        !coordinators.isEmpty() ? coordinators : other.coordinators,
        list != null ? list : other.list);
  }

  FleetOptions checked(Credential credential, boolean relay) throws IOException {
    coordinators.forEach(Names::checkNode);
    if (relay && !equals(NONE)) {
      throw new IOException("a relay is in no group, and so in no fleet");
    } else if (group.isEmpty() && !coordinators.isEmpty()) {
      throw new IOException("coordinators can reach this device only in a group: give --fleet");
    } else if (!group.isEmpty() && !credential.grants(FleetList.checkGroup(group))) {
      throw new IOException(
          "%s is not granted its fleet group %s, only %s"
              .formatted(credential.name(), group, credential.grants()));
    }
    return this;
  }
}
