package harrow.node.socket;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The lines of one write to a socket. A node has one page, which its clients use in turn. */
final class Page {
  private static final int FULL_BYTES = 32 << 10;
  private static final int MAX_LINES = 512;

  /** A ByteArrayOutputStream without its lock, which every line would take. */
  private static final class Text extends OutputStream {
    byte[] bytes = new byte[1024];
    ByteBuffer wrapper = ByteBuffer.wrap(bytes);
    int size;

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) {
      if (size + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
        wrapper = ByteBuffer.wrap(bytes);
      }
      System.arraycopy(more, offset, bytes, size, length);
      size += length;
    }
  }

  final NativeChannel.Stage stage = new NativeChannel.Stage();
  private final Text text = new Text();
  private final NoticeWriter writer;
  private final int[] starts = new int[MAX_LINES + 1];
  private int lines;

  Page(Self self) throws IOException {
    writer = new NoticeWriter(text, self);
  }

  void clear() {
    text.size = 0;
    lines = 0;
  }

  /** Returns whether there is room for another. */
  boolean add(Budget.Parcel parcel) throws IOException {
    writer.write(parcel.notice, parcel.madeMs);
    starts[++lines] = text.size;
    return lines < MAX_LINES && text.size < FULL_BYTES;
  }

  ByteBuffer text() {
    return text.wrapper.clear().limit(text.size);
  }

  /** How many lines have ended by that offset. */
  int linesBefore(int offset) {
    if (offset == text.size) {
      return lines;
    }
    int found = Arrays.binarySearch(starts, 0, lines + 1, offset);
    return found >= 0 ? found : -found - 2;
  }

  int startOf(int line) {
    return starts[line];
  }
}
