package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Memory for the arguments of a {@link Downcall}, which lasts at least until it is closed. */
public final class NativeMemory implements AutoCloseable {
  private final List<ByteBuffer> held = new ArrayList<>();

  /** It is full of zeros, and in the machine's byte order. */
  public ByteBuffer buffer(int bytes) {
    held.add(ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder()));
    return held.getLast();
  }

  public long zeros(int bytes) {
    return Downcall.addressOf(buffer(bytes));
  }

  public long string(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Downcall.addressOf(buffer(bytes.length + 1).put(0, bytes));
  }

  /** A list of pointers that ends with a null one. */
  public long strings(String... texts) {
    ByteBuffer list = buffer((texts.length + 1) * Long.BYTES);
    for (int i = 0; i < texts.length; i++) {
      list.putLong(i * Long.BYTES, string(texts[i]));
    }
    return Downcall.addressOf(list);
  }

  @Override
  public void close() {
    Reference.reachabilityFence(held);
  }
}
