package harrow.lab.real;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A {@code message} event in exactly the form that a node gives to ordinary traffic. That is 99
 * lines in 100, and a general parser would be half of what they cost (journal/lab-cost.md). Any
 * other line, right or wrong, is left to {@link EventLine}.
 *
 * @param end where the next line begins
 */
record DeliveryLine(String group, String view, long seq, String from, byte[] payload, int end) {
  private static final byte[] GROUP = ascii("{\"event\":\"message\",\"group\":\"");
  private static final byte[] VIEW = ascii("\",\"view\":\"");
  private static final byte[] SEQ = ascii("\",\"seq\":");
  private static final byte[] FROM = ascii(",\"from\":\"");
  private static final byte[] PROVED_DATA = ascii("\",\"proved\":true,\"data\":\"");
  private static final byte[] UNPROVED_DATA = ascii("\",\"proved\":false,\"data\":\"");
  private static final byte[] END = ascii("\"}\n");

  /** So many cannot overflow a long. */
  private static final int MAX_DIGITS = 18;

  /** Null if the line that begins here has another form. It must end in a newline. */
  static @Nullable DeliveryLine read(byte[] bytes, int start) {
    Cursor line = new Cursor(bytes, start);
    if (!line.skip(GROUP)) {
      return null;
    }
    String group = line.word();
    if (!line.skip(VIEW)) {
      return null;
    }
    String view = line.word();
    long seq = line.skip(SEQ) ? line.number() : 0;
    if (seq == 0 || !line.skip(FROM)) {
      return null;
    }
    String from = line.word();
    byte[] payload = line.skip(UNPROVED_DATA) || line.skip(PROVED_DATA) ? line.base64() : null;
    return payload != null && line.skip(END)
        ? new DeliveryLine(group, view, seq, from, payload, line.at)
        : null;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(ISO_8859_1);
  }

  /** Only {@link #END} takes it past a newline, so it needs no limit. */
  private static final class Cursor {
    private final byte[] bytes;
    private int at;

    Cursor(byte[] bytes, int at) {
      this.bytes = bytes;
      this.at = at;
    }

    boolean skip(byte[] expected) {
      for (int i = 0; i < expected.length; i++) {
        if (bytes[at + i] != expected[i]) {
          return false;
        }
      }
      at += expected.length;
      return true;
    }

    /** As much as is ASCII that stands for itself in a JSON string. */
    String word() {
      int start = at;
      int end = start;
      while (bytes[end] >= ' ' && bytes[end] != '"' && bytes[end] != '\\') {
        end++;
      }
      at = end;
      return new String(bytes, start, end - start, ISO_8859_1);
    }

    /** Zero unless a positive number stands here, with no leading zero. */
    long number() {
      long value = 0;
      int start = at;
      while (at - start < MAX_DIGITS && bytes[at] >= '0' && bytes[at] <= '9') {
        value = 10 * value + bytes[at++] - '0';
      }
      return bytes[start] == '0' ? 0 : value;
    }

    byte @Nullable [] base64() {
      int start = at;
      int end = start;
      while (bytes[end] > '"') {
        end++;
      }
      at = end;
      try {
        return Base64.getDecoder().decode(Arrays.copyOfRange(bytes, start, end));
      } catch (IllegalArgumentException perhapsEscaped) {
        return null;
      }
    }
  }
}
