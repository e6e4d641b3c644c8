package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Puts a line together from pieces that are encoded already, and from values that need no escapes.
 * Any other value is left to Jackson, which writes to the same stream.
 */
final class LineWriter {
  private static final int BUFFER_BYTES = 1024;
  private static final int MAX_DIGITS = 10;

  private final OutputStream out;
  private final JsonGenerator json;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int length;

  /** The generator must put nothing between values at its root. */
  LineWriter(OutputStream out, JsonGenerator json) {
    this.out = out;
    this.json = json;
  }

  void raw(byte[] piece) throws IOException {
    if (makeRoom(piece.length)) {
      System.arraycopy(piece, 0, buffer, length, piece.length);
      length += piece.length;
    } else {
      out.write(piece);
    }
  }

  void number(long value) throws IOException {
    if (value < 0 || value > Integer.MAX_VALUE) {
      raw(Long.toString(value).getBytes(UTF_8));
      return;
    }
    var _ = makeRoom(MAX_DIGITS);
    int start = length++;
    for (long power = 10; power <= value; power *= 10) {
      length++;
    }
    for (int at = length - 1, rest = (int) value; at >= start; at--) {
      int tens = rest / 10;
      buffer[at] = (byte) ('0' + rest - 10 * tens);
      rest = tens;
    }
  }

  void string(String value) throws IOException {
    int chars = value.length();
    if (!makeRoom(chars + 2)) {
      escaped(value);
      return;
    }
    byte[] bytes = buffer;
    int at = length;
    bytes[at++] = '"';
    for (int i = 0; i < chars; i++) {
      char c = value.charAt(i);
      if (!Scan.isPlain(c)) {
        escaped(value);
        return;
      }
      bytes[at++] = (byte) c;
    }
    bytes[at] = '"';
    length = at + 1;
  }

  /** Writes bytes that are said to be UTF-8 as a string. */
  void text(byte[] bytes) throws IOException {
    if (Scan.pastPlain(bytes, 0, bytes.length) == bytes.length) {
      plain(bytes);
    } else {
      // Decoded, not copied: a member that calls other bytes text must not break our clients' JSON.
      escaped(new String(bytes, UTF_8));
    }
  }

  /** Writes bytes that need no escapes as a string. */
  void plain(byte[] bytes) throws IOException {
    quote();
    raw(bytes);
    quote();
  }

  void flush() throws IOException {
    out.write(buffer, 0, length);
    length = 0;
  }

  private void quote() throws IOException {
    var _ = makeRoom(1);
    buffer[length++] = '"';
  }

  private void escaped(String value) throws IOException {
    flush();
    json.writeString(value);
    json.flush();
  }

  /** Returns whether the buffer can hold that much. If it cannot, it is left empty. */
  private boolean makeRoom(int bytes) throws IOException {
    if (length + bytes > BUFFER_BYTES) {
      flush();
    }
    return bytes <= BUFFER_BYTES;
  }
}
