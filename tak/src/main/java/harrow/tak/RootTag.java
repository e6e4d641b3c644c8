package harrow.tak;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Collection;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes the first tag of a well-formed event, and leaves every other byte as it was written. */
final class RootTag {
  private static final Pattern ATTRIBUTE =
      Pattern.compile("\\s++([^\\s=]++)\\s*+=\\s*+(\"[^\"]*+\"|'[^']*+')");

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private RootTag() {}

  static String withStale(String xml, Instant stale) {
    Matcher each = ATTRIBUTE.matcher(xml);
    for (int at = Cot.START.length(); each.region(at, xml.length()).lookingAt(); at = each.end()) {
      if (each.group(1).equals("stale")) {
        return xml.substring(0, each.start(2) + 1)
            + TIME.format(stale)
            + xml.substring(each.end() - 1);
      }
    }
    throw new IllegalArgumentException("it has no stale time");
  }

  /** Declares a namespace of its own for each prefix. */
  static String declaring(String xml, Collection<String> prefixes) {
    StringBuilder text = new StringBuilder(Cot.START);
    prefixes.forEach(
        prefix -> text.append(" xmlns:%1$s=\"urn:undeclared:%1$s\"".formatted(prefix)));
    return text.append(xml, Cot.START.length(), xml.length()).toString();
  }
}
