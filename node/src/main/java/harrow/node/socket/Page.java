package harrow.node.socket;

import harrow.node.clients.Notice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The lines of one write to a socket. A node has one page, which its clients use in turn. */
final class Page {
  private static final int FULL_BYTES = 32 << 10;
  private static final int MAX_LINES = 512;

  private static final class Text extends ByteArrayOutputStream {
    ByteBuffer view() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }

  private final Text text = new Text();
  private final NoticeWriter writer;
  private final int[] starts = new int[MAX_LINES + 1];
  private int lines;

  Page(Self self) throws IOException {
    writer = new NoticeWriter(text, self);
  }

  void clear() {
    text.reset();
    lines = 0;
  }

  /** Returns whether there is room for another. */
  boolean add(Notice notice) throws IOException {
    writer.write(notice);
    starts[++lines] = text.size();
    return lines < MAX_LINES && text.size() < FULL_BYTES;
  }

  ByteBuffer text() {
    return text.view();
  }

  /** How many lines have ended by that offset. */
  int linesBefore(int offset) {
    int found = Arrays.binarySearch(starts, 0, lines + 1, offset);
    return found >= 0 ? found : -found - 2;
  }

  int startOf(int line) {
    return starts[line];
  }
}
