package harrow.protocol.api;

/**
 * What a client sends.
 *
 * @param text whether the bytes are UTF-8 that was sent as text, and is to be delivered as text
 * @param stored whether the bytes are a record of the store, which the node wrote for its client
 * @param presumed whether it is a will that an earlier run left, and may have discarded (X9)
 */
public record Payload(byte[] bytes, boolean text, boolean stored, boolean presumed) {
  public static final int MAX_BYTES = 64 * 1024;

  /** A kept message has its signatures, its key and its file's name besides a client's bytes. */
  public static final int MAX_STORED_BYTES = MAX_BYTES + 1024;

  public int maxBytes() {
    return stored ? MAX_STORED_BYTES : MAX_BYTES;
  }

  public Payload(byte[] bytes, boolean text, boolean stored) {
    this(bytes, text, stored, false);
  }

  public Payload(byte[] bytes, boolean text) {
    this(bytes, text, false);
  }
}
