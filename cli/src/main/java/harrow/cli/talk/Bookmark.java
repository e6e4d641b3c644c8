package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;

/**
 * The file in which {@code harrow sub --resume} keeps its cursor. The first line fits one sector,
 * and is written over the last. So a crash leaves the old one or the new, and a full disk still
 * takes it.
 *
 * <p>A long cursor is cut at a plus sign. Its rest only prevents repeats, and follows with a
 * checksum.
 */
final class Bookmark implements AutoCloseable {
  private static final int SECTOR_BYTES = 512;

  private final FileChannel channel;
  private final String found;
  private int width;
  private boolean hasRest;
  private boolean unsynced;

  Bookmark(Path file) throws IOException {
    found = Files.exists(file) ? cursorIn(Files.readString(file, ISO_8859_1)) : "";
    channel = FileChannel.open(file, CREATE, WRITE);
    width = Math.clamp(channel.size() - 1, 1, SECTOR_BYTES - 1);
    hasRest = channel.size() > SECTOR_BYTES;
    if (channel.size() == 0) {
      write("");
    }
    DirectorySync.force(file.toAbsolutePath().resolveSibling(""));
  }

  /** Any other file is returned whole, for the node to refuse before it is overwritten. */
  private static String cursorIn(String text) {
    if (text.indexOf('\n') != SECTOR_BYTES - 1) {
      return text.strip();
    }
    String[] lines = text.split("\n", 3);
    String rest = lines[1].split(" ", 2)[0];
    return lines[0].strip() + (lines[1].equals(withChecksum(rest)) ? rest : "");
  }

  private static String withChecksum(String rest) {
    CRC32 sum = new CRC32();
    sum.update(rest.getBytes(ISO_8859_1));
    return rest + " " + sum.getValue();
  }

  /** The cursor that an earlier run left, or an empty one. */
  String found() {
    return found;
  }

  /** It outlasts this process at once, and a power cut after the next {@link #sync}. */
  synchronized void write(String cursor) throws IOException {
    int cut =
        cursor.length() < SECTOR_BYTES
            ? cursor.length()
            : cursor.lastIndexOf('+', SECTOR_BYTES - 1);

    String rest = cursor.substring(cut);
    width = rest.isEmpty() ? Math.max(width, cut) : SECTOR_BYTES - 1;
    writeLine(cursor.substring(0, cut) + " ".repeat(width - cut), 0);
    unsynced = true;
    if (!rest.isEmpty()) {
      try {
        writeLine(withChecksum(rest), SECTOR_BYTES);
      } catch (IOException _) {
        // On a full disk it is better to go on, and repeat some messages later.
      }
    } else if (hasRest) {
      channel.truncate(SECTOR_BYTES);
    }
    hasRest = !rest.isEmpty();
  }

  private void writeLine(String line, int offset) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap((line + "\n").getBytes(ISO_8859_1));
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }

  synchronized void sync() throws IOException {
    if (unsynced) {
      unsynced = false;
      channel.force(false);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (channel) {
      sync();
    }
  }
}
