package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file in which {@code harrow sub --resume} keeps its cursor. A cursor fits one sector, and is
 * written over the last. So a crash leaves the old one or the new, and a full disk still takes it.
 */
final class Bookmark implements AutoCloseable {
  private final FileChannel channel;
  private final String found;
  private long width;
  private boolean unsynced;

  Bookmark(Path file) throws IOException {
    found = Files.exists(file) ? Files.readString(file).strip() : "";
    channel = FileChannel.open(file, CREATE, WRITE);
    width = Math.max(1, channel.size() - 1);
    write(found);
    DirectorySync.force(file.toAbsolutePath().resolveSibling(""));
  }

  /** The cursor that an earlier run left, or an empty one. */
  String found() {
    return found;
  }

  /** It outlasts this process at once, and a power cut after the next {@link #sync}. */
  synchronized void write(String cursor) throws IOException {
    width = Math.max(width, cursor.length());
    String line = cursor + " ".repeat((int) width - cursor.length()) + "\n";
    ByteBuffer bytes = ByteBuffer.wrap(line.getBytes(UTF_8));
    while (bytes.hasRemaining()) {
      channel.write(bytes, bytes.position());
    }
    unsynced = true;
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
