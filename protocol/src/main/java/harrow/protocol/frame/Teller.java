package harrow.protocol.frame;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** A device that has passed on who is missing, and may have made that up (T12). */
public record Teller(String name, int generation) {
  /** A list that is this long stands for anybody. */
  public static final int MAX_IN_FRAME = 32;

  void write(Writer out) {
    out.text(name).number(generation);
  }

  static Teller read(Reader in) {
    return new Teller(in.text(), in.upTo(Integer.MAX_VALUE));
  }
}
