package harrow.hunt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harrow.protocol.api.Payload;
import java.util.Arrays;
import java.util.Random;

/**
 * Payloads that prove themselves: a label, a space, and bytes that follow from those and the size.
 */
final class Payloads {
  private Payloads() {}

  static Payload of(String label, int padding) {
    byte[] head = (label + " ").getBytes(ISO_8859_1);
    byte[] bytes = new byte[head.length + padding];
    new Random(31L * label.hashCode() + padding).nextBytes(bytes);
    System.arraycopy(head, 0, bytes, 0, head.length);
    return new Payload(bytes, false);
  }

  static String labelOf(byte[] bytes) {
    return new String(bytes, 0, Math.min(bytes.length, 32), ISO_8859_1).split(" ", -1)[0];
  }

  static boolean isSound(byte[] bytes) {
    String label = labelOf(bytes);
    int padding = bytes.length - label.length() - 1;
    return padding >= 0 && Arrays.equals(bytes, of(label, padding).bytes());
  }
}
