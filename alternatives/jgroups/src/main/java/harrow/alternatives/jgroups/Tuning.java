package harrow.alternatives.jgroups;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The settings that depend on the network, from a file in tunings/. */
record Tuning(Properties values) {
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

  boolean has(String key) {
    return values.containsKey(key);
  }
}
