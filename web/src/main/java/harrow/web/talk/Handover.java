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
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Gives the node a line that a page has handed in: to be kept if it can be, and else plainly. */
final class Handover implements AutoCloseable {
  /** A kept send may wait for room, so each kind has a thread. {@link Sending} bounds its queue. */
  private enum Lane {
    URGENT,
    NORMAL,
    PHOTO
  }

  private final Map<Lane, ExecutorService> lanes = new EnumMap<>(Lane.class);
  private final Client client;
  private final Duration keep;
  private final Executor thread;
  private final Asker asker;

  Handover(Client client, Duration keep, Executor thread, Asker asker) {
    this.client = client;
    this.keep = keep;
    this.thread = thread;
    this.asker = asker;
  }

  void send(Room room, Post post, Typed typed) {
    Speech speech = new Speech(post.author.name(), typed.urgent(), typed.waitedMin(), typed.text());
    Priority priority = typed.urgent() ? Priority.URGENT : Priority.NORMAL;
    Send send = Send.of(room.group, speech.payload()).withPriority(priority);
    boolean hasPhoto = typed.photo().length > 0;
    room.sending.began(post);
    if (keep.isPositive()) {
      Lane lane = hasPhoto ? Lane.PHOTO : typed.urgent() ? Lane.URGENT : Lane.NORMAL;
      var _ =
          CompletableFuture.completedFuture(send)
              .thenComposeAsync(_ -> keep(send, typed.photo()), threadOf(lane))
              .whenCompleteAsync(
                  (saved, failure) -> {
                    if (failure == null) {
                      room.sending.kept(post, saved.id());
                      await(room, post, saved.outcome());
                    } else {
                      notKept(room, post, send, hasPhoto, rootOf(failure));
                    }
                  },
                  thread);
    } else if (hasPhoto) {
      end(room, post, new Outcome.Refused("this page keeps nothing, so it sends no photos"));
    } else {
      sendPlainly(room, post, send);
    }
  }

  @Override
  public void close() {
    lanes.values().forEach(ExecutorService::shutdown);
  }

  private CompletableFuture<Saved> keep(Send send, byte[] photo) {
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
      end(room, post, new Outcome.Unknown());
    } else if (hasPhoto) {
      end(room, post, new Outcome.Refused(String.valueOf(why.getMessage())));
    } else {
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

  private void end(Room room, Post post, Outcome outcome) {
    room.sending.ended(post, outcome);
    if (room.presence.isMember()) {
      asker.ask();
    } else {
      room.sending.settle(room.presence);
    }
  }

  private Executor threadOf(Lane lane) {
    return lanes.computeIfAbsent(
        lane, _ -> Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()));
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : rootOf(failure.getCause());
  }
}
