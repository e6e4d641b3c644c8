package harrow.cli.ca;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import harrow.crypto.Names;
import harrow.crypto.SavedText;
import harrow.node.settings.Settings;
import harrow.node.udp.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A fleet's devices, read from a CSV file as a spreadsheet saves it. */
final class RosterFile {
  /** A setting is empty if the roster has no column for it, and is then left as it is. */
  record Row(
      int line,
      String name,
      List<String> grants,
      Optional<List<String>> join,
      Optional<String> site,
      Optional<List<String>> peers,
      Optional<List<String>> coordinators) {}

  /** A row, with its cells as they stand in the file and as they are read. */
  private record Cells(int line, List<String> raw, List<String> texts) {
    List<String> folded() {
      return texts.stream().map(RosterFile::fold).toList();
    }

    boolean isHeader() {
      return folded().containsAll(List.of("name", "groups"));
    }
  }

  private static final List<String> COLUMNS =
      List.of("name", "groups", "join", "site", "peers", "coordinators");
  static final List<String> LISTS = List.of("groups", "join", "peers", "coordinators");
  static final String LINE_BREAK = "\r\n?|\n";
  private static final String SEPARATORS = ",;\t";
  private static final Pattern SPACES = Pattern.compile("[\\h\\v]+");

  /** No name or address has a comma or a semicolon, so those can only be meant to part items. */
  private static final Pattern BETWEEN_ITEMS = Pattern.compile("[ ,;]+");

  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern TOTAL = Pattern.compile("(?i)(sub|grand)?[-_.]?totals?|sum|count");

  private final Set<String> unknownColumns = new LinkedHashSet<>();
  private final List<Row> rows = new ArrayList<>();
  private final SortedMap<Integer, String> problems = new TreeMap<>();
  private final Map<String, Row> byFoldedName = new HashMap<>();

  /** Sheets that were pasted together each have their own. */
  private List<String> header = List.of();

  private final char separator;

  private RosterFile(char separator) {
    this.separator = separator;
  }

  static RosterFile read(Path file) throws IOException {
    String text = SavedText.readMarkingUnreadable(file);
    for (char separator : SEPARATORS.toCharArray()) {
      List<Cells> table = new ArrayList<>();
      Optional<Integer> unreadable = split(text, separator, table);
      for (int at = 0; at < table.size(); at++) {
        if (table.get(at).isHeader()) {
          RosterFile roster = new RosterFile(separator);
          roster.checkTitle(table.subList(0, at), table.get(at));
          table.subList(at, table.size()).forEach(roster::take);
          roster.refuseTotals();
          unreadable.ifPresent(line ->
              roster.problems.put(line, "a quotation mark is out of place, or is never closed"));
          return roster;
        }
      }
    }
    throw new IOException(
        file
            + " has no header, or is in another encoding: save it as UTF-8 CSV, and begin it with a row such as "
            + String.join(",", COLUMNS));
  }

  /** The rows that have no problem. */
  List<Row> rows() {
    return rows;
  }

  /** What is wrong with the others, by their first line. */
  SortedMap<Integer, String> problems() {
    return problems;
  }

  List<String> unknownColumns() {
    return List.copyOf(unknownColumns);
  }

  /** Adds the rows that are not empty, and returns the line of one that ended the reading. */
  private static Optional<Integer> split(String text, char separator, List<Cells> table)
      throws IOException {
    int line = 1;
    try (CsvParser parser =
        new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES).createParser(text)) {
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<String> raw = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          raw.add(parser.getText());
        }
        List<String> texts = raw.stream().map(RosterFile::tidy).toList();
        if (texts.stream().anyMatch(each -> !each.isEmpty())) {
          table.add(new Cells(line, raw, texts));
        }
        line += String.join(",", raw).split(LINE_BREAK, -1).length;
      }
      return Optional.empty();
    } catch (JsonProcessingException e) {
      return Optional.of(line);
    }
  }

  static String tidy(String cell) {
    return SPACES.matcher(cell).replaceAll(" ").strip();
  }

  private void checkTitle(List<Cells> above, Cells heading) {
    for (Cells cells : above) {
      // A title has one cell. Sorting a sheet can put a device here, which must not go unnoticed.
      if (cells.texts().stream().filter(each -> !each.isEmpty()).count() > 1) {
        problems.put(
            cells.line(), "only a title may stand above the header, in line " + heading.line());
      }
    }
  }

  private void take(Cells cells) {
    try {
      if (new StrayQuotes(separator, cells.isHeader() ? cells.folded() : header)
          .haveTakenIn(cells.raw())) {
        throw new IllegalArgumentException(
            "a quotation mark takes in the cells up to the next one: write out what a ditto mark stands for, or put the cell on one line");
      } else if (cells.isHeader()) {
        takeHeader(cells);
      } else {
        rows.add(unique(rowOf(cells)));
      }
    } catch (IllegalArgumentException | IOException e) {
      problems.put(cells.line(), String.valueOf(e.getMessage()));
    }
  }

  /**
   * A group may be a number. A row of totals is known by its name, or in any language by being the
   * only row with a number, which counts the others.
   */
  private void refuseTotals() {
    List<Row> numbered =
        rows.stream().filter(row -> NUMBER.matcher(row.grants().getFirst()).matches()).toList();
    for (Row row : numbered) {
      boolean countsOthers =
          numbered.size() == 1 && row.grants().getFirst().equals(Integer.toString(rows.size() - 1));
      if (countsOthers || TOTAL.matcher(row.name()).matches()) {
        rows.remove(row);
        problems.put(
            row.line(),
            "this looks like a row of totals: delete it, or enrol such a device with `harrow ca issue`");
      }
    }
  }

  private void takeHeader(Cells cells) {
    header = cells.folded();
    for (String heading : header) {
      if (COLUMNS.contains(heading) && Collections.frequency(header, heading) > 1) {
        throw new IllegalArgumentException("there are two columns '" + heading + "'");
      } else if (COLUMNS.contains(heading.replace(SavedText.UNREADABLE, "").strip())) {
        requireReadable(heading, "a heading");
      } else if (!heading.isEmpty()) {
        unknownColumns.add(heading);
      }
    }
  }

  private static String requireReadable(String text, String what) {
    if (text.contains(SavedText.UNREADABLE)) {
      throw new IllegalArgumentException(
          what + " is not UTF-8 text: save the file as CSV in UTF-8");
    }
    return text;
  }

  /** A header whose {@code name} or {@code groups} is mistyped must not be enrolled either. */
  private boolean looksLikeHeader(Cells cells) {
    List<String> headings = cells.folded().stream().filter(COLUMNS::contains).distinct().toList();
    return headings.contains("name")
        ? headings.size() > 1
            || cell(cells, "name").map(RosterFile::fold).equals(Optional.of("name"))
        : headings.size() > 1 && headings.contains("groups");
  }

  private Row rowOf(Cells cells) throws IOException {
    if (looksLikeHeader(cells)) {
      throw new IllegalArgumentException(
          "this looks like a header, but one needs the columns 'name' and 'groups'");
    }
    for (int at = 0; at < cells.texts().size(); at++) {
      if (!cells.texts().get(at).isEmpty() && (at >= header.size() || header.get(at).isEmpty())) {
        throw new IllegalArgumentException(
            "'%s' is in a column with no heading: put spaces between the items of one cell"
                .formatted(cells.texts().get(at)));
      }
    }
    String name = Names.checkNode(cell(cells, "name").orElseThrow());
    List<String> grants = items(cells, "groups").orElseThrow();
    if (grants.isEmpty()) {
      throw new IllegalArgumentException(
          name + " has no groups: give it some, or enrol a relay with `harrow ca issue --relay`");
    }
    grants.forEach(Names::checkGlob);
    Optional<List<String>> join = items(cells, "join");
    for (String group : join.orElse(List.of())) {
      Names.checkGroup(group);
      if (grants.stream().noneMatch(grant -> Names.matches(grant, group))) {
        throw new IllegalArgumentException(
            "%s is to join %s, which is not among its groups".formatted(name, group));
      }
    }
    Optional<String> site = cell(cells, "site");
    Settings.site(site.orElse(""));
    Optional<List<String>> peers = items(cells, "peers");
    for (String peer : peers.orElse(List.of())) {
      if (!Addresses.isName(peer)) {
        var _ = Addresses.parse(peer);
      }
    }
    Optional<List<String>> coordinators = items(cells, "coordinators");
    coordinators.orElse(List.of()).forEach(Names::checkNode);
    return new Row(cells.line(), name, grants, join, site, peers, coordinators);
  }

  /** Two names that differ only in case would share a directory on a USB stick. */
  private Row unique(Row row) {
    if (byFoldedName.putIfAbsent(fold(row.name()), row) instanceof Row first) {
      throw new IllegalArgumentException(
          "%s is in line %d already".formatted(first.name(), first.line()));
    }
    return row;
  }

  private Optional<String> cell(Cells cells, String column) {
    int at = header.indexOf(column);
    return at < 0
        ? Optional.empty()
        : Optional.of(
            at < cells.texts().size()
                ? requireReadable(cells.texts().get(at), "the cell under '" + column + "'")
                : "");
  }

  private Optional<List<String>> items(Cells cells, String column) {
    return cell(cells, column)
        .map(text ->
            BETWEEN_ITEMS.splitAsStream(text).filter(each -> !each.isEmpty()).distinct().toList());
  }

  private static String fold(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
