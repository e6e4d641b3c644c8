package harrow.bridge;

import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One publication on its way into its group, through as many attempts as that takes. */
final class Outgoing {
  /** The node's limit on a value together with its key and claim. */
  private static final int MOST_VALUE_BYTES = 64_400;

  private static final int MOST_KEY_BYTES = 4096;

  /** What each counts for beside its payload, in a queue or at the node. */
  static final int OVERHEAD_BYTES = 512;

  /**
   * The longest hold that a node takes. If it gave one up for time, those behind it would go out
   * before its second copy. So overload holds the publishers back instead.
   */
  private static final Duration PATIENCE = Duration.ofMillis(Integer.MAX_VALUE);

  /** A will waits no longer for its client's publications to be saved: a request's usual hold. */
  static final long DISK_MS = 30_000;

  /** A flow of its own, so that a topic cannot be mistaken for a client's id. */
  private record RetainedTopic(String topic) {}

  record Attempt(Payload payload, CompletableFuture<Outcome> outcome) {}

  /** Where an attempt may go out: in that view, and behind the others of that chain, if any. */
  record Place(String view, Optional<String> chain) {
    Send of(Send send) {
      return chain.map(send::inChain).orElse(send).onlyInView(view);
    }

    Put of(Put put) {
      return chain.map(put::inChain).orElse(put).onlyInView(view);
    }
  }

  enum Kind {
    WILL,

    /** If it fails, its client sends it again, and then all that it has published since. */
    CHAINED,
    SINGLE
  }

  final Publication publication;
  final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

  final Doubts doubts = new Doubts();
  final String clientId;
  final Kind kind;

  /** An earlier one of its chain has failed, so it must not be handed to the node. */
  boolean isBehindAFailure;

  private final Optional<String> claim;
  private final Optional<Put.Date> date;
  private final long publishedMs;
  private @Nullable Put first;
  private @Nullable Stamp stamp;
  private boolean awaitsDisk;
  private long attemptedMs;
  private boolean kept;

  /** The next value of its topic that the node was given. */
  private @Nullable Outgoing successor;

  /**
   * @param claim the name under which its client has a will for this topic
   * @param date when its value is to count from, if not from its saving
   */
  Outgoing(
      String clientId,
      Publication publication,
      Optional<String> claim,
      long publishedMs,
      Kind kind,
      Optional<Put.Date> date) {
    this.date = date;
    this.kind = kind;
    this.clientId = clientId;
    this.publication = publication;
    this.claim = claim;
    this.publishedMs = publishedMs;
  }

  /** Returns how many bytes a node stores for this topic, beside its key and claim. */
  static int storeRoomBytes(String topic, Optional<String> claim) {
    return MOST_VALUE_BYTES - ByteBufUtil.utf8Bytes(topic) - claim.orElse("").length();
  }

  /** Says whether a node can carry this publication, which has been wrapped as that payload. */
  static Verdict checkSize(Publication publication, Payload payload, int roomBytes) {
    int keyBytes = publication.retain() ? ByteBufUtil.utf8Bytes(publication.topic()) : 0;
    return keyBytes > MOST_KEY_BYTES
        ? Verdict.ofSize("its retained topic", keyBytes, MOST_KEY_BYTES)
        : Verdict.ofSize("with its envelope it", payload.bytes().length, roomBytes);
  }

  /** A retained value also follows earlier ones of its topic, whichever client sent them. */
  List<?> flows() {
    return publication.retain()
        ? List.of(clientId, new RetainedTopic(publication.topic()))
        : List.of(clientId);
  }

  boolean isLarge() {
    return publication.content().length() > Window.SMALL_BYTES;
  }

  int queuedBytes() {
    return OVERHEAD_BYTES + publication.packetBytes(1);
  }

  /** A value goes again under its first stamp, so that it cannot beat one that has replaced it. */
  boolean mayGoAgain(Event.View view) {
    // The node is about to refuse what is behind it in its chain, which so has not overtaken it.
    return !awaitsDisk
        && (stamp != null || successors().noneMatch(it -> it.awaitsDisk && it.sharesChain(this)))
        && doubts.areSettledFor(view);
  }

  boolean sharesChain(Outgoing other) {
    return kind == Kind.CHAINED && other.kind == Kind.CHAINED && clientId.equals(other.clientId);
  }

  boolean hasAwaitedDisk(long forMs, long nowMs) {
    return awaitsDisk && nowMs - attemptedMs >= forMs;
  }

  boolean wasAttemptedBy(long atMs) {
    return attemptedMs <= atMs;
  }

  boolean needsDisk(Groups groups) {
    return publication.retain() || (groups.keepFor().isPresent() && mayBeKept() && !kept);
  }

  private boolean mayBeKept() {
    return publication.qos() == 1 && !publication.retain() && kind != Kind.WILL;
  }

  void noteSuccessor(Outgoing next) {
    successor = next;
  }

  /** Whether the node may have stamped a later value of its topic. */
  private boolean isOvertaken() {
    return successors().anyMatch(later -> later.stamp != null || later.awaitsDisk);
  }

  private Stream<Outgoing> successors() {
    return Stream.iterate(successor, Objects::nonNull, each -> each.successor);
  }

  /** Whether a second copy would be delivered as a new one, which its QoS forbids. */
  boolean mustNotRepeat() {
    return publication.qos() == 0 && Envelope.mayGoBare(publication);
  }

  Dated dated() {
    return new Dated(publication, publishedMs);
  }

  /**
   * Hands it to the node for that place alone, or else gives its verdict and returns nothing.
   *
   * @param saved told the id under which it is kept, if it is
   */
  Optional<Attempt> attempt(
      Groups groups, Envelope.Id id, Place place, long nowMs, Consumer<String> saved) {
    if (kept) {
      verdict.complete(Verdict.SUCCESS);
      return Optional.empty();
    }
    if (isBehindAFailure) {
      verdict.complete(Verdict.BEHIND_A_REFUSAL);
      return Optional.empty();
    }
    attemptedMs = nowMs;
    Optional<Publication> left = publication.after(nowMs - publishedMs);
    if (left.isEmpty() && !publication.retain()) {
      verdict.complete(Verdict.failure("it expired before it could be confirmed"));
      return Optional.empty();
    }
    if (first != null && stamp != null) {
      return Optional.of(
          new Attempt(first.payload(), groups.put(place.of(first.again(stamp)), _ -> {})));
    }
    if (isOvertaken()) {
      verdict.complete(Verdict.failure("the node may not have saved it, and has a later value"));
      return Optional.empty();
    }
    int roomBytes =
        publication.retain() ? storeRoomBytes(publication.topic(), claim) : Payload.MAX_BYTES;
    // A retained one that has expired still replaces the value before it.
    Publication going = left.orElseGet(publication::asClearing);
    Optional<Duration> keep =
        groups
            .keepFor()
            .filter(_ -> mayBeKept())
            .map(time -> Collections.min(List.of(time, going.lifetime().orElse(time))));
    Payload payload = Envelope.wrap(going, id, roomBytes, keep.map(Duration::toSeconds).orElse(0L));
    Verdict size = checkSize(going, payload, roomBytes);
    if (!size.succeeded()) {
      verdict.complete(size);
      return Optional.empty();
    }
    return Optional.of(
        new Attempt(
            payload,
            going.retain()
                ? put(groups, payload, going, place)
                : transmit(groups, place.of(send(payload, going)), keep, saved)));
  }

  private CompletableFuture<Outcome> transmit(
      Groups groups, Send send, Optional<Duration> keep, Consumer<String> saved) {
    if (keep.isEmpty()) {
      return groups.send(send);
    }
    awaitsDisk = true;
    return groups
        .keep(send, keep.get(), saved.andThen(_ -> saved()))
        .whenComplete((_, _) -> {
          awaitsDisk = false;
          if (kept) {
            verdict.complete(Verdict.SUCCESS);
          }
        });
  }

  /** The nodes now see to it that it arrives, so it never goes again. */
  private void saved() {
    kept = true;
    awaitsDisk = false;
  }

  private Send send(Payload payload, Publication left) {
    Send once = Send.of(publication.group(), payload);
    Send send = publication.qos() == 0 && kind != Kind.WILL ? once : once.holdingFor(PATIENCE);
    if (left.expiryS().isEmpty()) {
      return send;
    }
    // It may yet wait in many places, so receivers count down from when that much was left.
    long leftS = left.expiryS().getAsLong();
    long dateMs = publishedMs + 1000 * (publication.expiryS().orElseThrow() - leftS);
    long holdS = Math.clamp(leftS, 1, send.hold().toSeconds());
    return send.holdingFor(Duration.ofSeconds(holdS)).dated(dateMs);
  }

  private CompletableFuture<Outcome> put(
      Groups groups, Payload payload, Publication going, Place place) {
    Put undated = Put.of(going.group(), going.topic(), payload).holdingFor(PATIENCE);
    Put plain = date.map(it -> undated.dated(it.atMs(), it.after())).orElse(undated);
    Put put =
        going.isEmpty()
            ? plain.clearing()
            : going.lifetime().map(plain::expiringAfter).orElse(plain);
    first = claim.map(put::claimedBy).orElse(put);
    awaitsDisk = true;
    return groups.put(place.of(first), this::stored).whenComplete((_, _) -> awaitsDisk = false);
  }

  private void stored(Stamp given) {
    stamp = given;
    awaitsDisk = false;
  }
}
