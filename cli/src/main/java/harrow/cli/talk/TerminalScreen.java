package harrow.cli.talk;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.Reference;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.LineReaderImpl;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** A transcript that scrolls, above a few live lines and the line being typed. */
final class TerminalScreen implements ChatScreen {
  private static final String PROMPT = "> ";

  private final Terminal terminal;
  private final LineReaderImpl editor;
  private volatile String prompt = PROMPT;

  TerminalScreen() throws IOException {
    this(TerminalBuilder.builder().system(true).graphemeCluster(false).build());
  }

  TerminalScreen(Terminal terminal) throws IOException {
    this.terminal = terminal;
    editor = new LineReaderImpl(terminal, "harrow");
    editor.setOpt(LineReader.Option.ERASE_LINE_ON_FINISH);
    editor.setOpt(LineReader.Option.DISABLE_EVENT_EXPANSION);
    // There is nothing to complete, and a tab that vanished would join two numbers into one.
    Objects.requireNonNull(editor.getKeyMaps().get(LineReader.MAIN))
        .bind(new Reference(LineReader.SELF_INSERT), "\t");
    // Live lines can change between one readLine and the next.
    editor
        .getWidgets()
        .put(
            LineReader.CALLBACK_INIT,
            () -> {
              editor.setPrompt(prompt);
              return true;
            });
  }

  @Override
  public Optional<String> read() {
    try {
      return Optional.of(editor.readLine(prompt));
    } catch (EndOfFileException | UserInterruptException leaving) {
      return Optional.empty();
    }
  }

  @Override
  public void print(String line) {
    editor.printAbove(line);
  }

  @Override
  public void printKept(Optional<String> line, Runnable whenShown) {
    line.ifPresent(this::print);
    if (!terminal.writer().checkError()) {
      whenShown.run();
    }
  }

  @Override
  public void showLive(List<String> lines) {
    // JLine expands % in a prompt.
    prompt = (String.join("\n", lines) + "\n").replace("%", "%%") + PROMPT;
    try {
      editor.setPrompt(prompt);
      editor.callWidget(LineReader.REDISPLAY);
    } catch (IllegalStateException betweenLines) {
      // The next readLine draws it.
    }
  }

  @Override
  public void close() throws IOException {
    terminal.close();
  }
}
