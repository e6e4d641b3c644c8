package harrow.cli.talk;

import harrow.cli.front.Ink;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Where a chat is typed and shown. */
interface ChatScreen extends AutoCloseable {
  static ChatScreen open() throws IOException {
    return Ink.onTerminal() ? new TerminalScreen() : new Piped();
  }

  /** Returns the next line typed, or nothing when the person is leaving. */
  Optional<String> read();

  /** Adds a line to the transcript. */
  void print(String line);

  /** Whether all that was printed has been written. */
  default boolean isSound() {
    return !System.out.checkError();
  }

  /** Replaces the lines that tell of this moment. */
  void showLive(List<String> lines);

  @Override
  void close() throws IOException;

  /** A pipe cannot take back a line, so it gets only the transcript. */
  final class Piped implements ChatScreen {
    @Override
    public Optional<String> read() {
      return Optional.ofNullable(IO.readln());
    }

    @Override
    public void print(String line) {
      System.out.println(line);
    }

    @Override
    public void showLive(List<String> lines) {}

    @Override
    public void close() {}
  }
}
