package harrow.web.talk;

import harrow.client.Payload;
import harrow.web.people.Person;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a person says, and how it travels. What the node cannot carry goes in a label that people
 * can read in {@code chat} too: {@code [urgent, from Maria, typed 12 min earlier] text}.
 *
 * @param person empty if the device itself speaks. Only the sending device vouches for it.
 * @param waitedMin how long it lay on a phone before it could be sent
 */
public record Speech(String person, boolean urgent, int waitedMin, String text) {
  private static final String NEXT = "(?:, (?!])|(?=]))";
  private static final Pattern LABEL =
      Pattern.compile(
          "\\[(?!])(?:(urgent)%1$s)?(?:from (%2$s)%1$s)?(?:typed (\\d{1,9}) min earlier)?] "
              .formatted(NEXT, Person.NAME));

  /** It goes before text that would otherwise be read as a label, or as such a text's escape. */
  private static final String NO_LABEL = "[] ";

  private static final Pattern LIKE_A_LABEL = Pattern.compile("(?:\\[] )*+" + LABEL);

  private static String textOf(Payload payload) {
    return Payload.of(payload.bytes()) instanceof Payload.Text(String text)
        ? text
        : "(" + payload.bytes().length + " bytes of data)";
  }

  static Speech of(Payload payload) {
    String text = textOf(payload);
    Matcher label = LABEL.matcher(text);
    if (!label.lookingAt()) {
      boolean isEscaped = LIKE_A_LABEL.matcher(text).lookingAt();
      return new Speech("", false, 0, isEscaped ? text.substring(NO_LABEL.length()) : text);
    }
    return new Speech(
        Objects.requireNonNullElse(label.group(2), ""),
        label.group(1) != null,
        Integer.parseInt(Objects.requireNonNullElse(label.group(3), "0")),
        text.substring(label.end()));
  }

  Payload.Text payload() {
    List<String> label = new ArrayList<>();
    if (urgent) {
      label.add("urgent");
    }
    if (!person.isEmpty()) {
      label.add("from " + person);
    }
    if (waitedMin > 0) {
      label.add("typed " + waitedMin + " min earlier");
    }
    boolean isBare = label.isEmpty() && !LIKE_A_LABEL.matcher(text).lookingAt();
    return new Payload.Text(isBare ? text : "[" + String.join(", ", label) + "] " + text);
  }
}
