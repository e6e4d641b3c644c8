package harrow.cli.talk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output that waits for {@link Handover}'s reader, and how much of it goes into the pipe next.
 * Only kept messages are rationed. Plain output goes along with them, however much there is.
 */
final class Portions {
  /** A kept message with its task, or else a burst of plain output. */
  record Text(byte[] bytes, @Nullable Runnable whenTaken) {
    boolean isKept() {
      return whenTaken != null;
    }

    private boolean isKeptLine() {
      return isKept() && bytes.length > 0;
    }
  }

  private final Deque<Text> waiting = new ArrayDeque<>();
  private long bytes;

  void add(Text text) {
    waiting.add(text);
    bytes += text.bytes.length;
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean hasKept() {
    return waiting.stream().anyMatch(Text::isKept);
  }

  void dropKept() {
    waiting.removeIf(Text::isKept);
    bytes = waiting.stream().mapToLong(text -> text.bytes.length).sum();
  }

  List<Text> takeAll() {
    return take(waiting.size());
  }

  /** A kept message in it is its first line, and so counts as soon as it has been read. */
  List<Text> takeUpToNextKept() {
    int count = 0;
    boolean hasLine = false;
    for (Text text : waiting) {
      if (hasLine && text.isKeptLine()) {
        break;
      }
      hasLine |= text.bytes.length > 0;
      count++;
    }
    return take(count);
  }

  /**
   * Takes up to so many kept messages. Those after a read's first line count only when the reader
   * reads on, so the last line is left for it to come back for.
   */
  List<Text> takeWithKept(long most) {
    int count = 0;
    int beforeLastLine = 0;
    long kept = 0;
    boolean needsMore = false;
    boolean hasLine = false;
    for (Text text : waiting) {
      if (text.isKeptLine() && ++kept > most) {
        return take(count);
      }
      needsMore |= hasLine && text.isKeptLine();
      hasLine |= text.bytes.length > 0;
      beforeLastLine = text.bytes.length > 0 ? count : beforeLastLine;
      count++;
    }
    return take(needsMore ? beforeLastLine : count);
  }

  private List<Text> take(int count) {
    List<Text> portion = new ArrayList<>();
    while (portion.size() < count) {
      portion.add(waiting.remove());
      bytes -= portion.getLast().bytes.length;
    }
    return portion;
  }
}
