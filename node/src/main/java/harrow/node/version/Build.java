package harrow.node.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What tells this build from others. See journal/build-versions.md. */
public final class Build {
  /** The release, a plus sign, and a hash of the sources, such as {@code 0.2.0+3fa9c2d41b07}. */
  public static final String VERSION = read();

  private Build() {}

  private static String read() {
    try {
      return new String(Resources.read(Build.class, "version.txt").orElseThrow(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
