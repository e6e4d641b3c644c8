package harrow.lab.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Writes each fault's classes under DIRECTORY/FAULT, for {@code lab/scripts/planted-for-real}. */
final class Export {
  private Export() {}

  static void main(String[] directory) throws IOException {
    for (Fault fault : Fault.values()) {
      for (Map.Entry<String, byte[]> type : Editor.compile(fault.edits).entrySet()) {
        Path file = Path.of(directory[0], fault.name(), type.getKey().replace('.', '/') + ".class");
        Files.createDirectories(file.getParent());
        Files.write(file, type.getValue());
      }
    }
  }
}
