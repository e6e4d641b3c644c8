package harrow.protocol.frame;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** Half of the hash of all that a member has delivered in a view (A1). */
public record Digest(long high, long low) {
  /** Of a view in which nothing was delivered. */
  public static final Digest NONE = new Digest(0, 0);

  void write(Writer out) {
    out.id(high).id(low);
  }

  public static Digest read(Reader in) {
    return new Digest(in.id(), in.id());
  }
}
