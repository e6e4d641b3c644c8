package harrow.node.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.crypto.Names;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * What a coordinator wants of one device. It replaces that coordinator's last on the same group.
 *
 * @param group empty for a credential
 * @param timeUs its place among those on that group, or 0 if it has only its stamp. See {@link
 *     #at}.
 */
public record Instruction(String device, String group, String coordinator, Wish wish, long timeUs) {
  public sealed interface Wish {}

  public record Join() implements Wish {}

  /** It waits until the device is granted the groups that it is to join instead. */
  public record Leave(List<String> instead) implements Wish {}

  /** Both are in base64. The pass is empty if none goes with it. */
  public record Widen(String credential, String pass) implements Wish {
    public static Widen to(byte[] credential, byte[] pass) {
      Base64.Encoder base64 = Base64.getEncoder();
      return new Widen(base64.encodeToString(credential), base64.encodeToString(pass));
    }
  }

  /** Of two on one group, whoever gave them and wherever, the one of the higher rank stands. */
  public record Given(Instruction instruction, String stamp) {
    public Rank rank() {
      return Rank.of(instruction.timeUs, stamp);
    }
  }

  public Instruction(String device, String group, String coordinator, Wish wish) {
    this(device, group, coordinator, wish, 0);
  }

  /**
   * The same as given now, by the coordinator's own clock, and after all that those boards show on
   * its group. A stamp would not do: any device's wrong clock moves the stamps of its whole site.
   */
  public Instruction at(long wallUs, List<Board> boards) {
    long seenUs =
        boards.stream()
            .flatMap(board -> board.everyWordFor(device))
            .filter(it -> it.instruction.group.equals(group))
            .mapToLong(it -> it.rank().timeUs())
            .reduce(0, Math::max);
    // At the very end the stamps decide, so no false time can freeze a group.
    long nextUs = Math.min(seenUs, Long.MAX_VALUE - 1) + 1;
    return new Instruction(device, group, coordinator, wish, Math.max(wallUs, nextUs));
  }

  public String key() {
    return Board.key(Board.INSTRUCTION, device, group, coordinator);
  }

  public String text() {
    ObjectNode json = Documents.create();
    switch (wish) {
      case Join _ -> json.put("do", "join");
      case Leave leave -> Documents.putTexts(json.put("do", "leave"), "instead", leave.instead);
      case Widen widen ->
          json.put("do", "widen").put("credential", widen.credential).put("pass", widen.pass);
    }
    return (timeUs == 0 ? json : json.put("time_us", timeUs)).toString();
  }

  /** As in "join boats". */
  public String words() {
    return switch (wish) {
      case Join _ -> "join " + group;
      case Leave _ -> "leave " + group;
      case Widen _ -> "take a wider credential";
    };
  }

  /** The key must have its four parts. What a later build may add is skipped. */
  static Optional<Instruction> parse(String key, String text) {
    List<String> parts = Board.partsOf(key);
    String group = parts.get(2);
    try {
      return Documents.parse(text)
          .flatMap(json ->
              wishIn(json, group)
                  .map(wish ->
                      new Instruction(
                          parts.get(1), group, parts.get(3), wish, json.path("time_us").asLong())));
    } catch (IllegalArgumentException notAGroup) {
      return Optional.empty();
    }
  }

  private static Optional<Wish> wishIn(JsonNode json, String group) {
    String verb = json.path("do").asText();
    if (group.isEmpty()) {
      return verb.equals("widen")
          ? Optional.of(new Widen(json.path("credential").asText(), json.path("pass").asText()))
          : Optional.empty();
    }
    Names.checkGroup(group);
    return switch (verb) {
      case "join" -> Optional.of(new Join());
      case "leave" -> Optional.of(new Leave(Documents.texts(json, "instead")));
      default -> Optional.empty();
    };
  }
}
