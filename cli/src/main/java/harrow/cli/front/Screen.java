package harrow.cli.front;

/** Where a command with {@code --watch} shows each page that differs from the last. */
public final class Screen {
  private static final String CLEAR = "\033[2J";
  private static final String HOME = "\033[H";
  private static final String ERASE_LINE = "\033[K";
  private static final String ERASE_BELOW = "\033[J";

  private final boolean json;
  private String shown = "";

  public Screen(boolean json) {
    this.json = json;
  }

  public void show(String page) {
    if (page.equals(shown)) {
      return;
    }
    boolean first = shown.isEmpty();
    shown = page;
    if (Ink.writesToTerminal() && !json) {
      // Writing over the last page neither flickers nor fills the scrollback.
      String lines = (page + "\n").replace("\n", ERASE_LINE + "\n");
      System.out.print((first ? CLEAR : "") + HOME + lines + ERASE_BELOW);
    } else {
      System.out.println(first || json ? page : "\n" + page);
    }
  }
}
