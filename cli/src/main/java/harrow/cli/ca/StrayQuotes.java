package harrow.cli.ca;

import harrow.crypto.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds quotation marks that were typed for their own sake, as for ditto or inches, and that CSV
 * takes for the two ends of one cell. It reads the cell a second time, as if its marks were text. A
 * row that then falls into several devices is ambiguous.
 */
final class StrayQuotes {
  private final String separator;
  private final List<String> header;

  /** The headings are in lower case, and include {@code name} and {@code groups}. */
  StrayQuotes(char separator, List<String> header) {
    this.separator = String.valueOf(separator);
    this.header = header;
  }

  /** Takes a row's cells with their spaces and line breaks. */
  boolean haveTakenIn(List<String> row) {
    return IntStream.range(0, row.size()).anyMatch(column -> haveTakenIn(row, column));
  }

  private boolean haveTakenIn(List<String> row, int column) {
    List<List<String>> lines = new ArrayList<>();
    for (String line : row.get(column).split(RosterFile.LINE_BREAK, -1)) {
      lines.add(new ArrayList<>(List.of(line.split(separator, -1))));
    }
    boolean opensAlone = lines.getFirst().getFirst().isBlank();
    if (opensAlone && lines.getFirst().size() > 1) {
      return true;
    } else if (lines.size() == 1) {
      return false;
    }
    int closesIn = lines.getLast().size() - 1;
    boolean closesAlone = closesIn > 0 && lines.getLast().getLast().isBlank();
    if (closesAlone && (opensAlone || closesIn == column)) {
      return true;
    }
    lines.getFirst().addAll(0, row.subList(0, column));
    lines.getLast().addAll(row.subList(column + 1, row.size()));
    boolean endsQuotation = !opensAlone && !closesAlone && holdsOnlyNames(closesIn);
    return repeatGroups(lines)
        || (!endsQuotation && lines.stream().filter(this::canBeDevice).count() > 1);
  }

  /** No note does that by chance, so those are devices even if something else is mistyped. */
  private boolean repeatGroups(List<List<String>> lines) {
    int column = header.indexOf("groups");
    List<String> groups =
        lines.stream()
            .filter(line -> column < line.size())
            .map(line -> RosterFile.tidy(line.get(column)))
            .filter(cell -> !cell.isEmpty())
            .toList();
    return groups.stream().distinct().count() < groups.size();
  }

  /** No name or address has a mark, so one that touches those can only end a quotation. */
  private boolean holdsOnlyNames(int column) {
    return column < header.size()
        && (header.get(column).equals("name") || RosterFile.LISTS.contains(header.get(column)));
  }

  private boolean canBeDevice(List<String> line) {
    int name = header.indexOf("name");
    if (line.size() <= Math.max(name, header.indexOf("groups"))) {
      return false;
    }
    try {
      Names.checkNode(RosterFile.tidy(line.get(name)));
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
