package harrow.node.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the commits of a write-ahead log that SQLite will pass over, since it takes the first
 * damaged frame for the end. Only a log of the store's format 3 or earlier has several. It only
 * reads, so it works on a full or read-only disk too. The offsets and the checksum are those of
 * SQLite's documented format.
 */
final class LogCheck {
  private static final int HEADER_BYTES = 32;
  private static final int SALT_AT = 16;
  private static final int SUM_AT = 24;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int FRAME_COMMIT_AT = 4;
  private static final int FRAME_SALT_AT = 8;
  private static final int FRAME_SUM_AT = 16;

  private final ByteBuffer header;
  private int first;
  private int second;

  private LogCheck(ByteBuffer header) {
    this.header = header;
  }

  /** Each commit is synced before the next is written, so a crash loses at most one. */
  static int lostCommits(Path log, int pageBytes) throws IOException {
    try (InputStream in = Files.newInputStream(log)) {
      byte[] header = in.readNBytes(HEADER_BYTES);
      return header.length < HEADER_BYTES
          ? 0
          : new LogCheck(ByteBuffer.wrap(header)).count(in, pageBytes);
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private int count(InputStream in, int pageBytes) throws IOException {
    add(header.slice(0, SUM_AT));
    boolean isSound = isSumAt(header, SUM_AT);
    // Frames with another salt are left from an earlier log. Either copy of it may be damaged.
    Set<Integer> salts = new HashSet<>();
    int lost = 0;
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + pageBytes);
    while (in.readNBytes(frame.array(), 0, frame.capacity()) == frame.capacity()) {
      if (salts.isEmpty()) {
        salts.add(header.getInt(SALT_AT));
        salts.add(frame.getInt(FRAME_SALT_AT));
      }
      add(frame.slice(0, FRAME_SALT_AT));
      add(frame.slice(FRAME_HEADER_BYTES, pageBytes));
      isSound &=
          frame.getLong(FRAME_SALT_AT) == header.getLong(SALT_AT) && isSumAt(frame, FRAME_SUM_AT);
      if (!isSound
          && frame.getInt(FRAME_COMMIT_AT) != 0
          && salts.contains(frame.getInt(FRAME_SALT_AT))) {
        lost++;
      }
    }
    return lost;
  }

  private void add(ByteBuffer words) {
    words.order((header.getInt(0) & 1) == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    while (words.hasRemaining()) {
      first += words.getInt() + second;
      second += words.getInt() + first;
    }
  }

  private boolean isSumAt(ByteBuffer bytes, int offset) {
    return bytes.getInt(offset) == first && bytes.getInt(offset + Integer.BYTES) == second;
  }
}
