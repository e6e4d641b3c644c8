package harrow.cli.front;

import java.util.ArrayList;
import java.util.List;

/** Rows of cells, which may be coloured, in columns. */
public final class Table {
  private Table() {}

  public static List<String> heading(String... titles) {
    return List.of(titles).stream().map(Ink.FAINT::on).toList();
  }

  public static List<String> align(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], Ink.width(row.get(i)));
      }
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(row.get(i)).repeat(' ', widths[i] - Ink.width(row.get(i)) + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines;
  }
}
