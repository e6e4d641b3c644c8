package harrow.node.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32;

/**
 * The text of a {@link RecordLog}. A header gives the version, and each later line has a table's
 * name, a record in base64 and a checksum. Damage costs only the lines that it touches, even in the
 * header. So a later version must change the checksum too.
 */
final class RecordFormat {
  private static final String HEADER = "harrow-register 1";

  /** Some 400,000 records of ordinary length. */
  private static final int MAX_BYTES = 64 << 20;

  private static final int CHECKSUM_DIGITS = 8;

  /** The text is there if every line of it is sound, and more lines may be added to it. */
  record Contents(Map<String, List<byte[]>> tables, int damagedLines, Optional<byte[]> wholeText) {}

  private RecordFormat() {}

  static byte[] encodeFile(Map<String, List<byte[]>> tables) {
    return encode(HEADER + '\n', tables);
  }

  /** Lines to add to a file. */
  static byte[] encode(Map<String, List<byte[]>> tables) {
    return encode("", tables);
  }

  /** That of their lines. */
  static long lengthOf(Map<String, List<byte[]>> tables) {
    long length = 0;
    for (Map.Entry<String, List<byte[]>> table : tables.entrySet()) {
      for (byte[] record : table.getValue()) {
        length +=
            table.getKey().length() + 4L * Math.ceilDiv(record.length, 3) + CHECKSUM_DIGITS + 3;
      }
    }
    return length;
  }

  private static byte[] encode(String head, Map<String, List<byte[]>> tables) {
    ByteBuffer text = ByteBuffer.allocate(Math.toIntExact(head.length() + lengthOf(tables)));
    text.put(head.getBytes(ISO_8859_1));
    tables.forEach((table, records) -> {
      byte[] name = table.getBytes(ISO_8859_1);
      for (byte[] record : records) {
        byte[] data = Base64.getEncoder().encode(record);
        text.put(name).put((byte) ' ').put(data).put((byte) ' ');
        text.put(checksum(name, data)).put((byte) '\n');
      }
    });
    return text.array();
  }

  /** A node reads thousands of lines before it can start, so no line is made into a string. */
  static Contents read(Path file) throws IOException {
    if (Files.size(file) > MAX_BYTES) {
      throw new IOException("it is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    byte[] text = Files.readAllBytes(file);
    int end = endOfLine(text, 0);
    boolean lacksHeader = text.length > 0 && !HEADER.equals(new String(text, 0, end, ISO_8859_1));
    Map<String, List<byte[]>> tables = new LinkedHashMap<>();
    int damaged = lacksHeader ? 1 : 0;
    byte[] name = null;
    List<byte[]> table = new ArrayList<>();
    for (int start = lineAfter(text, end); start < text.length; start = lineAfter(text, end)) {
      end = endOfLine(text, start);
      int first = spaceIn(text, start, end);
      int second = spaceIn(text, first + 1, end);
      if (second >= end) {
        damaged++;
        continue;
      }
      byte[] claimed = Arrays.copyOfRange(text, start, first);
      byte[] data = Arrays.copyOfRange(text, first + 1, second);
      if (!Arrays.equals(checksum(claimed, data), 0, CHECKSUM_DIGITS, text, second + 1, end)) {
        damaged++;
        continue;
      }
      if (!Arrays.equals(name, claimed)) {
        name = claimed;
        table = tables.computeIfAbsent(new String(name, ISO_8859_1), _ -> new ArrayList<>());
      }
      table.add(decode(data));
    }
    if (lacksHeader && tables.isEmpty()) {
      throw new IOException("it does not begin with '" + HEADER + "'");
    }
    boolean isWhole = damaged == 0 && end < text.length && text[end] == '\n';
    return new Contents(tables, damaged, isWhole ? Optional.of(text) : Optional.empty());
  }

  private static int endOfLine(byte[] text, int from) {
    int at = from;
    while (at < text.length && text[at] != '\n' && text[at] != '\r') {
      at++;
    }
    return at;
  }

  private static int lineAfter(byte[] text, int end) {
    return end + 1 < text.length && text[end] == '\r' && text[end + 1] == '\n' ? end + 2 : end + 1;
  }

  /** The end or beyond it, if there is none. */
  private static int spaceIn(byte[] text, int from, int end) {
    int at = from;
    while (at < end && text[at] != ' ') {
      at++;
    }
    return at;
  }

  private static byte[] decode(byte[] data) throws IOException {
    try {
      return Base64.getDecoder().decode(data);
    } catch (IllegalArgumentException e) {
      throw new IOException("a record is not base64", e);
    }
  }

  /** Each update is a call to C, which costs more than the copy that saves one. */
  private static byte[] checksum(byte[] table, byte[] data) {
    byte[] both = Arrays.copyOf(table, table.length + data.length);
    System.arraycopy(data, 0, both, table.length, data.length);
    CRC32 crc = new CRC32();
    crc.update(both);
    return HexFormat.of().toHexDigits((int) crc.getValue()).getBytes(ISO_8859_1);
  }
}
