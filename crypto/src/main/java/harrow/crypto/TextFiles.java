package harrow.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Set;

/**
 * The small text files of enrolment. Most are one line, a kind and base64, so that they survive
 * being pasted into a message.
 */
public final class TextFiles {
  static final String OWNER_ONLY = "rw-------";
  static final String PUBLIC = "rw-r--r--";

  private static final String PREFIX = "harrow-";
  private static final int MAX_LINE_BYTES = 4096;

  private TextFiles() {}

  static String kindOf(Path file) throws CredentialException {
    String word = words(file)[0];
    return word.startsWith(PREFIX) ? word.substring(PREFIX.length()) : "";
  }

  static byte[] readLine(Path file, String kind) throws CredentialException {
    String[] words = words(file);
    if (words.length != 2 || !words[0].equals(PREFIX + kind)) {
      throw new CredentialException(file + " is not a Harrow " + kind + " file");
    }
    try {
      return Base64.getDecoder().decode(words[1].replace(" ", ""));
    } catch (IllegalArgumentException e) {
      throw new CredentialException(
          file + " is damaged: what follows " + words[0] + " is cut short, or is not all base64");
    }
  }

  /** The first word and the rest. Mail wraps lines anywhere, and may put in no-break spaces. */
  private static String[] words(Path file) throws CredentialException {
    return read(file, MAX_LINE_BYTES).replaceAll("[\\h\\v]+", " ").strip().split(" ", 2);
  }

  static void writeLine(Path file, String kind, byte[] bytes, String mode)
      throws CredentialException {
    write(file, line(kind, bytes), mode);
  }

  /** Writes a secret. Of two commands that try at once, one fails. */
  static void createKey(Path file, String kind, byte[] bytes) throws CredentialException {
    put(file, line(kind, bytes), OWNER_ONLY, false);
  }

  private static String line(String kind, byte[] bytes) {
    return PREFIX + kind + " " + Base64.getEncoder().encodeToString(bytes) + "\n";
  }

  static String read(Path file, int maxBytes) throws CredentialException {
    try {
      return SavedText.read(file, maxBytes);
    } catch (IOException e) {
      throw new CredentialException(String.valueOf(e.getMessage()));
    }
  }

  /** Replaces the file whole or not at all. It is never readable beyond its mode, even briefly. */
  static void write(Path file, String text, String mode) throws CredentialException {
    put(file, text, mode, true);
  }

  /** Replaces a file of ASCII that only its owner may read, whole or not at all, and syncs it. */
  public static void writePrivate(Path file, String text) throws CredentialException {
    write(file, text, OWNER_ONLY);
  }

  /** The same for any bytes. */
  public static void writePrivate(Path file, byte[] bytes) throws CredentialException {
    writePrivate(file, new String(bytes, ISO_8859_1));
  }

  /** Replaces a file that anyone may read, whole or not at all, and syncs it. */
  public static void writePublic(Path file, byte[] bytes) throws CredentialException {
    write(file, new String(bytes, ISO_8859_1), PUBLIC);
  }

  /** Deletes what a killed writer has left in a directory, which may be a copy of a key. */
  public static void sweep(Path directory) throws IOException {
    try (DirectoryStream<Path> drafts = Files.newDirectoryStream(directory, ".[0-9]*.tmp")) {
      for (Path draft : drafts) {
        Files.deleteIfExists(draft);
      }
    }
  }

  /** Waits until no other process has that file, which it makes if need be. Closing frees it. */
  public static FileChannel lock(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(OWNER_ONLY)));
    try {
      channel.lock();
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static void put(Path file, String text, String mode, boolean replace)
      throws CredentialException {
    boolean placed = true;
    try {
      Path directory = file.toAbsolutePath().resolveSibling("");
      createDirectories(directory);
      Path draft = Files.createTempFile(directory, ".", ".tmp");
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        ByteBuffer bytes = ISO_8859_1.encode(text);
        while (bytes.hasRemaining()) {
          out.write(bytes);
        }
        out.force(true);
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(mode));
        if (replace) {
          Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } else {
          placed = placeIfAbsent(draft, file);
        }
      } finally {
        Files.deleteIfExists(draft);
      }
      try {
        DirectorySync.force(directory);
      } catch (IOException e) {
        if (placed && !replace) {
          // Nothing has used this key, and it would stop the next try.
          Files.delete(file);
        }
        throw e;
      }
    } catch (IOException e) {
      throw new CredentialException("cannot write " + file + ": " + SavedText.reason(e));
    }
    if (!placed) {
      throw new CredentialException(file + " exists, and a key is never overwritten");
    }
  }

  private static boolean placeIfAbsent(Path draft, Path file) throws IOException {
    try {
      try {
        Files.createLink(file, draft);
      } catch (FileSystemException noLinksHere) {
        // As on a FAT stick. The name is claimed first, which fails too if it is taken.
        Files.createFile(file);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      }
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    }
  }

  /** Makes a directory and those above it, so that they outlast a power cut. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      DirectorySync.force(parent);
    }
  }

  static CredentialException damaged(Path file) {
    return new CredentialException(file + " is damaged");
  }
}
