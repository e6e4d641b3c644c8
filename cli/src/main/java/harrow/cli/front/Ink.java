package harrow.cli.front;

import java.io.Console;

/** Colour, on a terminal only. */
public enum Ink {
  GOOD(32),
  WARN(33),
  BAD(31),
  NOTE(36),
  BOLD(1),
  FAINT(2);

  private static final boolean COLOUR =
      onTerminal()
          && System.getenv().getOrDefault("NO_COLOR", "").isEmpty()
          && !"dumb".equals(System.getenv("TERM"));

  private final int code;

  Ink(int code) {
    this.code = code;
  }

  public String on(String text) {
    return COLOUR ? "\033[" + code + "m" + text + "\033[0m" : text;
  }

  /** Returns whether a person is at both standard input and standard output. */
  public static boolean onTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Returns how many columns the text takes, its colours aside. */
  public static int width(String text) {
    return text.replaceAll("\033\\[\\d+m", "").length();
  }
}
