package harrow.lab.picture;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** HTML and SVG text. Templates are trusted; the strings put into them are escaped. */
final class Markup {
  private final StringBuilder text = new StringBuilder();

  /** Each {@code {}} takes one value. Fractions are cut to one decimal, a tenth of a pixel. */
  Markup add(String template, Object... values) {
    var rest = Arrays.asList(values).iterator();
    int from = 0;
    for (int hole; (hole = template.indexOf("{}", from)) >= 0; from = hole + 2) {
      text.append(template, from, hole).append(render(rest.next()));
    }
    text.append(template, from, template.length());
    return this;
  }

  private static String render(Object value) {
    return switch (value) {
      case Markup markup -> markup.toString();
      case Double number -> {
        long tenths = Math.round(number * 10);
        yield tenths % 10 == 0 ? Long.toString(tenths / 10) : Double.toString(tenths / 10.0);
      }
      default ->
          value.toString().replace("&", "&amp;").replace("<", "&lt;").replace("\"", "&quot;");
    };
  }

  static String count(long n) {
    return String.format(Locale.ROOT, "%,d", n);
  }

  static String duration(@Nullable Double ms) {
    if (ms == null) {
      return "\u2013";
    }
    return ms < 1000
        ? String.format(Locale.ROOT, ms < 10 ? "%.1f ms" : "%.0f ms", ms)
        : String.format(Locale.ROOT, "%.2f s", ms / 1000);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
