package harrow.store.kept;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** The first 128 bits of a hash. They name a feed or a list of recipients, or link two messages. */
public record Digest(long high, long low) {
  public static final Digest NONE = new Digest(0, 0);

  static Digest of(byte[] hash) {
    return read(new Reader(hash));
  }

  public void write(Writer out) {
    out.id(high).id(low);
  }

  public static Digest read(Reader in) {
    return new Digest(in.id(), in.id());
  }
}
