package harrow.protocol.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** A file's inode and time of birth, neither of which a copy can keep. Each is 0 if unknown. */
public record FileOrigin(long inode, long bornUs) {
  public static final FileOrigin UNKNOWN = new FileOrigin(0, 0);

  void write(Writer out) {
    out.id(inode).id(bornUs);
  }

  static FileOrigin read(Reader in) {
    return new FileOrigin(in.id(), in.id());
  }

  boolean differsFrom(FileOrigin other) {
    return differ(inode, other.inode) || differ(bornUs, other.bornUs);
  }

  private static boolean differ(long one, long other) {
    return one != 0 && other != 0 && one != other;
  }
}
