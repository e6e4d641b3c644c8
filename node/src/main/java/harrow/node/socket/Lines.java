package harrow.node.socket;

import harrow.protocol.api.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Cuts a stream into lines of bounded length. Room for a long one is borrowed until it ends. */
final class Lines {
  /** Holds the largest payload even if every byte of it is escaped. */
  static final int MAX_BYTES = 512 << 10;

  private static final int USUAL_BYTES = 16 << 10;
  private static final String TOO_LONG =
      "the request is too long; a payload is at most " + Payload.MAX_BYTES + " bytes";
  private static final String NO_MEMORY =
      "this node's clients have left it no memory for so long a request";

  interface Sink {
    void line(byte[] bytes, int offset, int length);

    /** This is the start of a line whose rest is dropped. */
    void cut(byte[] bytes, int length, String reason);
  }

  private final Budget budget;
  private final Sink sink;
  private byte[] bytes = new byte[USUAL_BYTES];

  /** The line at hand begins at start, has no end before scanned, and has been read up to end. */
  private int start;

  private int scanned;
  private int end;
  private boolean skipping;

  Lines(Budget budget, Sink sink) {
    this.budget = budget;
    this.sink = sink;
  }

  /**
   * Reads a little, so that no client can starve the others, or up to the end of a long line. Not
   * while it {@link #isWaiting}. Returns false at the end of input.
   */
  boolean read(ReadableByteChannel channel) throws IOException {
    for (int count = USUAL_BYTES; count > 0 && !skipToNewline(); ) {
      if (end == bytes.length && !makeRoom()) {
        return true;
      }
      count = channel.read(ByteBuffer.wrap(bytes, end, Math.min(USUAL_BYTES, bytes.length - end)));
      if (count < 0) {
        finishLine();
        return false;
      }
      end += count;
    }
    return true;
  }

  /** Hands over whole lines for as long as they are wanted. */
  void serve(BooleanSupplier wanted) {
    while (skipToNewline() && wanted.getAsBoolean()) {
      finishLine();
    }
    if (start > 0) {
      byte[] rest = end - start <= USUAL_BYTES ? usualBuffer() : bytes;
      System.arraycopy(bytes, start, rest, 0, end - start);
      bytes = rest;
      scanned -= start;
      end -= start;
      start = 0;
    }
  }

  /** Whether a whole line has been read and not yet served. */
  boolean isWaiting() {
    return scanned < end;
  }

  void discard() {
    bytes = usualBuffer();
    start = 0;
    scanned = 0;
    end = 0;
  }

  private boolean skipToNewline() {
    scanned = Scan.toNewline(bytes, scanned, end);
    return isWaiting();
  }

  private void finishLine() {
    if (!skipping && scanned > start) {
      sink.line(bytes, start, scanned - start);
    }
    skipping = false;
    scanned = Math.min(end, scanned + 1);
    start = scanned;
  }

  /** Returns false if the line at hand had to be dropped instead. */
  private boolean makeRoom() {
    if (!skipping && end < MAX_BYTES && budget.borrow(end)) {
      bytes = Arrays.copyOf(bytes, 2 * end);
      return true;
    }
    if (!skipping) {
      sink.cut(bytes, end, end < MAX_BYTES ? NO_MEMORY : TOO_LONG);
    }
    skipping = true;
    discard();
    return false;
  }

  private byte[] usualBuffer() {
    budget.repay(bytes.length - USUAL_BYTES);
    return bytes.length == USUAL_BYTES ? bytes : new byte[USUAL_BYTES];
  }
}
