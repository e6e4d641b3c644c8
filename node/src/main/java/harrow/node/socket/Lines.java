package harrow.node.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;

/** Cuts a stream into lines of bounded length. */
final class Lines {
  /** Holds the largest payload even if every byte of it is escaped. */
  static final int MAX_BYTES = 512 << 10;

  private static final int USUAL_BYTES = 16 << 10;

  interface Sink {
    /** If the line is not whole, it was too long: this is its start, and the rest is dropped. */
    void line(byte[] bytes, int offset, int length, boolean whole);
  }

  private byte[] bytes = new byte[USUAL_BYTES];
  private int length;
  private boolean skipping;

  int capacity() {
    return bytes.length;
  }

  /** Reads once, so that no client can starve the others. Returns false at the end of input. */
  boolean read(ReadableByteChannel channel, Sink sink) throws IOException {
    int count = channel.read(ByteBuffer.wrap(bytes, length, bytes.length - length));
    if (count < 0) {
      end(0, length, sink);
      length = 0;
      return false;
    }
    int start = 0;
    for (int i = length; i < length + count; i++) {
      if (bytes[i] == '\n') {
        end(start, i, sink);
        start = i + 1;
      }
    }
    length = skipping ? 0 : length + count - start;
    System.arraycopy(bytes, start, bytes, 0, length);
    if (length == MAX_BYTES) {
      sink.line(bytes, 0, length, false);
      skipping = true;
      length = 0;
    } else if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    return true;
  }

  private void end(int from, int to, Sink sink) {
    if (!skipping && to > from) {
      sink.line(bytes, from, to - from, true);
    }
    skipping = false;
  }
}
