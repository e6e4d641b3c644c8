package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;

class TerminalScreenTest {
  @Test
  void aLineForAClosedTerminalDoesNotCountAsShown() throws IOException {
    OutputStream out = OutputStream.nullOutputStream();
    try (ChatScreen screen =
        new TerminalScreen(new DumbTerminal(InputStream.nullInputStream(), out))) {
      screen.print("shown");
      assertThat(screen.isSound()).isTrue();

      out.close();
      screen.print("lost");
      assertThat(screen.isSound()).isFalse();
    }
  }
}
