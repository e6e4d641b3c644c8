package harrow.crypto;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Calls to short C functions, with their buffers in this thread's scratch memory, which is wiped on
 * closing. Every access from Java is bounds-checked.
 */
final class NativeCall implements AutoCloseable {
  static final long NULL = 0;

  /** Room for any call's keys, nonce, tag and signature. */
  private static final int FIXED_BYTES = 256;

  private static final byte[] ZEROS = new byte[4096];
  private static final ThreadLocal<NativeCall> CURRENT = ThreadLocal.withInitial(NativeCall::new);

  private MemorySegment scratch = Arena.ofAuto().allocate(ZEROS.length);

  /** Its copy on the heap. Each copy across is a call into the JVM, so they are few and whole. */
  private byte[] stage = new byte[ZEROS.length];

  private long base = scratch.address();
  private int used;

  private NativeCall() {}

  /** Calls do not nest. */
  static NativeCall begin(long messageBytes) {
    NativeCall call = CURRENT.get();
    if (messageBytes + FIXED_BYTES > call.stage.length) {
      call.stage = new byte[Math.toIntExact(2 * (messageBytes + FIXED_BYTES))];
      call.scratch = Arena.ofAuto().allocate(call.stage.length);
      call.base = call.scratch.address();
    }
    return call;
  }

  /** Returns the address of a buffer that follows the last one directly. */
  long reserve(int length) {
    if (length > stage.length - used) {
      throw new IllegalStateException("a native call needs more room than it asked for");
    }
    used += length;
    return base + used - length;
  }

  long put(byte[] bytes) {
    return put(bytes, 0, bytes.length);
  }

  long put(byte[] bytes, int offset, int length) {
    long address = reserve(length);
    System.arraycopy(bytes, offset, stage, (int) (address - base), length);
    return address;
  }

  byte[] get(long address, int length) {
    byte[] bytes = new byte[length];
    get(address, bytes, 0, length);
    return bytes;
  }

  void get(long address, byte[] bytes, int offset, int length) {
    MemorySegment.copy(scratch, JAVA_BYTE, address - base, bytes, offset, length);
  }

  int invoke(MemorySegment function) {
    return invoke(function, 0, 0, 0, 0, 0);
  }

  int invoke(MemorySegment function, long a, long b, long c, long d, long e) {
    return invoke(function, a, b, c, d, e, 0, 0, 0, 0);
  }

  int invoke(
      MemorySegment function,
      long a,
      long b,
      long c,
      long d,
      long e,
      long f,
      long g,
      long h,
      long i) {
    MemorySegment.copy(stage, 0, scratch, JAVA_BYTE, 0, used);
    return Downcall.invoke(function, a, b, c, d, e, f, g, h, i);
  }

  @Override
  public void close() {
    wipe(stage, used);
    MemorySegment.copy(stage, 0, scratch, JAVA_BYTE, 0, used);
    used = 0;
  }

  /** Under the quick compiler, {@code Arrays.fill} writes one byte at a time. */
  static void wipe(byte[] bytes, int length) {
    for (int at = 0; at < length; at += ZEROS.length) {
      System.arraycopy(ZEROS, 0, bytes, at, Math.min(ZEROS.length, length - at));
    }
  }
}
