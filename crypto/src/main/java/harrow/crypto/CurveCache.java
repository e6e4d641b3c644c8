package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Results of curve arithmetic that the nodes of one simulation share, on any number of threads. It
 * gives the bytes that the suite would. It keeps secrets on the heap and never erases them, so it
 * is for simulations only.
 */
public final class CurveCache {
  private static final Suite JAVA = new JavaSuite();
  private static final byte[] NO = {};
  private static final byte[] YES = {1};

  private static final class Entry {
    final byte[] question;
    final byte[] answer;

    Entry(byte[] question, byte[] answer) {
      this.question = question;
      this.answer = answer;
    }
  }

  /** It is direct-mapped: a new entry replaces whichever had its slot. */
  private final AtomicReferenceArray<@Nullable Entry> slots;

  public CurveCache(int entries) {
    slots = new AtomicReferenceArray<>(entries);
  }

  /**
   * In a JVM that runs for long, the JDK's hash uses the processor's SHA instructions. Libsodium's
   * does not.
   */
  static byte[] sha256(byte[] message) {
    return JAVA.sha256(message);
  }

  byte[] x25519Base(Suite suite, byte[] scalar) {
    return recall(scalar.clone(), () -> suite.x25519Base(scalar)).clone();
  }

  /** Both ends of an exchange get the same secret, so it is kept under their two public keys. */
  boolean x25519(Suite suite, byte[] scalar, byte[] point, byte[] shared) {
    byte[] own = x25519Base(suite, scalar);
    byte[] ends = Arrays.compare(own, point) < 0 ? joined(own, point) : joined(point, own);
    byte[] secret = recall(ends, () -> suite.x25519(scalar, point, shared) ? shared.clone() : NO);
    System.arraycopy(secret, 0, shared, 0, secret.length);
    return secret.length > 0;
  }

  boolean ed25519Verify(Suite suite, byte[] publicKey, byte[] message, byte[] signature) {
    byte[] verdict =
        recall(
            joined(joined(publicKey, signature), sha256(message)),
            () -> suite.ed25519Verify(publicKey, message, signature) ? YES : NO);
    return verdict.length > 0;
  }

  /** Questions of different kinds differ in length, so one cannot pass for another. */
  private byte[] recall(byte[] question, Supplier<byte[]> compute) {
    int slot = Math.floorMod(Arrays.hashCode(question), slots.length());
    Entry entry = slots.get(slot);
    if (entry == null || !Arrays.equals(entry.question, question)) {
      entry = new Entry(question, compute.get());
      slots.set(slot, entry);
    }
    return entry.answer;
  }

  private static byte[] joined(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
