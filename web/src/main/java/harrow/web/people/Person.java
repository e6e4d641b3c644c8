package harrow.web.people;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/**
 * Somebody who uses the page.
 *
 * @param name empty for the operator, who speaks as the node itself
 * @param groups the only groups that they may use; empty for all that the page serves
 */
public record Person(String name, List<String> groups) {
  /** Whoever opens the page on the node's own machine, where it asks for no token. */
  public static final Person OPERATOR = new Person("", List.of());

  /** A name has nothing in it that could end the label which carries it in a message. */
  public static final String NAME = "[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} .'’_-]{0,39}";

  public boolean isOperator() {
    return name.isEmpty();
  }

  /** A name in other capitals is the same person. */
  public String identity() {
    return name.toUpperCase(Locale.ROOT);
  }

  public boolean mayUse(String group) {
    return groups.isEmpty() || groups.contains(group);
  }

  /** Returns the one spelling of a name as it was typed. */
  static String checkName(String typed) {
    String name = Normalizer.normalize(typed.strip(), Normalizer.Form.NFC);
    if (!name.matches(NAME)) {
      throw new IllegalArgumentException(
          "a person's name has 1 to 40 letters, digits, spaces and . ' _ -, and begins with a"
              + " letter or a digit");
    }
    return name;
  }
}
