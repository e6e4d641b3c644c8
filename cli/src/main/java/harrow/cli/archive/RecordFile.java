package harrow.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import harrow.crypto.DirectorySync;
import harrow.crypto.Names;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import harrow.store.kept.MessageId;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A record's one file, which has an object of JSON to a line and only grows. A line counts once its
 * newline is there.
 */
final class RecordFile implements Closeable {
  static final int FORMAT = 1;

  static final String NAME = "record.jsonl";
  private static final int BLOCK_BYTES = 64 << 10;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Where a line lies. */
  record Place(long offset, int bytes) {}

  interface Reader {
    /** The line is null if it is damaged. */
    void take(@Nullable ObjectNode line, Place place) throws IOException;
  }

  final Path directory;
  private final FileChannel channel;

  private RecordFile(Path directory, FileChannel channel) {
    this.directory = directory;
    this.channel = channel;
  }

  static RecordFile toRead(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(NAME)) || Files.isRegularFile(directory)) {
      throw new IOException(directory + " holds no record: give the --out of `harrow archive`");
    }
    return new RecordFile(directory, FileChannel.open(directory.resolve(NAME), READ));
  }

  /** Reads all that it has, and cuts off a line that a kill has left unfinished. */
  static RecordFile toAppend(Path directory, Reader reader) throws IOException {
    createPrivate(directory);
    RecordFile file =
        new RecordFile(directory, openPrivate(directory.resolve(NAME), CREATE, READ, WRITE));
    try {
      if (file.channel.tryLock() == null) {
        throw new IOException("another `harrow archive` is recording in " + directory);
      }
      long end = file.read(reader);
      file.channel.truncate(end).position(end);
      DirectorySync.force(directory);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** One that exists keeps its mode, since it may hold other things too. */
  static void createPrivate(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = directory.toAbsolutePath().resolveSibling("");
      TextFiles.createDirectories(parent);
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DirectorySync.force(parent);
    }
  }

  static FileChannel openPrivate(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(
        file,
        Set.of(options),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Returns where the last whole line ends. */
  long read(Reader reader) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    long end = 0;
    for (long at = 0; channel.read(block.clear(), at) > 0; at += block.position()) {
      int from = 0;
      for (int i = 0; i < block.position(); i++) {
        if (block.get(i) == '\n') {
          line.write(block.array(), from, i - from);
          reader.take(parse(line.toByteArray()), new Place(end, line.size()));
          line.reset();
          from = i + 1;
          end = at + from;
        }
      }
      line.write(block.array(), from, block.position() - from);
    }
    return end;
  }

  ObjectNode at(Place place) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(place.bytes);
    for (int got = 1; got > 0 && bytes.hasRemaining(); ) {
      got = channel.read(bytes, place.offset + bytes.position());
    }
    return whole(bytes.array());
  }

  /** A line that has been read before. */
  ObjectNode whole(byte[] bytes) throws IOException {
    if (!(parse(bytes) instanceof ObjectNode line)) {
      throw new IOException(this + " has changed while it was read");
    }
    return line;
  }

  private @Nullable ObjectNode parse(byte[] bytes) throws IOException {
    ObjectNode line;
    try {
      line = JSON.readTree(bytes) instanceof ObjectNode object ? object : null;
    } catch (IOException damaged) {
      return null;
    }
    if (line != null && line.path("format").asInt() > FORMAT) {
      throw new IOException(this + " was written by a later version of Harrow");
    }
    return line != null && line.has("event") && line.has("at_ms") && canNameItsFile(line)
        ? line
        : null;
  }

  /** A file's copy is named by its message's id, which must lead nowhere else. */
  private static boolean canNameItsFile(ObjectNode line) {
    try {
      if (line.has("file")) {
        var _ = Names.checkNode(MessageId.parse(line.path("id").asText()).author());
      }
      return true;
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  void append(ObjectNode line) throws IOException {
    ByteBuffer bytes = UTF_8.encode(Json.line(line) + "\n");
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  void sync() throws IOException {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  private IOException cannotWrite(IOException cause) {
    return new IOException("cannot write " + this + ": " + SavedText.reason(cause), cause);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  @Override
  public String toString() {
    return directory.resolve(NAME).toString();
  }
}
