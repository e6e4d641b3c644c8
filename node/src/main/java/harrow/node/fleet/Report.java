package harrow.node.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.crypto.Credential;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What a device says of itself.
 *
 * @param incarnation that of its membership of the fleet group, which tells a reader whether the
 *     node that it sees now has written this
 * @param groups those that it is in and belongs to, or the first of many, with trouble first
 * @param missing how many devices it misses in any group
 * @param misses the first of those
 * @param troubles what is wrong on its own machine
 */
public record Report(
    String incarnation,
    String build,
    String site,
    List<Group> groups,
    int missing,
    List<String> misses,
    List<String> troubles) {
  /**
   * One membership.
   *
   * @param heldBack by what, in words, or empty
   */
  public record Group(String name, int missing, String heldBack) {
    public boolean isWell() {
      return missing == 0 && heldBack.isEmpty();
    }
  }

  /** A value's age is known only by the time that it has left, so each is given this lifetime. */
  public static final Duration LIFETIME = Duration.ofDays(366);

  private static final Duration LEAST_PERIOD = Duration.ofMinutes(10);

  /** An idle device may originate 100, and this leaves a tenth to spare. */
  private static final int BYTES_A_MINUTE = 90;

  /** Two signatures, the longest key, and the other fields of a record and its message. */
  private static final int ENVELOPE_BYTES = 2 * 64 + 71 + 150;

  /** How long a device waits to repeat that text, which travels with its credential. */
  static Duration period(String text, int credentialBytes) {
    int bytes = text.getBytes(UTF_8).length + credentialBytes + ENVELOPE_BYTES;
    Duration affordable = Duration.ofMinutes(Math.ceilDiv(bytes, BYTES_A_MINUTE));
    return affordable.compareTo(LEAST_PERIOD) > 0 ? affordable : LEAST_PERIOD;
  }

  /** The age by which a running device has surely replaced a report with that text. */
  public static Duration overdueAt(String text) {
    return period(text, Credential.MAX_BYTES).plusMinutes(2);
  }

  public static String keyOf(String device) {
    return Board.key(Board.REPORT, device);
  }

  public String text() {
    ObjectNode json = Documents.create();
    json.put("run", incarnation).put("build", build).put("site", site);
    ArrayNode all = json.putArray("groups");
    for (Group group : groups) {
      if (group.isWell()) {
        all.add(group.name);
      } else {
        all.addObject()
            .put("group", group.name)
            .put("missing", group.missing)
            .put("held_back", group.heldBack);
      }
    }
    if (missing > 0) {
      Documents.putTexts(json.put("missing", missing), "misses", misses);
    }
    Documents.putTexts(json, "troubles", troubles);
    return json.toString();
  }

  public static Optional<Report> parse(String text) {
    return Documents.parse(text)
        .map(json ->
            new Report(
                json.path("run").asText(),
                json.path("build").asText(),
                json.path("site").asText(),
                json.path("groups").valueStream().map(Report::groupIn).toList(),
                json.path("missing").asInt(),
                Documents.texts(json, "misses"),
                Documents.texts(json, "troubles")));
  }

  private static Group groupIn(JsonNode json) {
    return new Group(
        json.path("group").asText(json.asText()),
        json.path("missing").asInt(),
        json.path("held_back").asText());
  }
}
