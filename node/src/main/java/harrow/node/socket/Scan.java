package harrow.node.socket;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches bytes eight at a time, by Mycroft's test for a zero byte. A node's compiler (C1) does
 * not vectorize, and every payload is searched on its way in and on its way out.
 */
final class Scan {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Scan() {}

  /** Returns the index of the first newline, or {@code end} if there is none. */
  static int toNewline(byte[] bytes, int start, int end) {
    int at = start;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at) ^ (ONES * '\n');
      if (((word - ONES) & ~word & HIGH_BITS) != 0) {
        break;
      }
    }
    while (at < end && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  /** Returns the index of the first byte that is not {@link #isPlain plain}, or {@code end}. */
  static int pastPlain(byte[] bytes, int start, int end) {
    int at = start;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long control = word - ONES * ' ';
      long quote = (word ^ (ONES * '"')) - ONES;
      long backslash = (word ^ (ONES * '\\')) - ONES;
      if (((word | control | quote | backslash) & HIGH_BITS) != 0) {
        break;
      }
    }
    while (at < end && isPlain(bytes[at])) {
      at++;
    }
    return at;
  }

  /** Whether it is ASCII that stands for itself in a JSON string. */
  static boolean isPlain(int c) {
    return c >= ' ' && c < 0x80 && c != '"' && c != '\\';
  }
}
