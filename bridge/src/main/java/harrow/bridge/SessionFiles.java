package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.bridge.SavedSession.Moment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A directory with one file for each stored session, one for the cursors of kept messages, one for
 * the ids of those that were passed on, one for the retained topics, and the {@link
 * SharedPayloads}. One bridge holds it at a time.
 */
final class SessionFiles implements AutoCloseable {
  private static final String CURSORS = "cursors";

  private static final String PASSED_ON = "passed-on";

  private static final String RETAINED = "retained";

  private final Path directory;
  private final FileChannel lock;
  private final boolean withPayloads;

  /** For each session's file, the shared payloads that it may need. */
  private final Map<Path, String> needs = new HashMap<>();

  SessionFiles(StatePlace place) throws IOException {
    Path state = place.directory();
    withPayloads = place.chosen();
    directory = state.resolve("mqtt-sessions");
    try {
      Files.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    } catch (IOException e) {
      throw new IOException("cannot keep sessions in " + directory + " (" + e + ")", e);
    }
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another bridge is using " + state + ": choose another --state");
    }
  }

  /** A file that cannot be read is set aside, and its client begins a new session. */
  List<SavedSession> read(Moment now, Consumer<String> log) throws IOException {
    List<SavedSession> sessions = new ArrayList<>();
    Map<List<?>, Publication> shared = new HashMap<>();
    Map<String, List<byte[]>> payloads = new HashMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.json")) {
      for (Path file : files) {
        try {
          sessions.add(
              SavedSession.decode(
                  Checksums.read(file), now, name -> readPayloads(name, file, payloads), shared));
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
          Path aside = Files.move(file, Path.of(file + ".unreadable"), ATOMIC_MOVE);
          log.accept("a session cannot be read, and is now " + aside + ": " + e.getMessage());
        }
      }
    }
    return sessions;
  }

  private List<byte[]> readPayloads(String name, Path session, Map<String, List<byte[]>> read)
      throws IOException {
    needs.put(session, name);
    List<byte[]> envelopes = read.get(name);
    if (envelopes == null) {
      envelopes = SharedPayloads.decode(Checksums.read(directory.resolve(name)));
      read.put(name, envelopes);
    }
    return envelopes;
  }

  /** Each file is whole after a crash, and all are synced when this returns. */
  void write(List<SavedSession> changed, Collection<String> ended, Moment now) throws IOException {
    for (String clientId : ended) {
      Files.deleteIfExists(fileOf(clientId));
      needs.remove(fileOf(clientId));
    }
    try {
      write(
          withPayloads ? changed : changed.stream().map(SavedSession::withoutPayloads).toList(),
          now);
    } finally {
      sync(directory);
      deleteNeedlessPayloads();
    }
  }

  private void write(List<SavedSession> sessions, Moment now) throws IOException {
    SharedPayloads payloads = new SharedPayloads(sessions);
    if (!payloads.isEmpty()) {
      replace(directory.resolve(payloads.name()), payloads.encode());
      sync(directory);
    }
    for (SavedSession session : sessions) {
      replace(fileOf(session.clientId()), session.encode(now, payloads));
      needs.put(fileOf(session.clientId()), payloads.isNeededBy(session) ? payloads.name() : "");
    }
  }

  private void deleteNeedlessPayloads() throws IOException {
    Set<String> needed = Set.copyOf(needs.values());
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + SharedPayloads.SUFFIX)) {
      for (Path file : files) {
        if (!needed.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }

  Map<String, String> readCursors(Consumer<String> log) {
    Path file = directory.resolve(CURSORS);
    try {
      return Files.exists(file) ? SavedCursors.decode(Checksums.read(file)) : Map.of();
    } catch (IOException e) {
      log.accept(
          "sessions may have missed kept messages, since %s cannot be read: %s"
              .formatted(file, e.getMessage()));
      return Map.of();
    }
  }

  /**
   * It must follow {@link #write}. A crash may leave the older cursors, which only repeat messages.
   */
  void writeCursors(Map<String, String> cursors) throws IOException {
    replace(directory.resolve(CURSORS), SavedCursors.encode(cursors));
  }

  String readPassedOn(Consumer<String> log) {
    return readText(PASSED_ON, "sessions may get kept messages twice", log);
  }

  /** It must follow {@link #write}, or a crash could rule out a message that no session has. */
  void writePassedOn(String ids) throws IOException {
    replace(directory.resolve(PASSED_ON), ids.getBytes(UTF_8));
  }

  List<String> readRetained(Consumer<String> log) {
    return readText(RETAINED, "sessions may miss clearings", log).lines().toList();
  }

  private String readText(String name, String harm, Consumer<String> log) {
    Path file = directory.resolve(name);
    try {
      return Files.exists(file) ? new String(Checksums.read(file), UTF_8) : "";
    } catch (IOException e) {
      log.accept("%s, since %s cannot be read: %s".formatted(harm, file, e));
      return "";
    }
  }

  /** It must follow {@link #write}, so that no clearing is forgotten before a session has it. */
  void writeRetained(List<String> topics) throws IOException {
    replace(directory.resolve(RETAINED), String.join("\n", topics).getBytes(UTF_8));
  }

  private void replace(Path file, byte[] bytes) throws IOException {
    Path draft = directory.resolve("draft");
    Files.write(draft, bytes, CREATE, TRUNCATE_EXISTING, WRITE);
    Files.write(draft, Checksums.lineFor(bytes), APPEND);
    sync(draft);
    Files.move(draft, file, ATOMIC_MOVE);
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** A client's id may be any text, of any length. */
  private Path fileOf(String clientId) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(clientId.getBytes(UTF_8));
      return directory.resolve(HexFormat.of().formatHex(hash) + ".json");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
