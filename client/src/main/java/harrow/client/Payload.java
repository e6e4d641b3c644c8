package harrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** What a message carries. It is delivered in the form in which it was sent. */
public sealed interface Payload {
  /** The most that one message can carry. */
  int MAX_BYTES = 64 * 1024;

  /** Returns the payload as bytes; text is encoded as UTF-8. */
  byte[] bytes();

  /** Returns text if the bytes are valid UTF-8, and data if not. No byte is lost either way. */
  static Payload of(byte[] bytes) {
    try {
      return new Text(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException notText) {
      return new Data(bytes);
    }
  }

  /** Unicode text. */
  record Text(String text) implements Payload {
    @Override
    public byte[] bytes() {
      return text.getBytes(UTF_8);
    }
  }

  /** Any bytes. The array is not copied, so leave it unchanged until the send has its outcome. */
  record Data(byte[] bytes) implements Payload {
    @Override
    public boolean equals(Object other) {
      return other instanceof Data data && Arrays.equals(bytes, data.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return "Data[" + bytes.length + " bytes]";
    }
  }
}
