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

  /**
   * Adds a kept message's line, if it has one. The task runs once that and all before it has been
   * shown, and never if it could not be.
   */
  void printKept(Optional<String> line, Runnable whenShown);

  /** Waits until what has been printed has been shown. */
  default void finish() {}

  /** The same, but only briefly. */
  default void finishAtSignal() {}

  /** Replaces the lines that tell of this moment. */
  void showLive(List<String> lines);

  @Override
  void close() throws IOException;

  /** A pipe cannot take back a line, so it gets only the transcript. */
  final class Piped implements ChatScreen {
    private final Handover handover = new Handover(() -> {});
    private final Printer printer = new Printer(handover::give);
    private volatile boolean isFinishing;

    @Override
    public Optional<String> read() {
      return Optional.ofNullable(IO.readln());
    }

    @Override
    public synchronized void print(String line) {
      printer.line(line);
      printer.flush();
    }

    @Override
    public synchronized void printKept(Optional<String> line, Runnable whenShown) {
      if (!isFinishing) {
        line.ifPresent(printer::line);
        handover.give(printer.take(), whenShown);
      }
    }

    @Override
    public void finish() {
      isFinishing = true;
      handover.finish();
    }

    @Override
    public void finishAtSignal() {
      handover.finishAtSignal();
    }

    @Override
    public void showLive(List<String> lines) {}

    @Override
    public void close() {}
  }
}
