package harrow.web.people;

import io.nayuki.qrcodegen.QrCode;

/** A QR code, drawn for a terminal or for paper. */
public final class Qr {
  /** The quiet zone that the standard asks for, in modules. */
  private static final int MARGIN = 4;

  private static final String BLACK_ON_WHITE = "\033[38;5;16;48;5;231m";
  private static final String RESET = "\033[0m";

  private final QrCode code;

  public Qr(String text) {
    code = QrCode.encodeText(text, QrCode.Ecc.LOW);
  }

  /** Two modules to a character. It sets its own colours, since some cameras fail on a negative. */
  public String forTerminal() {
    StringBuilder out = new StringBuilder();
    for (int y = -MARGIN; y < code.size + MARGIN; y += 2) {
      out.append(BLACK_ON_WHITE);
      for (int x = -MARGIN; x < code.size + MARGIN; x++) {
        out.append(
            " ▀▄█".charAt((code.getModule(x, y) ? 1 : 0) + (code.getModule(x, y + 1) ? 2 : 0)));
      }
      out.append(RESET).append('\n');
    }
    return out.toString();
  }

  public String svg() {
    StringBuilder modules = new StringBuilder();
    for (int y = 0; y < code.size; y++) {
      for (int x = 0; x < code.size; x++) {
        if (code.getModule(x, y)) {
          modules.append("M" + (x + MARGIN) + "," + (y + MARGIN) + "h1v1h-1z");
        }
      }
    }
    return """
    <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %1$s %1$s" shape-rendering="crispEdges">
    <rect width="%1$s" height="%1$s" fill="#fff"/><path d="%2$s"/></svg>
    """
        .formatted(code.size + 2 * MARGIN, modules);
  }
}
