package harrow.protocol.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A file's inode and time of birth, neither of which a copy can keep. Each is 0 if unknown.
 *
 * @param restores how often an older copy has been written over it
 */
public record FileOrigin(long inode, long bornUs, long restores) {
  public static final FileOrigin UNKNOWN = new FileOrigin(0, 0, 0);

  void write(Writer out) {
    out.id(inode).id(bornUs).number(restores);
  }

  static FileOrigin read(Reader in) {
    return new FileOrigin(in.id(), in.id(), in.remaining() > 0 ? in.number() : 0);
  }

  boolean differsFrom(FileOrigin other) {
    return differ(inode, other.inode) || differ(bornUs, other.bornUs) || restores != other.restores;
  }

  private static boolean differ(long one, long other) {
    return one != 0 && other != 0 && one != other;
  }
}
