package harrow.cli.archive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a {@link Timeline} as CSV, in which no cell is a formula, and users' text is text. */
final class Sheet implements Timeline.Sink {
  private static final Map<String, Function<JsonNode, String>> COLUMNS = new LinkedHashMap<>();

  static {
    COLUMNS.put("time", it -> time(it.path("time").asText()));
    for (String field : List.of("group", "event", "id", "from")) {
      COLUMNS.put(field, it -> word(it.path(field).asText()));
    }
    COLUMNS.put("proved", Sheet::proved);
    COLUMNS.put("sent", it -> time(it.path("sent").asText()));
    for (String field : List.of("text", "data", "key")) {
      COLUMNS.put(field, it -> text(it.path(field)));
    }
    COLUMNS.put("file", it -> text(it.at("/file/name")));
    COLUMNS.put("sha256", it -> text(it.at("/file/sha256")));
    COLUMNS.put("copy", it -> word(copy(it)));
    for (String field : List.of("members", "missing", "devices")) {
      COLUMNS.put(field, it -> word(join(it.path(field).valueStream().map(JsonNode::asText), " ")));
    }
    COLUMNS.put("until", it -> time(it.path("until").asText()));
    COLUMNS.put("note", it -> word(note(it)));
    COLUMNS.put("seen", it -> word(join(it.path("seen").valueStream().map(Sheet::account), " | ")));
  }

  /** A line up to its last sign that can call a function or a program. */
  private static final Pattern CALLS = Pattern.compile("(?<![^\r\n])[^\r\n]*[(|]");

  /** Words that a spreadsheet converts: truth values, and numbers after what may be a month. */
  private static final Pattern VALUE =
      Pattern.compile(
          "true|false|(jan|ene|gen|feb|fev|mar|maa|mrt|mrz|apr|abr|avr|ma[gijy]|mei|ju[iln]|giu|lug"
              + "|aug|ago|aou|se[pt]|o[cktu]t|nov|de[csz]|dic)[a-z]*[-. ]*\\d[-. \\d]*",
          Pattern.CASE_INSENSITIVE);

  private final Pattern beforeFormula;
  private final CsvGenerator csv;
  private final UnaryOperator<String> escape;

  /** Each cell passes through {@code escape}. */
  Sheet(Writer out, char separator, UnaryOperator<String> escape) throws IOException {
    this.escape = escape;
    String others = ",;\t".replace(String.valueOf(separator), "");
    beforeFormula = Pattern.compile("(^|[" + others + "])[ \"]*+(?=[-=+@])");
    // Without the mark, Excel takes the file for its locale's encoding.
    out.write('\uFEFF');
    csv = new CsvFactory().enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS).createGenerator(out);
    csv.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator).withLineSeparator("\r\n"));
    row(List.copyOf(COLUMNS.keySet()));
  }

  @Override
  public void take(ObjectNode entry) throws IOException {
    row(COLUMNS.values().stream().map(cell -> escape.apply(disarm(cell.apply(entry)))).toList());
  }

  /**
   * A spreadsheet that expects another separator heeds no quotes. It cuts a cell at that separator
   * and at each line's end, and the later pieces lack the first one's apostrophe.
   */
  private String disarm(String cell) {
    return CALLS
        .matcher(cell)
        .replaceAll(line ->
            Matcher.quoteReplacement(beforeFormula.matcher(line.group()).replaceAll("$0'")));
  }

  private void row(List<String> cells) throws IOException {
    csv.writeArray(cells.toArray(String[]::new), 0, cells.size());
  }

  void flush() throws IOException {
    csv.flush();
  }

  /** Quotes stop no spreadsheet from running "=…", or from making "007" or "May 5" a number. */
  private static String text(JsonNode value) {
    return value.isMissingNode() ? "" : "'" + value.asText();
  }

  /** A name or a reason needs the apostrophe only if it could be taken for something else. */
  private static String word(String value) {
    return value.isEmpty()
            || (Character.isLetter(value.charAt(0)) && !VALUE.matcher(value).matches())
        ? value
        : "'" + value;
  }

  /** A year beyond 9999, or before 0, begins with its sign. An author's clock may say anything. */
  private static String time(String value) {
    return value.isEmpty() || Character.isDigit(value.charAt(0)) ? value : "'" + value;
  }

  private static String proved(JsonNode entry) {
    List<String> words = entry.path("seen").findValuesAsText("proved").stream().distinct().toList();
    return words.isEmpty()
        ? ""
        : words.size() > 1 ? "by some" : words.contains("true") ? "yes" : "no";
  }

  private static String copy(JsonNode entry) {
    return Stream.concat(
            entry.path("seen").findValuesAsText("copy").stream(),
            entry.path("seen").findValuesAsText("no_copy").stream().map(why -> "none: " + why))
        .findFirst()
        .orElse("");
  }

  private static String note(JsonNode entry) {
    return join(
        Stream.of(
            entry.path("reason").asText(),
            entry.path("missing_complete").asBoolean(true) ? "" : "more may be missing",
            entry.path("cleared").asBoolean() && !entry.has("reason") ? "cleared" : "",
            entry.path("presumed").asBoolean() ? "presumed" : ""),
        ", ");
  }

  private static String account(JsonNode seen) {
    return join(
        Stream.of(
            seen.path("by").asText(),
            seen.path("time").asText(),
            seen.path("proved").asBoolean(true) ? "" : "unproved",
            seen.path("late").asBoolean() ? "late" : "",
            seen.has("unordered") ? "unordered" : "",
            seen.has("conflicts") ? "conflicts" : ""),
        " ");
  }

  private static String join(Stream<String> parts, String between) {
    return parts.filter(it -> !it.isEmpty()).collect(Collectors.joining(between));
  }
}
