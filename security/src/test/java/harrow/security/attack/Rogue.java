package harrow.security.attack;

import harrow.crypto.Identity;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Caller;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;

/** An enrolled device that writes its own headers and chunks, and acknowledges all unseen. */
final class Rogue {
  static final int MESSAGES = 0;
  static final int CONTROL = 1;
  static final int FIRST = 2;
  static final int LAST = 4;
  private static final int AFTER = 8;
  private static final int ECHO = 4;
  private static final int RECEIPTS = 32;
  private static final int EPOCH = 400;

  final Caller caller;
  private final long[] next = new long[2];
  private final Mesh mesh;
  private final Writer packet = new Writer(1400);

  Rogue(Mesh mesh, Identity identity, String label, Host victim) {
    this.mesh = mesh;
    caller = new Caller(mesh, identity, new Writer(1).text(label).toBytes(), victim);
  }

  /** Adds a chunk that is handed over only after that many of the control lane. */
  void chunk(int flags, long after, byte[] bytes) {
    if (packet.size() + bytes.length > 1350) {
      flush();
    }
    packet.number(bytes.length << 4 | flags | (after > 0 ? AFTER : 0)).number(next[flags & 1]++);
    if (after > 0) {
      packet.number(after);
    }
    packet.raw(bytes);
  }

  /** Sends a frame in the control lane, at once. */
  void say(Frame frame) {
    chunk(CONTROL | FIRST | LAST, 0, Codec.encode(frame));
    flush();
  }

  void flush() {
    caller.send(header().raw(packet.toBytes()).toBytes());
    packet.clear();
  }

  /** The mesh has one clock, so it can echo a stamp that it never read, and pass for alive. */
  private Writer header() {
    long stamp = mesh.nowUs() / 128;
    Writer header = new Writer(1400).u8(ECHO | RECEIPTS).number(EPOCH).fixed(stamp, 3);
    return header.fixed(stamp - 1, 3).number(0).number(1L << 30).number(1L << 30);
  }
}
