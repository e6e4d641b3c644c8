package harrow.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/** A TOML table that knows its place in the file, and which of its keys have been read. */
final class Table {
  private static final double MAX_SECONDS = 1e9;

  private final String path;
  private final JsonNode values;
  private final Set<String> read = new HashSet<>();

  Table(String path, JsonNode values) {
    if (!values.isObject()) {
      throw new ScenarioException(path, "must be a table");
    }
    this.path = path;
    this.values = values;
  }

  String path() {
    return path;
  }

  String key(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  ScenarioException error(String name, String problem) {
    return new ScenarioException(key(name), problem);
  }

  boolean has(String name) {
    return values.has(name);
  }

  /** The one of these keys that is present. */
  String oneOf(String... names) {
    List<String> present = Arrays.stream(names).filter(this::has).toList();
    if (present.size() != 1) {
      throw new ScenarioException(path, "needs exactly one of " + String.join(", ", names));
    }
    return present.getFirst();
  }

  /** Parses this table, and then rejects whatever the parser did not ask for. */
  <T> T parse(Function<Table, T> parser) {
    T parsed = parser.apply(this);
    for (Map.Entry<String, JsonNode> entry : values.properties()) {
      if (!read.contains(entry.getKey())) {
        throw error(entry.getKey(), "unknown key here");
      }
    }
    return parsed;
  }

  <T> T table(String name, Function<Table, T> parser) {
    return new Table(key(name), get(name)).parse(parser);
  }

  <T> List<T> tables(String name, Function<Table, T> parser) {
    List<T> parsed = new ArrayList<>();
    if (has(name)) {
      if (!get(name).isArray()) {
        throw error(name, "must be written [[" + name + "]]");
      }
      for (JsonNode entry : get(name)) {
        parsed.add(new Table(name + "[" + (parsed.size() + 1) + "]", entry).parse(parser));
      }
    }
    return List.copyOf(parsed);
  }

  String text(String name) {
    if (!get(name).isTextual()) {
      throw error(name, "must be a string");
    }
    return get(name).asText();
  }

  boolean flag(String name, boolean otherwise) {
    if (has(name) && !get(name).isBoolean()) {
      throw error(name, "must be true or false");
    }
    return has(name) ? get(name).asBoolean() : otherwise;
  }

  long whole(String name) {
    if (!get(name).isIntegralNumber()) {
      throw error(name, "must be a whole number");
    }
    return get(name).asLong();
  }

  int count(String name) {
    return count(name, get(name));
  }

  OptionalInt optionalCount(String name) {
    return has(name) ? OptionalInt.of(count(name)) : OptionalInt.empty();
  }

  double number(String name, double min, double max) {
    double value = get(name).asDouble();
    if (!get(name).isNumber() || !(value >= min && value <= max)) {
      throw error(name, "must be a number from %s to %s".formatted(plain(min), plain(max)));
    }
    return value;
  }

  OptionalDouble optionalNumber(String name, double max) {
    return optionalNumber(name, 0, max);
  }

  OptionalDouble optionalNumber(String name, double min, double max) {
    return has(name) ? OptionalDouble.of(number(name, min, max)) : OptionalDouble.empty();
  }

  /** A time in microseconds, from a key whose name ends in its unit. */
  long time(String name) {
    return Math.round(number(name, 0, MAX_SECONDS) * (name.endsWith("_ms") ? 1e3 : 1e6));
  }

  long time(String name, long otherwiseUs) {
    return has(name) ? time(name) : otherwiseUs;
  }

  long signedTime(String name) {
    return Math.round(number(name, -MAX_SECONDS, MAX_SECONDS) * 1e6);
  }

  long span(String name) {
    if (time(name) == 0) {
      throw error(name, "must be more than 0");
    }
    return time(name);
  }

  OptionalLong optionalSpan(String name) {
    return has(name) ? OptionalLong.of(span(name)) : OptionalLong.empty();
  }

  Range range(String name) {
    JsonNode value = get(name);
    if (!value.isArray()) {
      return new Range(count(name), count(name));
    }
    if (value.size() != 2 || count(name, value.get(0)) > count(name, value.get(1))) {
      throw error(name, "must be a number or [least, most]");
    }
    return new Range(value.get(0).asInt(), value.get(1).asInt());
  }

  Selector selector(String name) {
    return selector(name, get(name));
  }

  List<Selector> selectors(String name) {
    if (!get(name).isArray() || get(name).isEmpty()) {
      throw error(name, "must be a list of patterns, or of lists of patterns");
    }
    return get(name).valueStream().map(each -> selector(name, each)).toList();
  }

  private Selector selector(String name, JsonNode value) {
    List<JsonNode> patterns = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (patterns.isEmpty() || !patterns.stream().allMatch(JsonNode::isTextual)) {
      throw error(name, "must be a pattern or a list of patterns");
    }
    return new Selector(key(name), patterns.stream().map(JsonNode::asText).toList());
  }

  private int count(String name, JsonNode value) {
    if (!value.isIntegralNumber() || !value.canConvertToInt() || value.asInt() < 1) {
      throw error(name, "must be a whole number, at least 1");
    }
    return value.asInt();
  }

  private JsonNode get(String name) {
    if (!has(name)) {
      throw error(name, "is missing");
    }
    read.add(name);
    return values.get(name);
  }

  private static String plain(double value) {
    return java.math.BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
