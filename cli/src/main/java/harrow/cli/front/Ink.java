package harrow.cli.front;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Colour, on a terminal only. */
public enum Ink {
  GOOD(32),
  WARN(33),
  BAD(31),
  NOTE(36),
  BOLD(1),
  FAINT(2);

  private static final boolean COLOUR =
      writesToTerminal()
          && System.getenv().getOrDefault("NO_COLOR", "").isEmpty()
          && !"dumb".equals(System.getenv("TERM"));

  private final int code;

  Ink(int code) {
    this.code = code;
  }

  /** The text loses any escapes of its own. */
  public String on(String text) {
    String plain = Words.plain(text);
    return COLOUR ? "\033[" + code + "m" + plain + "\033[0m" : plain;
  }

  /** Returns whether a person is at both standard input and standard output. */
  public static boolean onTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Returns whether standard output is a terminal, whatever the input is. */
  public static boolean writesToTerminal() {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString();
      return device.matches("/dev/(pts/|tty|console|hvc).*") || onTerminal();
    } catch (IOException withoutProc) {
      return onTerminal();
    }
  }

  /** Returns how many columns the text takes, its colours aside. */
  public static int width(String text) {
    return text.replaceAll("\033\\[\\d+m", "").length();
  }
}
