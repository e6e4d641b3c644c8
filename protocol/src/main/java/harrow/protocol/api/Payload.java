package harrow.protocol.api;

/**
 * What a client sends.
 *
 * @param text whether the bytes are UTF-8 that was sent as text, and is to be delivered as text
 */
public record Payload(byte[] bytes, boolean text) {
  public static final int MAX_BYTES = 64 * 1024;
}
