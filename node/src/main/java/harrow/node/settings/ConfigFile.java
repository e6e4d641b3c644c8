package harrow.node.settings;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a node's TOML file. Its relative paths start from its own directory. */
public final class ConfigFile {
  private final Path file;
  private final JsonNode table;
  private final List<String> known = new ArrayList<>();

  private ConfigFile(Path file, JsonNode table) {
    this.file = file;
    this.table = table;
  }

  public static Options read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, not a TOML file");
    }
    String text = SavedText.read(file);
    try {
      return new ConfigFile(file, new TomlMapper().readTree(text)).options();
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String line = at == null ? "" : ":" + at.getLineNr();
      String where = at == null ? "" : " at or before " + SavedText.quote(text, at.getLineNr());
      throw new IOException(file + line + ": " + e.getOriginalMessage() + where, e);
    }
  }

  private Options options() throws IOException {
    Options options =
        new Options(
            path("credentials"),
            text("listen"),
            text("site"),
            // The flag is --peer, so people write both.
            list(table.has("peer") ? "peer" : "peers"),
            path("state"),
            path("socket"),
            list("groups"),
            list("signed_groups"),
            text("metrics"),
            text("uplink"),
            flag("relay"),
            flag("metered"),
            flag("show_grants"),
            list("keep_chat"),
            new FleetOptions(
                requireNonNullElse(text("fleet"), ""),
                list("coordinators"),
                "".equals(text("fleet_list")) ? null : file(table.path("fleet_list").textValue())));
    for (var entry : table.properties()) {
      if (!known.contains(entry.getKey())) {
        throw problem(entry.getKey(), "is not a setting; they are " + String.join(", ", known));
      }
    }
    return options;
  }

  private @Nullable Path path(String key) throws IOException {
    return file(text(key));
  }

  private @Nullable Path file(@Nullable String text) {
    return text == null ? null : file.resolveSibling(text);
  }

  private @Nullable String text(String key) throws IOException {
    known.add(key);
    if (table.has(key) && !table.get(key).isTextual()) {
      throw problem(key, "must be a string");
    }
    return table.path(key).textValue();
  }

  private boolean flag(String key) throws IOException {
    known.add(key);
    if (table.has(key) && !table.get(key).isBoolean()) {
      throw problem(key, "must be true or false");
    }
    return table.path(key).booleanValue();
  }

  private List<String> list(String key) throws IOException {
    known.add(key);
    JsonNode list = table.path(key);
    if (table.has(key) && !(list.isArray() && list.valueStream().allMatch(JsonNode::isTextual))) {
      throw problem(key, "must be a list of strings");
    }
    return list.valueStream().map(JsonNode::textValue).toList();
  }

  private IOException problem(String key, String what) {
    return new IOException(file + ": '" + key + "' " + what);
  }
}
