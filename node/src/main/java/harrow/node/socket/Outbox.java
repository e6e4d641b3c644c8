package harrow.node.socket;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;

/** Bytes on their way to one client. While it keeps up, one chunk is used over and over. */
final class Outbox extends OutputStream {
  private static final int CHUNK_BYTES = 32 << 10;

  /** Each is in reading mode: what is between its position and its limit is unsent. */
  private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();

  private long size;

  long size() {
    return size;
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    size += length;
    for (int done = 0; done < length; ) {
      if (chunks.isEmpty() || chunks.getLast().limit() == CHUNK_BYTES) {
        chunks.addLast(ByteBuffer.allocate(CHUNK_BYTES).limit(0));
      }
      ByteBuffer last = chunks.getLast();
      int end = last.limit();
      int part = Math.min(length - done, CHUNK_BYTES - end);
      last.limit(end + part).put(end, bytes, offset + done, part);
      done += part;
    }
  }

  /** Writes as much as the channel takes. */
  void drainTo(WritableByteChannel channel) throws IOException {
    while (size > 0) {
      ByteBuffer first = chunks.getFirst();
      size -= channel.write(first);
      if (first.hasRemaining()) {
        return;
      }
      if (chunks.size() == 1) {
        first.limit(0);
      } else {
        chunks.removeFirst();
      }
    }
  }
}
