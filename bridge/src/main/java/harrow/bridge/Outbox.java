package harrow.bridge;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One client's publications that have not been answered. It gives their verdicts in order, as
 * PUBACKs must be (MQTT-4.6.0-2), and stops the client being read while there are too many. It
 * outlives the connection, since a sensor may publish and hang up, and passes to the next.
 */
final class Outbox {
  /** So many are the client's own. Any more take room from the {@link Spare}. */
  private static final int OWN_ENTRIES = 160;

  private record Entry(
      int qos, long spareBytes, CompletableFuture<Verdict> verdict, Consumer<Verdict> whenDone) {}

  private final Spare spare;
  private final Runnable whenEmpty;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Set<Consumer<Boolean>> switches = new LinkedHashSet<>();
  private long spareBytes;
  private boolean answering;

  Outbox(Spare spare, Runnable whenEmpty) {
    this.spare = spare;
    this.whenEmpty = whenEmpty;
  }

  /** Takes a switch by which a full outbox stops the client's socket being read. */
  void serve(Consumer<Boolean> reading) {
    switches.add(reading);
    showRoom();
  }

  void forget(Consumer<Boolean> reading) {
    switches.remove(reading);
  }

  boolean isLong() {
    return entries.size() >= OWN_ENTRIES;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void add(
      Publication publication, CompletableFuture<Verdict> verdict, Consumer<Verdict> whenDone) {
    long bytes = isLong() ? Spare.bytesOf(publication) : 0;
    spareBytes += bytes;
    spare.take(bytes);
    entries.add(new Entry(publication.qos(), bytes, verdict, whenDone));
    showRoom();
    var _ = verdict.thenRun(this::answer);
  }

  /** Fails the publications whose client awaits an answer, so that no more of them go out. */
  void abandon(String reason) {
    List.copyOf(entries).stream()
        .filter(entry -> entry.qos() > 0)
        .forEach(entry -> entry.verdict().complete(Verdict.failure(reason)));
  }

  /** Only the outermost call works, since an answer can lead to another verdict. */
  private void answer() {
    if (answering) {
      return;
    }
    answering = true;
    try {
      while (!entries.isEmpty() && entries.element().verdict().isDone()) {
        Entry oldest = entries.remove();
        spareBytes -= oldest.spareBytes();
        spare.release(oldest.spareBytes());
        oldest.whenDone().accept(oldest.verdict().join());
      }
    } finally {
      answering = false;
    }
    showRoom();
    if (isEmpty()) {
      whenEmpty.run();
    }
  }

  private void showRoom() {
    List.copyOf(switches)
        .forEach(reading -> reading.accept(!isLong() || spare.hasRoomBeyond(spareBytes)));
  }
}
