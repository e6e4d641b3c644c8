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
    putInt(framed, at, part.length);
    System.arraycopy(part, 0, framed, at + Integer.BYTES, part.length);
    return at + Integer.BYTES + part.length;
  }

  /** Most significant byte first. A ByteBuffer takes five calls for it under the quick compiler. */
  static void putInt(byte[] bytes, int at, int value) {
    bytes[at] = (byte) (value >>> 24);
    bytes[at + 1] = (byte) (value >>> 16);
    bytes[at + 2] = (byte) (value >>> 8);
    bytes[at + 3] = (byte) value;
  }
}
