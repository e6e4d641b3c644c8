package harrow.cli.ca;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import harrow.crypto.Credential;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import harrow.node.settings.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The settings in a device's {@code harrow.toml}. They are only ever laid over those that a file
 * has, so that a setting of which the roster says nothing, such as {@code signed_groups}, stays.
 */
record DeviceSettings(ObjectNode table) {
  static final String FILE = "harrow.toml";

  /** It lies beside the settings, where whoever may use the socket can read it. */
  static final String FLEET_LIST = "fleet.json";

  private static final String CREDENTIALS = "credentials";
  private static final TomlMapper TOML = new TomlMapper();

  static DeviceSettings of(RosterFile.Row row, FleetPlan fleet) {
    ObjectNode table = TOML.createObjectNode().put(CREDENTIALS, ".");
    row.join().ifPresent(groups -> groups.forEach(table.putArray("groups")::add));
    row.site().ifPresent(site -> table.put("site", site));
    row.peers().ifPresent(peers -> peers.forEach(table.putArray("peers")::add));
    row.coordinators()
        .ifPresent(names -> {
          table.put("fleet", fleet.groupOf(row.name()).orElse(""));
          names.forEach(table.putArray("coordinators")::add);
          table.put("fleet_list", fleet.listOf(row.name()).isPresent() ? FLEET_LIST : "");
        });
    return new DeviceSettings(table);
  }

  /** A file that is absent has none, and one that a node could not read is refused. */
  static DeviceSettings read(Path file) throws IOException {
    ObjectNode table = TOML.createObjectNode();
    if (!Files.notExists(file)) {
      var _ = ConfigFile.read(file);
      for (var each : TOML.readTree(SavedText.read(file)).properties()) {
        table.set(each.getKey().equals("peer") ? "peers" : each.getKey(), each.getValue());
      }
    }
    return new DeviceSettings(table);
  }

  DeviceSettings over(DeviceSettings earlier) {
    return new DeviceSettings(earlier.table.deepCopy().setAll(table));
  }

  DeviceSettings withCredentials(String directory) {
    return new DeviceSettings(table.deepCopy().put(CREDENTIALS, directory));
  }

  String credentialsOr(String usual) {
    return table.path(CREDENTIALS).asText(usual);
  }

  List<String> groups() {
    return texts("groups");
  }

  /** Empty if they say nothing of it. */
  Optional<EarlierRuns.Place> place() {
    String site = table.path("site").asText();
    return Optional.of(
            new EarlierRuns.Place(site, table.path("fleet").asText(), texts("coordinators")))
        .filter(_ -> table.has("site") || table.has("fleet"));
  }

  private List<String> texts(String setting) {
    return table.path(setting).valueStream().map(JsonNode::asText).toList();
  }

  /** A node does not start if it is to stay in a group that it is not granted. */
  void requireGranted(Credential credential, Path file) throws IOException {
    String fleet = table.path("fleet").asText();
    if (!fleet.isEmpty() && !credential.grants(fleet)) {
      throw new IOException(
          "the settings would have %s report in %s, which it is not granted: give the roster a column `coordinators`, or mend `fleet` in %s"
              .formatted(credential.name(), fleet, file));
    }
    for (String group : groups()) {
      if (!credential.grants(group)) {
        throw new IOException(
            "the settings would have %s join %s, which it is not granted: give the roster a column `join`, or mend `groups` in %s"
                .formatted(credential.name(), group, file));
      }
    }
  }

  /** The names of the settings that the other lacks, or has otherwise. */
  List<String> changesFrom(DeviceSettings earlier) {
    return table
        .propertyStream()
        .filter(each -> !each.getValue().equals(earlier.table.get(each.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  void save(Path file) throws IOException {
    TextFiles.writePublic(file, TOML.writeValueAsString(table).getBytes(UTF_8));
  }
}
