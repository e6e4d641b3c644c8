package harrow.web.talk;

import harrow.client.Client;
import harrow.client.HarrowException;
import harrow.client.Outcome;
import harrow.client.Priority;
import harrow.client.Saved;
import harrow.client.Send;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives the node a line that a page has handed in: to be kept if it can be, and else plainly. */
final class Handover {
  /** The lines that must keep their order. {@link Sending} bounds how many wait in one. */
  private record Lane(String person, String group, Priority priority) {}

  /** A disk that is known to hang has been silent for longer, so the node refuses at once. */
  private static final Duration FAILED_DISK_HOLD = Duration.ofSeconds(5);

  private final Map<Lane, CompletableFuture<?>> lastInLane = new HashMap<>();
  private final Client client;
  private final Duration keep;
  private final Executor thread;
  private final InstantSource clock;
  private final Consumer<String> log;

  Handover(
      Client client, Duration keep, Executor thread, InstantSource clock, Consumer<String> log) {
    this.log = log;
    this.clock = clock;
    this.client = client;
    this.keep = keep;
    this.thread = thread;
  }

  /**
   * A frozen node would take the line long after its label was written, so it must answer first.
   */
  void send(Room room, Post post, Typed typed) {
    Priority priority = typed.urgent() ? Priority.URGENT : Priority.NORMAL;
    Instant taken = clock.instant();
    room.sending.began(post);
    if (!keep.isPositive() && typed.photo().length > 0) {
      room.sending.ended(
          post, new Outcome.Refused("this page keeps nothing, so it sends no photos"));
      return;
    }
    inTurn(
        new Lane(post.author.name(), room.group, priority),
        () ->
            client
                .checkBelongs(room.group)
                .handle((_, _) ->
                    Send.of(room.group, speech(post, typed, taken).payload())
                        .withPriority(priority))
                .thenComposeAsync(send -> handOver(room, post, send, typed.photo()), thread));
  }

  private Speech speech(Post post, Typed typed, Instant taken) {
    long waitedMin = typed.waitedMin() + Duration.between(taken, clock.instant()).toMinutes();
    return new Speech(
        post.author.name(),
        typed.urgent(),
        Math.clamp(waitedMin, typed.waitedMin(), Typed.MOST_MINUTES),
        typed.text());
  }

  private CompletableFuture<?> handOver(Room room, Post post, Send send, byte[] photo) {
    if (keep.isPositive()) {
      return keep(room, post, send, photo);
    }
    sendPlainly(room, post, send);
    return CompletableFuture.completedFuture(post);
  }

  /** A line has its place only once it is saved, photo and all, or has gone plainly instead. */
  private void inTurn(Lane lane, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<?> done =
        lastInLane
            .getOrDefault(lane, CompletableFuture.completedFuture(lane))
            .handle((_, _) -> lane)
            .thenComposeAsync(_ -> step.get(), thread);
    lastInLane.put(lane, done);
    var _ = done.whenCompleteAsync((_, _) -> lastInLane.remove(lane, done), thread);
  }

  private CompletableFuture<Saved> keep(Room room, Post post, Send send, byte[] photo) {
    return CompletableFuture.completedFuture(
            room.diskHasFailed ? send.holdingFor(FAILED_DISK_HOLD) : send)
        .thenComposeAsync(held -> save(held, photo), Thread::startVirtualThread)
        .whenCompleteAsync(
            (saved, failure) -> {
              if (failure == null) {
                room.sending.kept(post, saved.id());
                await(room, post, saved.outcome());
              } else {
                notKept(room, post, send, photo.length > 0, rootOf(failure));
              }
            },
            thread);
  }

  /** It may wait for room, and for an upload. */
  private CompletableFuture<Saved> save(Send send, byte[] photo) {
    if (photo.length == 0) {
      return client.keeping().send(send, keep);
    }
    try {
      var in = new ByteArrayInputStream(photo);
      return CompletableFuture.completedFuture(
          client.keeping().sendFile(send, keep, "photo.jpg", in, _ -> {}));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** A full disk must not silence people. What was refused never left, so this repeats nothing. */
  private void notKept(Room room, Post post, Send send, boolean hasPhoto, Throwable why) {
    if (!(why instanceof HarrowException known && known.isRefusal())) {
      room.sending.ended(post, new Outcome.Unknown());
    } else if (hasPhoto) {
      end(room, post, new Outcome.Refused(String.valueOf(why.getMessage())));
    } else {
      log.accept("a line for " + room.group + " is not kept: " + why.getMessage());
      post.notKeptBecause = why.getMessage();
      sendPlainly(room, post, send);
    }
  }

  private void sendPlainly(Room room, Post post, Send send) {
    room.sending.expect(post, send.payload());
    await(room, post, client.trySend(send));
  }

  private void await(Room room, Post post, CompletableFuture<Outcome> outcome) {
    var _ = outcome.thenAcceptAsync(result -> end(room, post, result), thread);
  }

  /** The page puts a refusal in a person's words, so only the operator sees the node's own. */
  private void end(Room room, Post post, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(String reason)) {
      log.accept("a line for " + room.group + " was refused: " + reason);
    }
    room.sending.ended(post, outcome);
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : rootOf(failure.getCause());
  }
}
