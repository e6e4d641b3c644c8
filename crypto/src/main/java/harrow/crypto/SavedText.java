package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The one reader of files that people type, paste or save. */
public final class SavedText {
  /** Unicode's replacement character. */
  public static final String UNREADABLE = "\uFFFD";

  /** Far more than anybody types, and little enough that a wrong file is refused at once. */
  private static final int MAX_BYTES = 16 << 20;

  private static final Pattern LOOKALIKE = Pattern.compile("[\\p{Zs}\\p{Cf}\\p{Pi}\\p{Pf}&&[^ ]]");

  private SavedText() {}

  /**
   * Returns a UTF-8 file's text, with no byte-order mark, and with {@code \n} between its lines.
   *
   * @throws IOException with one line that names the file and the cause
   */
  public static String read(Path file) throws IOException {
    return read(file, MAX_BYTES);
  }

  static String read(Path file, int maxBytes) throws IOException {
    ByteBuffer bytes = bytesOf(file, maxBytes);
    try {
      return inLines(UTF_8.newDecoder().decode(bytes));
    } catch (CharacterCodingException e) {
      long line =
          1 + IntStream.range(0, bytes.position()).filter(i -> bytes.get(i) == '\n').count();
      throw new IOException(file + " is not UTF-8 text at line " + line + ": save it as UTF-8", e);
    }
  }

  /**
   * The same for a file of which only parts are used. What is not UTF-8 becomes {@link
   * #UNREADABLE}, which the caller must refuse in those parts.
   */
  public static String readMarkingUnreadable(Path file) throws IOException {
    return inLines(UTF_8.decode(bytesOf(file, MAX_BYTES)));
  }

  private static ByteBuffer bytesOf(Path file, int maxBytes) throws IOException {
    ByteBuffer bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = ByteBuffer.wrap(in.readNBytes(maxBytes + 1));
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + reason(e), e);
    }
    if (bytes.limit() > maxBytes) {
      throw new IOException(file + " is too large: the limit is " + (maxBytes >> 10) + " KiB");
    }
    return bytes;
  }

  private static String inLines(CharSequence text) {
    // Files that were joined with cat have a mark at the start of each part.
    return text.toString().replaceAll("\r\n?", "\n").replaceAll("(?m)^\uFEFF+", "");
  }

  /**
   * Returns a line, counted from 1, for a parser's complaint. The spaces and quotation marks that
   * word processors put in are spelled out, since they look like the right ones.
   */
  public static String quote(String text, int line) {
    String shown = text.lines().skip(Math.max(0, line - 1)).findFirst().orElse("");
    return LOOKALIKE
        .matcher("'%.120s'".formatted(shown))
        .replaceAll(found -> "<" + Character.getName(found.group().codePointAt(0)) + ">");
  }

  public static String reason(IOException e) {
    return switch (e) {
      case NoSuchFileException _ -> "no such file";
      case AccessDeniedException _ -> "permission denied";
      case FileAlreadyExistsException other -> other.getFile() + " is not a directory";
      case FileSystemException other when other.getReason() != null -> other.getReason();
      default -> String.valueOf(e.getMessage());
    };
  }
}
