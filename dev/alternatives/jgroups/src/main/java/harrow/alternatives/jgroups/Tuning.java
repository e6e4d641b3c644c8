package harrow.alternatives.jgroups;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The settings that depend on the network, from a file in tunings/. */
record Tuning(Properties values) {
  /** How members come by the group's key. */
  enum Keying {
    /** The coordinator puts it in the view, sealed for each member. */
    RSA,
    /** Members fetch it from the coordinator, so views stay small. */
    DH,
    /** All have it beforehand, and it never changes: the best case for speed, and no secrecy. */
    FIXED
  }

  static Tuning read(Path file) throws IOException {
    Properties values = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      values.load(reader);
    }
    return new Tuning(values);
  }

  int get(String key) {
    String value = values.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException("the tuning lacks " + key);
    }
    return Integer.parseInt(value);
  }

  Keying keying() {
    return Keying.valueOf(values.getProperty("keying"));
  }
}
