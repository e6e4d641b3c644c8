package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** An event's text, as UTF-8. A string would double in size for one letter that is not Latin. */
final class Xml {
  private final byte[] bytes;
  private final int hash;

  Xml(String text) {
    bytes = text.getBytes(UTF_8);
    hash = Arrays.hashCode(bytes);
  }

  int size() {
    return bytes.length;
  }

  void writeTo(ByteBuf out) {
    out.writeBytes(bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Xml that && hash == that.hash && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
