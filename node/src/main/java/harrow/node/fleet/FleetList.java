package harrow.node.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.crypto.Names;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The devices that name a coordinator, as {@code harrow ca apply} has listed them for it. */
public record FleetList(List<Device> devices) {
  /**
   * One row of the roster.
   *
   * @param site empty if it has no label
   * @param fleet the group in which it reports
   */
  public record Device(String name, String site, String fleet) {}

  /** Every fleet group's name begins so. */
  public static final String PREFIX = "fleet.";

  public static FleetList read(Path file) throws IOException {
    JsonNode rows =
        Documents.parse(SavedText.read(file))
            .map(json -> json.path("devices"))
            .filter(JsonNode::isArray)
            .orElseThrow(() -> new IOException(file + " is damaged, or is no list of a fleet"));
    try {
      return new FleetList(rows.valueStream().map(FleetList::deviceIn).toList());
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  /** Throws {@link IllegalArgumentException} unless that can be a fleet group. */
  public static String checkGroup(String group) {
    if (!Names.checkGroup(group).startsWith(PREFIX)) {
      throw new IllegalArgumentException(
          "the name of a fleet group begins with '%s', unlike '%s'".formatted(PREFIX, group));
    }
    return group;
  }

  private static Device deviceIn(JsonNode row) {
    return new Device(
        Names.checkNode(row.path("name").asText()),
        row.path("site").asText(),
        checkGroup(row.path("fleet").asText()));
  }

  public List<String> groups() {
    return devices.stream().map(Device::fleet).distinct().toList();
  }

  /** It has a line for each device, so that grep and diff are of use. */
  public String text() {
    return devices.stream()
        .map(each ->
            Documents.create()
                .put("name", each.name)
                .put("site", each.site)
                .put("fleet", each.fleet)
                .toString())
        .collect(Collectors.joining(",\n", "{\"devices\":[\n", "\n]}\n"));
  }
}
