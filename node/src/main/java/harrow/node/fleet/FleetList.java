package harrow.node.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.crypto.Names;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The devices that name a coordinator, as {@code harrow ca apply} has listed them for it. */
public record FleetList(List<Device> devices) {
  /**
   * One row of the roster.
   *
   * @param site empty if it has no label
   * @param fleet the group in which it reports
   * @param former those in which it did before, where instructions for it may lie
   */
  public record Device(String name, String site, String fleet, List<String> former) {
    public Device(String name, String site, String fleet) {
      this(name, site, fleet, List.of());
    }

    private Device after(Device earlier) {
      Stream<String> all =
          Stream.of(earlier.former, List.of(earlier.fleet), former).flatMap(List::stream);
      return new Device(name, site, fleet, all.filter(it -> !it.equals(fleet)).distinct().toList());
    }
  }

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

  /** The same, but empty if the file is absent or damaged. */
  public static FleetList readOrNone(Path file) {
    try {
      return read(file);
    } catch (IOException absentOrDamaged) {
      return new FleetList(List.of());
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
        checkGroup(row.path("fleet").asText()),
        Documents.texts(row, "former").stream().map(FleetList::checkGroup).toList());
  }

  /** The same, with the groups that each device had in that list as its former ones. */
  public FleetList after(FleetList earlier) {
    Map<String, Device> before =
        earlier.devices.stream().collect(Collectors.toMap(Device::name, it -> it, (one, _) -> one));
    return new FleetList(
        devices.stream().map(it -> it.after(before.getOrDefault(it.name, it))).toList());
  }

  public List<String> groups() {
    return devices.stream().map(Device::fleet).distinct().toList();
  }

  /** It has a line for each device, so that grep and diff are of use. */
  public String text() {
    return devices.stream()
        .map(each -> {
          ObjectNode row = Documents.create().put("name", each.name).put("site", each.site);
          Documents.putTexts(row.put("fleet", each.fleet), "former", each.former);
          return row.toString();
        })
        .collect(Collectors.joining(",\n", "{\"devices\":[\n", "\n]}\n"));
  }
}
