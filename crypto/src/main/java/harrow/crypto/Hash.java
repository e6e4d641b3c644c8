package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

/** SHA-256 under a label, so that a hash made for one purpose is useless for any other. */
public final class Hash {
  public static final int BYTES = 32;

  private Hash() {}

  public static byte[] of(String label, byte[]... parts) {
    byte[] framed = frame(label, parts);
    byte[] hash = Suite.ACTIVE.sha256(framed);
    // The parts may be secret.
    NativeCall.wipe(framed, framed.length);
    return hash;
  }

  /** Puts its length before the label and each part: no two argument lists give the same bytes. */
  static byte[] frame(String label, byte[]... parts) {
    byte[] name = label.getBytes(UTF_8);
    int size = Integer.BYTES + name.length;
    for (byte[] part : parts) {
      size += Integer.BYTES + part.length;
    }
    byte[] framed = new byte[size];
    int at = append(name, framed, 0);
    for (byte[] part : parts) {
      at = append(part, framed, at);
    }
    return framed;
  }

  /** Returns where the part ends. */
  private static int append(byte[] part, byte[] framed, int at) {
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      framed[at++] = (byte) (part.length >>> shift);
    }
    System.arraycopy(part, 0, framed, at, part.length);
    return at + part.length;
  }
}
