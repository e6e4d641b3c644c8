package harrow.tak;

import harrow.client.Put;
import java.util.concurrent.CompletableFuture;

/** One event in the {@link Outbox}. */
final class Pending {
  final long serial;
  final Cot event;
  final Source source;

  /** When its client made it, which decides whether it wins, however late it is saved. */
  final Put.Date date;

  final long sinceMs;
  final long untilMs;

  /** The {@link Picture}'s revision when it was read. */
  final long readAt;

  /** It completes once the event need no longer keep its sender from being read. */
  final CompletableFuture<Void> tried = new CompletableFuture<>();

  /** It completes once the event is saved, or its sender has been told that it is not. */
  final CompletableFuture<Void> settled = new CompletableFuture<>();

  boolean isOnDisk;

  /** Whether the node has been asked to save it, by this run or an earlier one. */
  boolean mayBeSaved;

  /** Whether its sender is to be told that it waits, and whether it has been. */
  boolean isOverdue;

  boolean hasWarned;

  /** Whether its sender has heard the last of it. It may still have work to do. */
  boolean isClosed;

  /** A marker that has gone stale is still saved, as a clearing, since it replaces older ones. */
  boolean isStale;

  Pending(long serial, Unsaved.Held held, Source source, long sinceMs, long readAt) {
    this.serial = serial;
    this.source = source;
    this.sinceMs = sinceMs;
    this.readAt = readAt;
    event = held.event();
    date = held.date();
    untilMs = sinceMs + held.left().toMillis();
  }

  /** Tells its sender something of it. */
  void tell(String words) {
    source.tell(nameOf(event) + " " + words);
  }

  /** Lets its sender go on. */
  void settle() {
    settled.complete(null);
    tried.complete(null);
  }

  private static String nameOf(Cot event) {
    return switch (event.kind()) {
      case CHAT -> "Your message";
      case DELETION -> "Your deletion of " + event.uid();
      case ALERT -> "Your alert " + event.uid();
      default -> "Your marker " + event.uid();
    };
  }
}
