package harrow.protocol.link;

import harrow.protocol.wire.Writer;
import java.util.ArrayDeque;

/**
 * Frames that are sent once and never acknowledged, as in RFC 9221 (L19). They are no question to
 * the peer, so a link that carries nothing else gives no verdict.
 */
final class UnreliableFrames {
  /** Overflow drops the oldest. */
  private static final int MAX_FRAMES = 32;

  private final ArrayDeque<Chunk> waiting = new ArrayDeque<>(0);

  void add(byte[] frame) {
    if (waiting.size() == MAX_FRAMES) {
      waiting.remove();
    }
    waiting.add(Chunk.unreliable(frame));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Writes as many as end within that size. */
  void writeTo(Writer out, int size) {
    while (!waiting.isEmpty()
        && out.size() + Chunk.MAX_OVERHEAD_BYTES + waiting.element().length() <= size) {
      waiting.remove().write(out, 0);
    }
  }
}
