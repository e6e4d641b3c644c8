package harrow.node.settings;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a node's settings come from: its flags, and a file as it was when it was read. */
public record Source(Options flags, @Nullable Path file, Options inFile) {
  public static Source read(Options flags, @Nullable Path file) throws IOException {
    return new Source(flags, file, file == null ? flags : ConfigFile.read(file));
  }

  public Options options() {
    return flags.or(inFile);
  }
}
