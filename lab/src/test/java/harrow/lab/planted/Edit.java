package harrow.lab.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One replacement in a shipped source file.
 *
 * @param type the class's name below {@code harrow}, which starts with its module's
 * @param anchor must occur exactly once, however it is wrapped
 * @param replacement may call {@link Hoard}
 */
public record Edit(String type, String anchor, String replacement) {
  static final String HOME = "lab/src/test/java/harrow/lab/planted/Fault.java";

  Path source() {
    String module = type.substring(0, type.indexOf('.'));
    return Path.of("..", module, "src/main/java/harrow", type.replace('.', '/') + ".java");
  }

  String applyTo(String text) {
    String loosely =
        Arrays.stream(anchor.split("\\s+|(?<=\\()|(?=\\.)"))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(loosely).matcher(text);
    long count = matcher.results().count();
    if (count != 1) {
      throw stale("has the text %d times, not once".formatted(count));
    }
    String qualified = replacement.replace("Hoard.", Hoard.class.getName() + ".");
    return matcher.replaceFirst(Matcher.quoteReplacement(qualified));
  }

  String original() throws IOException {
    if (!Files.exists(source())) {
      throw stale("is gone");
    }
    return Files.readString(source());
  }

  private AssertionError stale(String problem) {
    return new AssertionError(
        """
        A planted fault no longer fits: %s %s.
        In %s, update
          new Edit("%s", "%s", ...)
        so that it names the class and the text where the same mistake would now be made.\
        """
            .formatted(source(), problem, HOME, type, anchor));
  }
}
