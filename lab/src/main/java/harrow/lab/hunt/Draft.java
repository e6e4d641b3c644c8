package harrow.lab.hunt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A scenario file as tables of plain values, which is the form that is easy to grow and to shrink.
 */
public record Draft(List<Entry> entries) {
  /**
   * One table.
   *
   * @param header such as "[[site]]"; empty for the top of the file
   */
  public record Entry(String header, Map<String, Object> keys) {
    static Entry of(String header) {
      return new Entry(header, Map.of());
    }

    Entry with(String key, Object value) {
      Map<String, Object> next = new LinkedHashMap<>(keys);
      next.put(key, value);
      return new Entry(header, next);
    }

    Entry without(String key) {
      Map<String, Object> next = new LinkedHashMap<>(keys);
      next.remove(key);
      return new Entry(header, next);
    }
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  Draft plus(Entry entry) {
    return new Draft(Stream.concat(entries.stream(), Stream.of(entry)).toList());
  }

  /** Replaces one entry by any number of others. */
  Draft replace(int index, List<Entry> replacement) {
    List<Entry> next = new ArrayList<>(entries);
    next.remove(index);
    next.addAll(index, replacement);
    return new Draft(next);
  }

  public String toml() {
    StringBuilder text = new StringBuilder();
    for (Entry entry : entries) {
      text.append(entry.header().isEmpty() ? "" : "\n" + entry.header() + "\n");
      // Strings, numbers and lists of them are written alike in JSON and TOML.
      entry
          .keys()
          .forEach((key, value) ->
              text.append(key)
                  .append(" = ")
                  .append(JSON.<JsonNode>valueToTree(value))
                  .append('\n'));
    }
    return text.toString();
  }

  Plan plan() {
    return Plan.of(ScenarioParser.parse(toml()), 1);
  }
}
