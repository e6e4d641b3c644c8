package harrow.node.socket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of a request that is written as nearly every send is: a flat object of a send's
 * fields, whose values are small whole numbers or strings of ASCII without escapes. It declines
 * every other line, sound or not, so Jackson alone says what is wrong with one. To start Jackson on
 * a line costs several times as much as this does in all (journal/client-path.md).
 */
final class PlainFields {
  /** A string of ASCII alone, whose bytes are therefore a mere copy. */
  record Ascii(String text) {
    byte[] bytes() {
      return text.getBytes(ISO_8859_1);
    }
  }

  /** The most frequent come first. */
  private static final String[] NAMES = {
    "op",
    "group",
    "ref",
    "text",
    "data",
    "hold_ms",
    "min_members",
    "priority",
    "view",
    "date_ms",
    "chain"
  };

  /** So many always fit an int. */
  private static final int MAX_DIGITS = 9;

  private final byte[] line;
  private final int end;
  private int at;

  PlainFields(byte[] line, int offset, int length) {
    this.line = line;
    at = offset;
    end = offset + length;
  }

  /** Returns false if it declines the line, and may then have added some of its fields. */
  boolean readInto(Map<String, Object> fields) {
    if (!take('{')) {
      return false;
    }
    do {
      String name = take('"') ? name() : null;
      if (name == null || !take(':')) {
        return false;
      }
      Object value = take('"') ? string() : number();
      if (value == null || fields.put(name, value) != null) {
        return false;
      }
    } while (take(','));
    boolean closed = take('}');
    skipSpace();
    return closed && at == end;
  }

  private @Nullable String name() {
    for (String name : NAMES) {
      int close = at + name.length();
      if (close < end && line[close] == '"' && isNext(name)) {
        at = close + 1;
        return name;
      }
    }
    return null;
  }

  private boolean isNext(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (line[at + i] != name.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Ascii string() {
    int start = at;
    int close = Scan.pastPlain(line, start, end);
    if (close == end || line[close] != '"') {
      return null;
    }
    at = close + 1;
    return new Ascii(new String(line, start, close - start, ISO_8859_1));
  }

  private @Nullable Integer number() {
    int start = at;
    int value = 0;
    while (at < end && at - start < MAX_DIGITS && line[at] >= '0' && line[at] <= '9') {
      value = 10 * value + line[at++] - '0';
    }
    boolean leadingZero = at - start > 1 && line[start] == '0';
    return at == start || leadingZero ? null : value;
  }

  private boolean take(char expected) {
    skipSpace();
    boolean found = at < end && line[at] == expected;
    at += found ? 1 : 0;
    return found;
  }

  private void skipSpace() {
    while (at < end && (line[at] == ' ' || line[at] == '\r')) {
      at++;
    }
  }
}
