package harrow.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedValuesTest {
  /** B2773. */
  @Test
  void aConflictWithItsAuthorsOwnLaterValueIsRecordedOnce(@TempDir Path dir) throws IOException {
    for (int run = 0; run < 2; run++) {
      try (Recorder recorder = new Recorder(dir, "ops", () -> 1000)) {
        recorder.on(new Event.Connected("hq"));
        recorder.on(new StoreEvent.Changed(value("2", "open")));
        recorder.on(new StoreEvent.Conflict(value("1", "closed"), new Stamp("2")));
      }
    }
    assertThat(Files.readString(dir.resolve(RecordFile.NAME)))
        .containsOnlyOnce("open")
        .containsOnlyOnce("closed");
  }

  private static Value value(String stamp, String text) {
    return new Value(
        "ops", "ford", new Stamp(stamp), "ben", false, new Payload.Text(text), Optional.empty());
  }
}
