package harrow.node.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** What tells this build from others. See journal/build-versions.md. */
public final class Build {
  /** The release, a plus sign, and a hash of the sources, such as {@code 0.2.0+3fa9c2d41b07}. */
  public static final String VERSION = read();

  private Build() {}

  private static String read() {
    try (InputStream in = requireNonNull(Build.class.getResourceAsStream("version.txt"))) {
      return new String(in.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
