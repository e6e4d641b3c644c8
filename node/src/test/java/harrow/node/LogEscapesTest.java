package harrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogEscapesTest {
  @Test
  @Timeout(60)
  void aNameCanNeitherForgeALineNorDriveATerminal() throws IOException {
    Pipe pipe = Pipe.open();
    try (var out = new PrintStream(Channels.newOutputStream(pipe.sink()), true, UTF_8);
        var in = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
      new Log(out).unlisted("ops", "eve\033[2J\u009b8m\nstopped");
      assertThat(in.readLine()).contains("device=eve?[2J?8m?stopped: ");
    }
  }
}
