package harrow.cli.talk;

import harrow.client.Payload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads lines as bytes, not characters, so that a line in any encoding arrives as it was. */
final class InputLines {
  private final InputStream in;
  private final byte[] buffer = new byte[Payload.MAX_BYTES + 1];
  private int start;
  private int end;
  private boolean isFile;
  private boolean lacksNewline;

  InputLines(InputStream in) {
    this.in = in;
  }

  static InputLines ofStandardInput() {
    InputLines lines = new InputLines(System.in);
    lines.isFile = Files.isRegularFile(Path.of("/proc/self/fd/0"));
    return lines;
  }

  /**
   * Whether the input ended within the last line. Editors save files so, but a pipe also ends so
   * when its writer dies.
   */
  boolean mayBeCutShort() {
    return lacksNewline && !isFile;
  }

  /**
   * Returns the next line without its newline, or null at the end. Of a line that is too long for a
   * message it returns one byte more than would fit.
   */
  byte @Nullable [] next() throws IOException {
    int length = 0;
    do {
      int newline = newlineFrom(start + length);
      length = newline - start;
      if (newline < end) {
        return take(length, 1);
      }
    } while (length < buffer.length && fill());
    lacksNewline = length < buffer.length;
    return length == 0 ? null : take(length, 0);
  }

  private int newlineFrom(int from) {
    int at = from;
    while (at < end && buffer[at] != '\n') {
      at++;
    }
    return at;
  }

  private byte[] take(int length, int skipped) {
    byte[] line = Arrays.copyOfRange(buffer, start, start + length);
    start += length + skipped;
    return line;
  }

  /** Returns false at the end of the input. */
  private boolean fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    int count = in.read(buffer, end, buffer.length - end);
    end += Math.max(0, count);
    return count >= 0;
  }
}
