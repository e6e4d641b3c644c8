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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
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

  private record Cells(int line, List<String> texts) {}

  private static final List<String> COLUMNS =
      List.of("name", "groups", "join", "site", "peers", "coordinators");
  private static final String SEPARATORS = ",;\t";
  private static final Pattern SPACES = Pattern.compile("[\\h\\v]+");

  /** No name or address has a comma or a semicolon, so those can only be meant to part items. */
  private static final Pattern BETWEEN_ITEMS = Pattern.compile("[ ,;]+");

  private final List<String> header;
  private final List<Row> rows = new ArrayList<>();
  private final SortedMap<Integer, String> problems = new TreeMap<>();
  private final Map<String, Row> byFoldedName = new HashMap<>();

  private RosterFile(List<String> header) {
    this.header = header;
  }

  static RosterFile read(Path file) throws IOException {
    String text = SavedText.read(file);
    for (char separator : SEPARATORS.toCharArray()) {
      List<Cells> table = new ArrayList<>();
      Optional<Integer> unreadable = split(text, separator, table);
      for (int at = 0; at < table.size(); at++) {
        List<String> header = table.get(at).texts().stream().map(RosterFile::fold).toList();
        if (header.contains("name") && header.contains("groups")) {
          RosterFile roster = new RosterFile(header);
          roster.take(table.subList(0, at), table.get(at), table.subList(at + 1, table.size()));
          unreadable.ifPresent(line ->
              roster.problems.put(line, "a quotation mark is out of place, or is never closed"));
          return roster;
        }
      }
    }
    throw new IOException(
        file + " has no header: begin it with a row such as " + String.join(",", COLUMNS));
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
    return header.stream().filter(each -> !each.isEmpty() && !COLUMNS.contains(each)).toList();
  }

  /** Adds the rows that are not empty, and returns the line of one that ended the reading. */
  private static Optional<Integer> split(String text, char separator, List<Cells> table)
      throws IOException {
    int line = 1;
    try (CsvParser parser =
        new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES).createParser(text)) {
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<String> texts = new ArrayList<>();
        int breaks = 0;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          breaks += (int) parser.getText().chars().filter(c -> c == '\n').count();
          texts.add(SPACES.matcher(parser.getText()).replaceAll(" ").strip());
        }
        if (texts.stream().anyMatch(each -> !each.isEmpty())) {
          table.add(new Cells(line, texts));
        }
        line += 1 + breaks;
      }
      return Optional.empty();
    } catch (JsonProcessingException e) {
      return Optional.of(line);
    }
  }

  private void take(List<Cells> above, Cells heading, List<Cells> below) {
    for (Cells cells : above) {
      // A title has one cell. Sorting a sheet can put a device here, which must not go unnoticed.
      if (cells.texts().stream().filter(each -> !each.isEmpty()).count() > 1) {
        problems.put(
            cells.line(), "only a title may stand above the header, in line " + heading.line());
      }
    }
    for (String column : COLUMNS) {
      if (Collections.frequency(header, column) > 1) {
        problems.put(heading.line(), "there are two columns '" + column + "'");
      }
    }
    for (Cells cells : below) {
      try {
        if (!cells.texts().equals(heading.texts())) {
          rows.add(unique(rowOf(cells)));
        }
      } catch (IllegalArgumentException | IOException e) {
        problems.put(cells.line(), String.valueOf(e.getMessage()));
      }
    }
  }

  private Row rowOf(Cells cells) throws IOException {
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
        : Optional.of(at < cells.texts().size() ? cells.texts().get(at) : "");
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
