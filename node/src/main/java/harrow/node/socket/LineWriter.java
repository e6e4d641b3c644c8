package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Base64;

/**
 * A growing buffer of JSON text. It puts lines together from pieces that are encoded already, and
 * from values that need no escapes. All else is left to Jackson, which writes to the same buffer.
 */
final class LineWriter extends OutputStream {
  private static final int MAX_DIGITS = 19;

  /** Whoever writes with it flushes it, so that it holds nothing back. */
  final JsonGenerator json;

  private byte[] bytes = new byte[1024];
  private int size;

  /** The JDK writes base64 only to the start of an array. */
  private byte[] encoded = {};

  LineWriter() throws IOException {
    json = RequestParser.JSON.createGenerator(this);
  }

  /** The text is at its start. It is another array once the text has outgrown it. */
  byte[] array() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  @Override
  public void write(int one) {
    makeRoom(1)[size++] = (byte) one;
  }

  @Override
  public void write(byte[] piece) {
    write(piece, 0, piece.length);
  }

  @Override
  public void write(byte[] piece, int offset, int length) {
    System.arraycopy(piece, offset, makeRoom(length), size, length);
    size += length;
  }

  void number(long value) {
    if (value < 0) {
      write(Long.toString(value).getBytes(UTF_8));
      return;
    }
    byte[] text = makeRoom(MAX_DIGITS);
    int end = size + 1;
    for (long rest = value; rest >= 10; rest /= 10) {
      end++;
    }
    long rest = value;
    for (int at = end - 1; at >= size; at--, rest /= 10) {
      text[at] = (byte) ('0' + rest % 10);
    }
    size = end;
  }

  void string(String value) throws IOException {
    int chars = value.length();
    byte[] text = makeRoom(chars + 2);
    int at = size;
    text[at++] = '"';
    for (int i = 0; i < chars; i++) {
      char c = value.charAt(i);
      if (!Scan.isPlain(c)) {
        escaped(value);
        return;
      }
      text[at++] = (byte) c;
    }
    text[at] = '"';
    size = at + 1;
  }

  /** Writes bytes that are said to be UTF-8 as a string. */
  void text(byte[] utf8) throws IOException {
    if (Scan.pastPlain(utf8, 0, utf8.length) == utf8.length) {
      write('"');
      write(utf8);
      write('"');
    } else {
      // Decoded, not copied: a member that calls other bytes text must not break our clients' JSON.
      escaped(new String(utf8, UTF_8));
    }
  }

  /** Writes any bytes as a string in base64. */
  void data(byte[] data) {
    int length = 4 * Math.ceilDiv(data.length, 3);
    encoded = encoded.length < length ? new byte[2 * length] : encoded;
    write('"');
    write(encoded, 0, Base64.getEncoder().encode(data, encoded));
    write('"');
  }

  private void escaped(String value) throws IOException {
    json.writeString(value);
    json.flush();
  }

  private byte[] makeRoom(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
    return bytes;
  }
}
