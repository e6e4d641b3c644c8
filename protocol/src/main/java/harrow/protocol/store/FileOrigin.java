package harrow.protocol.store;

/** A file's inode and time of birth, neither of which a copy can keep. Each is 0 if unknown. */
public record FileOrigin(long inode, long bornUs) {
  public static final FileOrigin UNKNOWN = new FileOrigin(0, 0);

  boolean differsFrom(FileOrigin other) {
    return differ(inode, other.inode) || differ(bornUs, other.bornUs);
  }

  private static boolean differ(long one, long other) {
    return one != 0 && other != 0 && one != other;
  }
}
