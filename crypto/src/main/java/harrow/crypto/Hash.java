package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** SHA-256 under a label, so that a hash made for one purpose is useless for any other. */
public final class Hash {
  public static final int BYTES = 32;

  private Hash() {}

  public static byte[] of(String label, byte[]... parts) {
    byte[] framed = frame(label, parts);
    byte[] hash = Suite.ACTIVE.sha256(framed);
    // The parts may be secret.
    Arrays.fill(framed, (byte) 0);
    return hash;
  }

  /** Puts its length before the label and each part: no two argument lists give the same bytes. */
  static byte[] frame(String label, byte[]... parts) {
    byte[] name = label.getBytes(UTF_8);
    int size = Integer.BYTES + name.length;
    for (byte[] part : parts) {
      size += Integer.BYTES + part.length;
    }
    ByteBuffer framed = ByteBuffer.allocate(size).putInt(name.length).put(name);
    for (byte[] part : parts) {
      framed.putInt(part.length).put(part);
    }
    return framed.array();
  }
}
