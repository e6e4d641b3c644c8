package harrow.bridge;

import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Send;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's publications on their way into the groups. It outlives the connection, since a
 * sensor may publish and hang up, and passes to the client's next one, which must not overtake it.
 *
 * <p>QoS 1 is at least once, so one that ends unknown is sent again. A topic has only one of those
 * in flight, or the second copy could overtake its successor (MQTT-4.6.0-6).
 */
final class Outbox {
  private static final int MOST_IN_FLIGHT = 32;
  private static final int MOST_QUEUED = 128;
  private static final int RESENDS = 5;
  private static final String EXPIRED = "it expired before it could be confirmed";

  /** How a publication ended; the reason is empty for success. */
  record Verdict(PubAck code, String reason) {}

  private static final class Entry {
    final Envelope.Stamped stamped;
    final Publication publication;
    final Stamp stamp;
    final CompletableFuture<Optional<String>> joined;
    final Consumer<Verdict> whenDone;
    @Nullable Verdict verdict;

    /** What it holds of the {@link Spare} while it waits. */
    long spareBytes;

    /** Its expiry counts from here: for a will, from when it goes out (MQTT 5, 3.1.3.2.4). */
    long publishedMs;

    boolean isWill;
    boolean delivered;
    boolean shed;
    Priority priority = Priority.NORMAL;

    Entry(
        Envelope.Stamped stamped,
        CompletableFuture<Optional<String>> joined,
        Consumer<Verdict> whenDone) {
      this.stamped = stamped;
      this.publication = stamped.publication();
      this.stamp = stamped.stamp();
      this.publishedMs = stamp.madeMs();
      this.joined = joined;
      this.whenDone = whenDone;
    }

    Envelope.Stamped going() {
      return isWill ? stamped.asWillAt(publishedMs) : stamped;
    }
  }

  private final Groups groups;
  private final Turns turns;
  private final Echoes echoes;
  private final Spare spare;
  private final Values values;
  private final LongSupplier clock;
  private final BooleanSupplier stopping;
  private final Runnable whenEmpty;
  private final Queue<Entry> waiting = new ArrayDeque<>();
  private final Queue<Entry> inFlight = new ArrayDeque<>();
  private final Set<String> busyTopics = new HashSet<>();
  private final Set<Consumer<Boolean>> switches = new LinkedHashSet<>();
  private long spareBytes;
  private boolean advancing;

  Outbox(
      Groups groups,
      Turns turns,
      Echoes echoes,
      Spare spare,
      Values values,
      LongSupplier clock,
      BooleanSupplier stopping,
      Runnable whenEmpty) {
    this.stopping = stopping;
    this.spare = spare;
    this.groups = groups;
    this.turns = turns;
    this.echoes = echoes;
    this.values = values;
    this.clock = clock;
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

  private void showRoom() {
    List.copyOf(switches)
        .forEach(reading -> reading.accept(!isLong() || spare.hasRoomBeyond(spareBytes)));
  }

  boolean isLong() {
    return waiting.size() >= MOST_QUEUED;
  }

  boolean holdsAWill() {
    return waiting.stream().anyMatch(entry -> entry.isWill);
  }

  boolean isSending(Stamp stamp) {
    return inFlight.stream().anyMatch(entry -> !entry.isWill && entry.stamp.equals(stamp));
  }

  boolean owesAWill() {
    return holdsAWill()
        || inFlight.stream().anyMatch(entry -> entry.isWill && entry.verdict == null);
  }

  /** Gives up the end of a long queue at that QoS, but for wills. Returns whether there was any. */
  boolean shed(int qos) {
    List<Entry> end =
        waiting.stream()
            .skip(MOST_QUEUED)
            .filter(entry -> entry.publication.qos() == qos && !entry.isWill && !entry.shed)
            .toList();
    end.forEach(entry -> entry.shed = true);
    return !end.isEmpty();
  }

  /** Gives up all that waits, but for wills. Returns whether there was any. */
  boolean shedAll() {
    List<Entry> all = waiting.stream().filter(entry -> !entry.isWill && !entry.shed).toList();
    all.forEach(entry -> entry.shed = true);
    return !all.isEmpty();
  }

  /** The stop is about to end, so the client's last will overtakes whatever it safely can. */
  void hurryWill() {
    Entry will =
        Stream.concat(inFlight.stream(), waiting.stream())
            .filter(entry -> !entry.shed)
            .reduce((_, later) -> later)
            .orElse(null);
    if (will == null
        || !will.isWill
        || will.priority == Priority.URGENT
        || will.verdict != null
        || will.delivered
        || !will.joined.isDone()
        || mustKeepItsPlace(will)) {
      return;
    }
    will.priority = Priority.URGENT;
    if (waiting.remove(will)) {
      leave(will);
      advance();
    } else if (will.publication.qos() == 1) {
      // A send cannot be taken back, so this is a second copy.
      var _ = attempt(will);
    }
  }

  /** A retained one is put back in order by its stamp. */
  private boolean mustKeepItsPlace(Entry will) {
    return !will.publication.retain() && followsItsClientsOwn(will);
  }

  private boolean followsItsClientsOwn(Entry will) {
    return inFlight.stream()
        .filter(entry -> !entry.isWill && entry.verdict == null)
        .anyMatch(entry -> entry.publication.topic().equals(will.publication.topic()));
  }

  /** The topics on which it waits for {@link Turns}. */
  List<String> retainedTopics() {
    return waiting.stream()
        .filter(entry -> entry.publication.retain())
        .map(entry -> entry.publication.topic())
        .toList();
  }

  boolean isEmpty() {
    return waiting.isEmpty() && inFlight.isEmpty();
  }

  /** Verdicts are given in the order of the calls, as PUBACKs must be (MQTT-4.6.0-2). */
  void add(Envelope.Stamped stamped, boolean isWill, Consumer<Verdict> whenDone) {
    Publication publication = stamped.publication();
    String group = publication.group();
    CompletableFuture<Optional<String>> joined =
        group.startsWith("$")
            ? CompletableFuture.completedFuture(Optional.of("topics under $ are read-only"))
            : groups.join(group);
    Entry entry = new Entry(stamped, joined, whenDone);
    entry.isWill = isWill;
    entry.spareBytes = isLong() ? Spare.bytesOf(publication) : 0;
    spareBytes += entry.spareBytes;
    spare.take(entry.spareBytes);
    waiting.add(entry);
    if (publication.retain()) {
      turns.await(publication.topic(), stamped.stamp(), this::advance);
    }
    var _ = joined.thenRun(this::advance);
    showRoom();
  }

  /** Only the outermost call works, or a long queue of refusals would overflow the stack. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      advanceAll();
    } finally {
      advancing = false;
    }
    showRoom();
    if (isEmpty()) {
      whenEmpty.run();
    }
  }

  private void advanceAll() {
    while (true) {
      Entry oldest = inFlight.peek();
      Entry next = waiting.peek();
      if (oldest != null && oldest.verdict != null) {
        inFlight.remove();
        if (!oldest.shed) {
          oldest.whenDone.accept(oldest.verdict);
        }
      } else if (next != null && mayStart(next)) {
        leave(waiting.remove());
      } else {
        return;
      }
    }
  }

  private void leave(Entry entry) {
    inFlight.add(entry);
    spareBytes -= entry.spareBytes;
    spare.release(entry.spareBytes);
    start(entry);
    if (entry.publication.retain()) {
      turns.pass(entry.publication.topic(), entry.stamp);
    }
  }

  private boolean mayStart(Entry entry) {
    return entry.joined.isDone()
        && inFlight.size() < MOST_IN_FLIGHT
        && !busyTopics.contains(entry.publication.topic())
        && (!entry.publication.retain() || turns.isNext(entry.publication.topic(), entry.stamp));
  }

  private void start(Entry entry) {
    if (entry.isWill) {
      entry.publishedMs = clock.getAsLong();
      // The node may hold other clients' publications for longer than a stop lasts.
      if (stopping.getAsBoolean() && !followsItsClientsOwn(entry)) {
        entry.priority = Priority.URGENT;
      }
    }
    Optional<String> refusal = entry.joined.join();
    Payload payload = Envelope.wrap(entry.publication);
    int room = Payload.MAX_BYTES - (entry.publication.retain() ? Envelope.AGAIN_BYTES : 0);
    if (entry.shed) {
      entry.verdict = new Verdict(PubAck.UNSPECIFIED_ERROR, "the bridge is stopping");
    } else if (refusal.isPresent()) {
      boolean passing = Groups.PASSING.contains(refusal.get());
      entry.verdict =
          new Verdict(passing ? PubAck.UNSPECIFIED_ERROR : PubAck.NOT_AUTHORIZED, refusal.get());
    } else if (payload.bytes().length > room) {
      entry.verdict = new Verdict(PubAck.QUOTA_EXCEEDED, "over 64 KiB with its topic: split it up");
    } else if (!entry.publication.retain() && left(entry).isEmpty()) {
      entry.verdict = new Verdict(PubAck.UNSPECIFIED_ERROR, EXPIRED);
    } else {
      boolean atLeastOnce = entry.publication.qos() == 1;
      if (atLeastOnce) {
        busyTopics.add(entry.publication.topic());
      }
      send(entry, atLeastOnce ? RESENDS : 0);
    }
  }

  private Optional<Publication> left(Entry entry) {
    return entry.publication.after(clock.getAsLong() - entry.publishedMs);
  }

  /** A retained one goes out though it has expired, since it still replaces the value before it. */
  private CompletableFuture<Outcome> attempt(Entry entry) {
    String group = entry.publication.group();
    if (entry.publication.retain()) {
      return hand(
          entry,
          Send.of(group, Envelope.wrap(entry.going()))
              .withPriority(entry.priority)
              .dated(entry.stamp.madeMs()));
    }
    Optional<Publication> left = left(entry);
    if (left.isEmpty()) {
      return CompletableFuture.completedFuture(new Outcome.Refused(EXPIRED));
    }
    Send send = Send.of(group, Envelope.wrap(left.get())).withPriority(entry.priority);
    if (left.get().expiryS().isEmpty()) {
      return hand(entry, send);
    }
    // It may yet wait in many places, so receivers count down from when that much was left.
    long leftS = left.get().expiryS().getAsLong();
    long dateMs = entry.publishedMs + 1000 * (entry.publication.expiryS().orElseThrow() - leftS);
    long holdS = Math.clamp(leftS, 1, send.hold().toSeconds());
    return hand(entry, send.holdingFor(Duration.ofSeconds(holdS)).dated(dateMs));
  }

  private CompletableFuture<Outcome> hand(Entry entry, Send send) {
    CompletableFuture<Outcome> outcome = groups.send(send);
    if (entry.isWill) {
      echoes.await(send, outcome, () -> entry.delivered = true);
    }
    return outcome;
  }

  private void send(Entry entry, int resends) {
    var _ =
        attempt(entry)
            .thenCompose(outcome -> values.outcome(entry.going(), outcome))
            .thenAccept(outcome -> {
              if (outcome instanceof Outcome.Unknown && resends > 0) {
                send(entry, resends - 1);
              } else {
                finish(entry, outcome);
              }
            });
  }

  private void finish(Entry entry, Outcome outcome) {
    entry.verdict =
        switch (outcome) {
          case Outcome.Confirmed _ -> new Verdict(PubAck.SUCCESS, "");
          case Outcome.Unknown _ -> new Verdict(PubAck.UNSPECIFIED_ERROR, "it was not confirmed");
          case Outcome.Refused(String reason) -> new Verdict(PubAck.UNSPECIFIED_ERROR, reason);
        };
    if (entry.publication.qos() == 1) {
      busyTopics.remove(entry.publication.topic());
    }
    advance();
  }
}
