package harrow.node.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The lines of one write to a socket. A node has one page, which its clients use in turn. */
final class Page {
  private static final int FULL_BYTES = 32 << 10;
  private static final int MAX_LINES = 512;

  final NativeChannel.Stage stage = new NativeChannel.Stage();
  private final LineWriter text = new LineWriter();
  private final NoticeWriter writer;
  private final int[] starts = new int[MAX_LINES + 1];
  private int lines;

  Page(Self self) throws IOException {
    writer = new NoticeWriter(text, self);
  }

  void clear() {
    text.clear();
    lines = 0;
  }

  /** Returns whether there is room for another. */
  boolean add(Budget.Parcel parcel) throws IOException {
    writer.write(parcel.notice, parcel.madeMs);
    starts[++lines] = text.size();
    return lines < MAX_LINES && text.size() < FULL_BYTES;
  }

  ByteBuffer text() {
    return ByteBuffer.wrap(text.array(), 0, text.size());
  }

  /** How many lines have ended by that offset. */
  int linesBefore(int offset) {
    if (offset == text.size()) {
      return lines;
    }
    int found = Arrays.binarySearch(starts, 0, lines + 1, offset);
    return found >= 0 ? found : -found - 2;
  }

  int startOf(int line) {
    return starts[line];
  }
}
