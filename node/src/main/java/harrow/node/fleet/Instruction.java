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
 */
public record Instruction(String device, String group, String coordinator, Wish wish) {
  public sealed interface Wish {}

  public record Join() implements Wish {}

  /** It waits until the device is granted the groups that it is to join instead. */
  public record Leave(List<String> instead) implements Wish {}

  /** The credential is in base64. */
  public record Widen(String credential) implements Wish {
    public static Widen to(byte[] credential) {
      return new Widen(Base64.getEncoder().encodeToString(credential));
    }
  }

  /** Of two on one group, whoever gave them, the one with the higher stamp stands. */
  public record Given(Instruction instruction, String stamp) {}

  public String key() {
    return Board.key(Board.INSTRUCTION, device, group, coordinator);
  }

  public String text() {
    ObjectNode json = Documents.create();
    switch (wish) {
      case Join _ -> json.put("do", "join");
      case Leave leave -> Documents.putTexts(json.put("do", "leave"), "instead", leave.instead);
      case Widen widen -> json.put("do", "widen").put("credential", widen.credential);
    }
    return json.toString();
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
          .flatMap(json -> wishIn(json, group))
          .map(wish -> new Instruction(parts.get(1), group, parts.get(3), wish));
    } catch (IllegalArgumentException notAGroup) {
      return Optional.empty();
    }
  }

  private static Optional<Wish> wishIn(JsonNode json, String group) {
    String verb = json.path("do").asText();
    if (group.isEmpty()) {
      return verb.equals("widen")
          ? Optional.of(new Widen(json.path("credential").asText()))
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
