package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookmarkTest {
  private static final String LONG = "e-7" + "+ana.f.1-2".repeat(200) + "+bo.f.1-2";

  @TempDir private Path directory;

  @Test
  void aCursorOfAnyLengthReplacesTheLast() throws IOException {
    assertThat(exchange(LONG + "+cy.f.1-2")).isEmpty();
    assertThat(exchange(LONG)).isEqualTo(LONG + "+cy.f.1-2");
    assertThat(exchange("e-8")).isEqualTo(LONG);
    assertThat(exchange("")).isEqualTo("e-8");
  }

  @Test
  void aTornRestIsLeftOut() throws IOException {
    exchange(LONG);
    Path file = directory.resolve("place");
    Files.writeString(file, Files.readString(file).replace("+bo.f.1-2", "+bo.f.1-9"));
    assertThat(exchange("")).isEqualTo("e-7" + "+ana.f.1-2".repeat(50));
  }

  /** Returns the cursor that was there. */
  private String exchange(String cursor) throws IOException {
    try (Bookmark bookmark = new Bookmark(directory.resolve("place"))) {
      bookmark.write(cursor);
      return bookmark.found();
    }
  }
}
