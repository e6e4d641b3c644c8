package harrow.node.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * What a device has made of the instruction with that stamp.
 *
 * @param reason mostly empty if it is done
 */
public record Answer(String stamp, Result result, String reason) {
  public enum Result {
    /** It is in force, and on the device's disk. */
    DONE,
    /** A later word on that group stands: an instruction, or one at the device. */
    OVERTAKEN,
    /** The device goes on trying, and answers again if it succeeds. */
    REFUSED,
    /** It lies at a site that the device has left. Only a coordinator finds this. */
    STRANDED;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static String keyFor(Instruction asked) {
    return Board.key(Board.ANSWER, asked.device(), asked.group(), asked.coordinator());
  }

  String text() {
    return json().toString();
  }

  ObjectNode json() {
    var json = Documents.create().put("stamp", stamp).put("result", result.word());
    return reason.isEmpty() ? json : json.put("reason", reason);
  }

  static Optional<Answer> parse(String text) {
    return Documents.parse(text)
        .flatMap(json ->
            Arrays.stream(Result.values())
                .filter(each -> each.word().equals(json.path("result").asText()))
                .findAny()
                .map(it ->
                    new Answer(json.path("stamp").asText(), it, json.path("reason").asText())));
  }
}
