package harrow.cli.talk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The file in which {@code harrow sub --resume} keeps its cursor. */
record Bookmark(Path file) {
  /** It is empty if there is none yet. */
  String read() throws IOException {
    try {
      return Files.readString(file).strip();
    } catch (NoSuchFileException _) {
      write("");
      return "";
    }
  }

  /** A kill leaves the old cursor or the new, and never half of one. */
  void write(String cursor) throws IOException {
    Path next = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), cursor + "\n");
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
