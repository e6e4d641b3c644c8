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

class SpoolTest {
  @Test
  @Timeout(60)
  void whatNobodyReadsIsBoundedAndCounted() throws IOException {
    Pipe pipe = Pipe.open();
    try (var in = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
      Spool spool = new Spool(new PrintStream(Channels.newOutputStream(pipe.sink()), true, UTF_8));
      for (int i = 0; i < 10_000; i++) {
        spool.println("x".repeat(1000));
      }

      long written = 0;
      long lost = 0;
      while (written + lost < 10_000) {
        String line = in.readLine();
        written += line.startsWith("x") ? 1 : 0;
        lost += line.startsWith("x") ? 0 : Long.parseLong(line.replaceAll("\\D", ""));
      }
      assertThat(written + lost).isEqualTo(10_000);
      assertThat(written).isLessThan(3000);
    }
  }
}
