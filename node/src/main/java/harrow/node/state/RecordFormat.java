package harrow.node.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  record Contents(Map<String, List<byte[]>> tables, int damagedLines) {}

  private RecordFormat() {}

  static byte[] encodeFile(Map<String, List<byte[]>> tables) {
    return encode(new StringBuilder(HEADER).append('\n'), tables);
  }

  /** Lines to add to a file. */
  static byte[] encode(Map<String, List<byte[]>> tables) {
    return encode(new StringBuilder(), tables);
  }

  private static byte[] encode(StringBuilder text, Map<String, List<byte[]>> tables) {
    tables.forEach((table, records) -> {
      for (byte[] record : records) {
        String data = Base64.getEncoder().encodeToString(record);
        text.append(table)
            .append(' ')
            .append(data)
            .append(' ')
            .append(checksum(table, data))
            .append('\n');
      }
    });
    return text.toString().getBytes(ISO_8859_1);
  }

  static Contents read(Path file) throws IOException {
    if (Files.size(file) > MAX_BYTES) {
      throw new IOException("it is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
      boolean lacksHeader = in.readLine() instanceof String header && !header.equals(HEADER);
      Map<String, List<byte[]>> tables = new LinkedHashMap<>();
      int damaged = lacksHeader ? 1 : 0;
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        String[] words = line.split(" ", 3);
        if (words.length == 3 && words[2].equals(checksum(words[0], words[1]))) {
          tables
              .computeIfAbsent(words[0], _ -> new ArrayList<>())
              .add(Base64.getDecoder().decode(words[1]));
        } else {
          damaged++;
        }
      }
      if (lacksHeader && tables.isEmpty()) {
        throw new IOException("it does not begin with '" + HEADER + "'");
      }
      return new Contents(tables, damaged);
    } catch (IllegalArgumentException e) {
      throw new IOException("a record is not base64", e);
    }
  }

  private static String checksum(String table, String data) {
    CRC32 crc = new CRC32();
    crc.update(table.getBytes(ISO_8859_1));
    crc.update(data.getBytes(ISO_8859_1));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
