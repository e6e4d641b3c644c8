package harrow.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;

/** The last line of each of the {@link SessionFiles}. Those of earlier builds have none. */
final class Checksums {
  private static final String MARK = "\ncrc32 ";
  private static final int LINE_BYTES = MARK.length() + 8;

  private Checksums() {}

  static byte[] lineFor(byte[] content) {
    CRC32 sum = new CRC32();
    sum.update(content);
    return "%s%08x".formatted(MARK, sum.getValue()).getBytes(US_ASCII);
  }

  static byte[] read(Path file) throws IOException {
    byte[] all = Files.readAllBytes(file);
    int end = Math.max(0, all.length - LINE_BYTES);
    byte[] line = Arrays.copyOfRange(all, end, all.length);
    if (!new String(line, US_ASCII).startsWith(MARK)) {
      return all;
    }
    byte[] content = Arrays.copyOf(all, end);
    if (!Arrays.equals(line, lineFor(content))) {
      throw new IOException(file.getFileName() + " does not match its checksum");
    }
    return content;
  }
}
