package harrow.node.fleet;

import harrow.crypto.Names;
import harrow.node.fleet.Instruction.Given;
import java.util.List;
import java.util.Optional;

/**
 * A device's own word on the last instruction that it has obeyed on one group. It stands where the
 * instruction does not: at the device's next site, and after its coordinator has been revoked.
 */
public record Obeyed(Given given, Answer answer) {
  static Given given(
      String device, String group, boolean joins, String coordinator, String stamp, long timeUs) {
    Instruction.Wish wish = joins ? new Instruction.Join() : new Instruction.Leave(List.of());
    return new Given(new Instruction(device, group, coordinator, wish, timeUs), stamp);
  }

  String key() {
    return Board.key(Board.OBEYED, given.instruction().device(), given.instruction().group());
  }

  String text() {
    return answer
        .json()
        .put("joins", given.instruction().wish() instanceof Instruction.Join)
        .put("coordinator", given.instruction().coordinator())
        .put("time_us", given.instruction().timeUs())
        .toString();
  }

  /** The key must have its three parts. */
  static Optional<Obeyed> parse(String key, String text) {
    List<String> parts = Board.partsOf(key);
    try {
      return Documents.parse(text)
          .flatMap(json ->
              Answer.parse(text)
                  .map(answer ->
                      new Obeyed(
                          given(
                              parts.get(1),
                              Names.checkGroup(parts.get(2)),
                              json.path("joins").asBoolean(),
                              Names.checkNode(json.path("coordinator").asText()),
                              answer.stamp(),
                              json.path("time_us").asLong()),
                          answer)));
    } catch (IllegalArgumentException notAName) {
      return Optional.empty();
    }
  }
}
