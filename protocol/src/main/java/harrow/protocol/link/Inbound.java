package harrow.protocol.link;

import static harrow.protocol.wire.MalformedException.require;
import static java.util.Objects.requireNonNull;

import harrow.protocol.api.Invariant;
import harrow.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/** The receiving half of one lane: drops repeats, and puts chunks together into frames. */
final class Inbound {
  /** Of chunks that cannot be handed over yet. Overflow is not acknowledged, and comes again. */
  private static final int MAX_HELD_BYTES = 3 * Link.MAX_FRAME_BYTES;

  private static final int HELD_OVERHEAD_BYTES = 64;

  private record Whole(byte[] frame, long after) {}

  private final boolean inOrder;
  private final HashMap<Long, Chunk> pieces = new HashMap<>();
  private final ArrayDeque<Whole> wholes = new ArrayDeque<>(2);
  private BitSet beyond = new BitSet(0);
  private long expected;
  private int heldBytes;

  /** Every packet bears it, and that of an idle lane never changes. */
  private @Nullable Receipt receipt = Receipt.EMPTY;

  Inbound(boolean inOrder) {
    this.inOrder = inOrder;
  }

  void add(Chunk chunk) {
    require(chunk.last() || chunk.length() >= Outbound.MIN_PIECE_BYTES, "piece too short");
    long ahead = chunk.number() - expected;
    if (ahead < 0
        || ahead >= Outbound.MAX_IN_FLIGHT
        || beyond.get((int) ahead)
        || heldBytes > MAX_HELD_BYTES) {
      return;
    }
    heldBytes += chunk.length() + HELD_OVERHEAD_BYTES;
    receipt = null;
    // Nearly every chunk is the next one, with none beyond it.
    boolean alone = ahead == 0 && beyond.isEmpty();
    if (!alone) {
      beyond.set((int) ahead);
    }
    if (chunk.first() && chunk.last() && (ahead == 0 || !inOrder)) {
      wholes.add(new Whole(chunk.array(), chunk.after()));
    } else {
      pieces.put(chunk.number(), chunk);
    }
    int run = alone ? 1 : beyond.nextClearBit(0);
    if (inOrder) {
      for (long number = expected; number < expected + run; number++) {
        if (pieces.get(number) instanceof Chunk piece && piece.last()) {
          assemble(number);
        }
      }
    } else if ((!alone || chunk.last()) && !pieces.isEmpty()) {
      assemble(chunk.number());
    }
    expected += run;
    if (run > 0 && !alone) {
      beyond = beyond.get(run, beyond.length());
    }
  }

  /** Makes the frame that has that chunk in it, if all its pieces are here. */
  private void assemble(long number) {
    long last = endFrom(number, 1);
    long first = last < 0 ? -1 : endFrom(number, -1);
    if (first < 0) {
      return;
    }
    Chunk[] run = new Chunk[(int) (last - first + 1)];
    int length = 0;
    for (int i = 0; i < run.length; i++) {
      run[i] = requireNonNull(pieces.remove(first + i));
      length += run[i].length();
    }
    require(length <= Link.MAX_FRAME_BYTES, "frame too long");
    Writer frame = new Writer(length);
    long after = 0;
    for (Chunk piece : run) {
      frame.raw(piece.array());
      after = Math.max(after, piece.after());
    }
    heldBytes -= (int) (last - first) * HELD_OVERHEAD_BYTES;
    wholes.add(new Whole(frame.finish(), after));
  }

  private long endFrom(long number, int step) {
    for (Chunk piece = pieces.get(number);
        piece != null;
        piece = pieces.get(piece.number() + step)) {
      // Else each end without a beginning would cost a walk over all that is held.
      require(step > 0 || piece.number() == number || !piece.last(), "a frame within a frame");
      if (step > 0 ? piece.last() : piece.first()) {
        return piece.number();
      }
    }
    return -1;
  }

  /** The next whole frame, unless it must wait for more of the lane before than that. */
  byte @Nullable [] nextFrame(long delivered) {
    if (!hasWholeFrames() || wholes.element().after > delivered) {
      return null;
    }
    byte[] frame = wholes.remove().frame;
    heldBytes -= frame.length + HELD_OVERHEAD_BYTES;
    Invariant.check(heldBytes >= 0, "no chunk is handed over twice");
    return frame;
  }

  boolean hasWholeFrames() {
    return heldBytes > 0 && !wholes.isEmpty();
  }

  int heldBytes() {
    return heldBytes;
  }

  long expected() {
    return expected;
  }

  boolean hasGap() {
    return !beyond.isEmpty();
  }

  Receipt receipt() {
    if (receipt == null) {
      receipt = Receipt.of(expected, beyond);
    }
    return receipt;
  }

  boolean isUnused() {
    return expected == 0 && beyond.isEmpty();
  }
}
