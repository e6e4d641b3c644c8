package harrow.bridge;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import harrow.bridge.SavedSession.Moment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Copies the sessions that have changed, and has another thread write them, so that no client waits
 * for a disk. One batch is under way at a time. Only the event loop calls it.
 */
final class Autosave {
  private static final long LEAST_REST_MS = 1000;

  /** After a batch the disk rests so many times as long, since the node's store shares it. */
  private static final int REST_FACTOR = 4;

  private record Revision(Session session, long number, List<String> groups) {}

  private record Batch(
      Map<String, Revision> revisions,
      Map<String, String> cursors,
      String passedOn,
      long standing,
      long beganMs,
      Runnable whenSaved,
      CompletableFuture<Optional<String>> failure) {}

  private final Broker broker;
  private final SessionFiles files;
  private final Executor disk;
  private final LongSupplier wallMs;

  /** The clients that may have a file. */
  private final Set<String> filed = new HashSet<>();

  private Map<String, Revision> saved = Map.of();
  private Map<String, String> savedCursors = Map.of();
  private String savedPassedOn = "";
  private Optional<Batch> batch = Optional.empty();
  private long savedStanding;
  private long restUntilMs;
  private boolean failing;

  Autosave(Broker broker, SessionFiles files, Executor disk, LongSupplier wallMs) {
    this.broker = broker;
    this.files = files;
    this.disk = disk;
    this.wallMs = wallMs;
  }

  /** Must come before any client. */
  void restore() throws IOException {
    List<SavedSession> sessions = files.read(now(), broker::log);
    sessions.forEach(session -> filed.add(session.clientId()));
    savedCursors = files.readCursors(broker::log);
    // What a group has kept since is no news to clients that come to it afresh.
    Map<String, String> needed = new HashMap<>(savedCursors);
    needed
        .keySet()
        .retainAll(sessions.stream().flatMap(each -> each.groups().stream()).collect(toSet()));
    broker.standing().restore(files.readRetained(broker::log));
    savedPassedOn = files.readPassedOn(broker::log);
    broker.cursors().start(needed, savedPassedOn);
    broker.sessions().restore(sessions);
  }

  void tick() {
    if (isIdle() && broker.nowMs() >= restUntilMs) {
      begin();
    }
  }

  /** Saves all now, and waits for the disk. It is for a stop, when no client is left. */
  void flush() {
    batch.ifPresent(this::finish);
    begin();
    batch.ifPresent(this::finish);
  }

  private boolean isIdle() {
    batch.filter(last -> last.failure.isDone()).ifPresent(this::finish);
    return batch.isEmpty();
  }

  private void finish(Batch done) {
    Optional<String> failure = done.failure.join();
    if (failure.isPresent() != failing) {
      broker.log(
          failure
              .map(why -> "sessions cannot be saved: " + why)
              .orElse("sessions are saved again"));
    }
    failing = failure.isPresent();
    if (!failing) {
      saved = done.revisions;
      savedCursors = done.cursors;
      savedPassedOn = done.passedOn;
      savedStanding = done.standing;
      filed.retainAll(saved.keySet());
      done.whenSaved.run();
    }
    long nowMs = broker.nowMs();
    restUntilMs = nowMs + Math.max(LEAST_REST_MS, REST_FACTOR * (nowMs - done.beganMs));
    batch = Optional.empty();
  }

  private void begin() {
    Map<String, Revision> revisions = new HashMap<>();
    List<SavedSession> changed = new ArrayList<>();
    List<String> groups = broker.groups();
    for (Session session : broker.sessions().all()) {
      if (session.isStored()) {
        Revision revision = new Revision(session, session.revision(), groups);
        revisions.put(session.clientId, revision);
        if (!revision.equals(saved.get(session.clientId))) {
          changed.add(broker.sessions().copy(session));
        }
      }
    }
    List<String> ended = filed.stream().filter(client -> !revisions.containsKey(client)).toList();
    Map<String, String> cursors = broker.cursors().copy();
    var moved = Optional.of(cursors).filter(not(savedCursors::equals));
    String passedOn = broker.cursors().copyPassedOn();
    var ids = Optional.of(passedOn).filter(not(savedPassedOn::equals));
    long standing = broker.standing().revision();
    var topics =
        Optional.of(broker.standing())
            .filter(_ -> standing != savedStanding)
            .map(StandingValues::copy);
    Runnable whenSaved = broker.cursors().afterSave();
    if (!changed.isEmpty()
        || !ended.isEmpty()
        || moved.isPresent()
        || ids.isPresent()
        || topics.isPresent()) {
      filed.addAll(revisions.keySet());
      Moment now = now();
      var failure =
          CompletableFuture.supplyAsync(() -> write(changed, ended, moved, ids, topics, now), disk);
      batch =
          Optional.of(
              new Batch(
                  revisions, cursors, passedOn, standing, now.uptimeMs(), whenSaved, failure));
    } else {
      whenSaved.run();
    }
  }

  private Optional<String> write(
      List<SavedSession> changed,
      List<String> ended,
      Optional<Map<String, String>> cursors,
      Optional<String> passedOn,
      Optional<List<String>> topics,
      Moment now) {
    try {
      files.write(changed, ended, now);
      if (passedOn.isPresent()) {
        files.writePassedOn(passedOn.get());
      }
      if (cursors.isPresent()) {
        files.writeCursors(cursors.get());
      }
      if (topics.isPresent()) {
        files.writeRetained(topics.get());
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private Moment now() {
    return new Moment(broker.nowMs(), wallMs.getAsLong());
  }
}
