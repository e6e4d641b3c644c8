package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.KeptWords;

/** One line on standard error that shows how far a file has come. A script sees nothing of it. */
final class ProgressBar implements AutoCloseable {
  private static final int CELLS = 30;
  private static final String REWRITE = "\r\033[K";

  private final boolean shown = Ink.writesToTerminal();
  private String last = "";

  synchronized void show(String doing, long bytes, long total) {
    int full = total == 0 ? CELLS : Math.clamp(CELLS * bytes / total, 0, CELLS);
    String line =
        "[%s%s] %s of %s %s"
            .formatted(
                "#".repeat(full),
                "-".repeat(CELLS - full),
                KeptWords.size(bytes),
                KeptWords.size(total),
                doing);
    if (shown && !line.equals(last)) {
      last = line;
      System.err.print(REWRITE + line);
    }
  }

  @Override
  public synchronized void close() {
    System.err.print(last.isEmpty() ? "" : REWRITE);
  }
}
