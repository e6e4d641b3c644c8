package harrow.protocol.link;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** What a node says of itself in every handshake: its site's label, and whether it is a relay. */
record Greeting(String label, boolean relay) {
  private static final int RELAY = 1;

  byte[] encode() {
    Writer out = new Writer(32).text(label);
    return (relay ? out.u8(RELAY) : out).toBytes();
  }

  /** Throws {@code MalformedException}. */
  static Greeting decode(byte[] bytes) {
    Reader in = new Reader(bytes);
    return new Greeting(in.text(), in.remaining() > 0 && (in.u8() & RELAY) != 0);
  }
}
