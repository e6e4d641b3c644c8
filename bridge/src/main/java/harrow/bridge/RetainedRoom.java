package harrow.bridge;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of all groups' retained messages. While that is ample they are whole in the
 * heap. Then their payloads go to a {@link BodyFile}, and at last no more are held.
 */
final class RetainedRoom {
  /** What a mirror takes for a value, besides its topic, properties and payload. */
  private static final int ENTRY_BYTES = 400;

  /** What stands for a payload in the file takes about half as much. */
  private static final int LEAST_FILED_BYTES = 256;

  private final long ampleBytes;
  private final long mostBytes;
  private final Path directory;
  private @Nullable BodyFile file;
  private long bytes;
  private String trouble = "";

  /** The rest of the heap is for sessions, and for the subscriptions that are being served. */
  RetainedRoom(long heapBytes, Path directory) {
    ampleBytes = heapBytes / 8;
    mostBytes = heapBytes * 5 / 8;
    this.directory = directory;
  }

  /** It does not use /tmp, which is often in memory. */
  static RetainedRoom ofThisProcess() {
    String directory = Objects.requireNonNullElse(System.getenv("TMPDIR"), "/var/tmp");
    return new RetainedRoom(Runtime.getRuntime().maxMemory(), Path.of(directory));
  }

  /**
   * Returns it as it is to be held, or nothing if there is no room.
   *
   * @param replaced a value that it is soon to replace
   */
  Optional<Publication> take(Publication value, @Nullable Publication replaced) {
    Publication held = isToBeFiled(value) ? filed(value) : value;
    if (!fits(weightOf(held), replaced)) {
      releaseBody(held);
      return Optional.empty();
    }
    bytes += weightOf(held);
    return Optional.of(held);
  }

  boolean wouldTake(Publication value, @Nullable Publication replaced) {
    int filedBytes = isToBeFiled(value) ? value.content().length() - LEAST_FILED_BYTES : 0;
    return fits(weightOf(value) - filedBytes, replaced);
  }

  /** A full bridge still follows its topics. The old value and the new then overlap for seconds. */
  private boolean fits(long weight, @Nullable Publication replaced) {
    return bytes + weight <= mostBytes
        || (replaced != null
            && weight <= weightOf(replaced) + LEAST_FILED_BYTES
            && bytes + weight <= mostBytes + ampleBytes);
  }

  void release(Publication held) {
    bytes -= weightOf(held);
    releaseBody(held);
  }

  /** Why a value found no room, for people. */
  String whyFull() {
    return "the bridge has no memory for more retained messages" + trouble;
  }

  private boolean isToBeFiled(Publication value) {
    return bytes >= ampleBytes && value.content().length() >= LEAST_FILED_BYTES;
  }

  private Publication filed(Publication value) {
    try {
      file = file != null ? file : new BodyFile(directory);
      Publication filed = value.withContent(file.add(value.body()));
      trouble = "";
      return filed;
    } catch (IOException e) {
      trouble = ", and cannot write in " + directory + ": " + e.getMessage();
      return value;
    }
  }

  private void releaseBody(Publication held) {
    if (file != null && !(held.content() instanceof Body.InHeap)) {
      file.release(held.content());
    }
  }

  /** One letter beyond Latin-1 doubles a string, and a property takes some objects. */
  private static long weightOf(Publication value) {
    int bodyBytes = value.content().length();
    int propertyBytes = value.packetBytes(0) - bodyBytes - value.topic().length();
    return ENTRY_BYTES
        + 2L * (value.topic().length() + value.origin().length())
        + (value.properties().isEmpty() ? 0 : 16L * propertyBytes)
        + (value.content() instanceof Body.InHeap ? bodyBytes : LEAST_FILED_BYTES);
  }
}
