package harrow.protocol.api;

/**
 * What a client sends.
 *
 * @param text whether the bytes are UTF-8 that was sent as text, and is to be delivered as text
 * @param stored whether the bytes are a record of the store, which the node wrote for its client
 */
public record Payload(byte[] bytes, boolean text, boolean stored) {
  public static final int MAX_BYTES = 64 * 1024;

  public Payload(byte[] bytes, boolean text) {
    this(bytes, text, false);
  }
}
