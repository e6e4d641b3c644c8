package harrow.cli.talk;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides which kept messages the reader of a pipe has taken. A reader that reads on has dealt with
 * the lines that it had, and takes up the next. Whatever it read beyond that one may only lie in
 * its buffer, which ends with it, and so counts only when it reads on again.
 */
final class Uptake {
  private record Line(long startBytes, long endBytes, Runnable whenTaken) {}

  /** The pipe and the reader's last read bound it. */
  private final Queue<Line> open = new ArrayDeque<>();

  private long writtenBytes;
  private long readBytes;

  /** Where the reader stood before it last read on. */
  private long passedBytes;

  void onWritten(int bytes) {
    writtenBytes += bytes;
  }

  /** The task runs once the reader has taken these bytes, and every such line before them. */
  void onWritten(int bytes, Runnable whenTaken) {
    open.add(new Line(writtenBytes, writtenBytes + bytes, whenTaken));
    onWritten(bytes);
  }

  /** Takes what the pipe holds now, and returns how many lines have been read since last time. */
  long look(long unreadBytes) {
    long beforeBytes = readBytes;
    if (writtenBytes - unreadBytes > readBytes) {
      passedBytes = readBytes;
      readBytes = writtenBytes - unreadBytes;
    }
    long lines = open.stream().filter(line -> line.endBytes > beforeBytes && isRead(line)).count();
    while (!open.isEmpty() && isTaken(open.element())) {
      open.remove().whenTaken.run();
    }
    return lines;
  }

  private boolean isRead(Line line) {
    return line.endBytes <= readBytes;
  }

  /** An event that prints nothing waits only for the lines before it. */
  private boolean isTaken(Line line) {
    return line.startBytes == line.endBytes || (isRead(line) && line.startBytes <= passedBytes);
  }

  boolean hasReadAny() {
    return readBytes > 0;
  }

  boolean isSettled() {
    return open.isEmpty();
  }
}
