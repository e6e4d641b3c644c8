package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;

class TerminalScreenTest {
  @Test
  void aLineForAClosedTerminalDoesNotCountAsShown() throws IOException {
    OutputStream out = OutputStream.nullOutputStream();
    try (ChatScreen screen =
        new TerminalScreen(new DumbTerminal(InputStream.nullInputStream(), out))) {
      List<String> shown = new ArrayList<>();
      screen.printKept(Optional.of("shown"), () -> shown.add("shown"));

      out.close();
      screen.printKept(Optional.of("lost"), () -> shown.add("lost"));
      assertThat(shown).containsExactly("shown");
    }
  }
}
