package harrow.tak;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How far a server has followed the chat, and what it has lately said of gaps.
 *
 * @param cursor empty at the start
 */
record Bookmark(String cursor, List<Notice> notices) {
  static final Bookmark START = new Bookmark("", List.of());

  private static final String FORMAT = "1";

  /** One line of text, and when it was first said. */
  record Notice(Instant at, String text) {
    Notice {
      at = at.truncatedTo(ChronoUnit.MILLIS);
    }
  }

  /** Undoes {@link #text}, or throws {@link IllegalArgumentException}. */
  static Bookmark parse(String text) {
    List<String> lines = text.lines().toList();
    if (lines.size() < 2 || !lines.getFirst().equals(FORMAT)) {
      throw new IllegalArgumentException("it has no heading");
    }
    return new Bookmark(lines.get(1), lines.stream().skip(2).map(Bookmark::parseNotice).toList());
  }

  private static Notice parseNotice(String line) {
    String[] fields = line.split(" ", 2);
    return new Notice(Instant.ofEpochMilli(Long.parseLong(fields[0])), fields[fields.length - 1]);
  }

  String text() {
    return notices.stream()
        .map(each -> each.at.toEpochMilli() + " " + each.text + "\n")
        .collect(Collectors.joining("", FORMAT + "\n" + cursor + "\n", ""));
  }
}
