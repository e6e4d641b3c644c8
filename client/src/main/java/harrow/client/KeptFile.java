package harrow.client;

/**
 * A file that a kept message stands for. Its name is the sender's word, so never use it as a path
 * unchecked.
 */
public record KeptFile(String name, long bytes, String sha256) {
  /** The largest that can be sent. */
  public static final long MAX_BYTES = 100 << 20;
}
