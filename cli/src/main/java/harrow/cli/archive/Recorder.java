package harrow.cli.archive;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import harrow.cli.front.KeptWords;
import harrow.cli.front.ValueWords;
import harrow.cli.front.Words;
import harrow.client.Absence;
import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a client is told into the lines of a record. A kept message and the cursor after it
 * share a line, so each is there exactly once however the process ends. Any thread may call it.
 */
final class Recorder implements Closeable {
  /** The node is asked at least this often, which bounds the time that a kill leaves in doubt. */
  static final long ALIVE_MS = 10_000;

  private static final long STANDSTILL_MS = 3 * ALIVE_MS;

  private static final List<String> FIELDS =
      List.of("proved", "view", "text", "data", "key", "stamp", "cleared", "presumed", "revoked");

  /**
   * It fails once the record cannot be written. Nothing is written after that, or after a close.
   */
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  private final Progress progress = new Progress();
  private final Recorded recorded = new Recorded();
  private final RecordFile file;
  private final String group;
  private final LongSupplier wallMs;
  private final KeptMoments moments;
  private Moment latest;
  private boolean hasNews;
  private @Nullable Absence absence;
  private String view = "";
  private boolean hasStarted;
  private boolean isDirty;

  Recorder(Path directory, String group, LongSupplier wallMs) throws IOException {
    this.group = group;
    this.wallMs = wallMs;
    file = RecordFile.toAppend(directory, (line, _) -> note(line));
    latest = progress.last;
    moments = new KeptMoments(latest);
    if (!progress.group.isEmpty() && !progress.group.equals(group)) {
      file.close();
      throw new IOException(
          "%s is a record of %s: give each group its own --out"
              .formatted(directory, progress.group));
    }
  }

  synchronized String cursor() {
    return progress.cursor;
  }

  /** See {@link Progress#owedFiles}. */
  synchronized Map<String, Progress.Owed> owedFiles() {
    return Map.copyOf(progress.owedFiles);
  }

  synchronized void on(Event event) {
    switch (event) {
      case Event.Connected(String node) -> {
        hasStarted = true;
        ObjectNode start = line("start").put("format", RecordFile.FORMAT).put("group", group);
        append(start.put("recorder", node).put("cursor", progress.cursor));
      }
      case Event.View next -> onView(next);
      case Event.Message message -> write(message("message", message, Json.event(message)));
      case Event.Gap gap ->
          write(list(line("gap").put("reason", gap.reason()), "devices", gap.devices()));
      case Event.Forgery forgery -> {
        ObjectNode line = line("forgery").put("from", forgery.from().name());
        line.put("view", forgery.view());
        write(forgery.seq() == 0 ? line : line.put("id", idOf(forgery.view(), forgery.seq())));
      }
      case Event.Left left ->
          stop(
              left.nodeWentAway()
                  ? "its node was not running"
                  : "the recorder was put out of the group: " + left.reason());
      case Event.Disconnected _, Event.Rekeying _, Event.Problem _ -> {}
    }
  }

  private void onView(Event.View next) {
    if (!progress.isPresent && progress.presentMs > 0) {
      markUnrecorded(progress.absence);
    }
    if (!progress.isPresent) {
      moments.onPresent(wallMs.getAsLong());
    }
    view = next.view();
    ObjectNode line = list(line("view").put("id", view), "members", Words.names(next.members()));
    write(absence != null && absence.view().equals(view) ? withMissing(line, absence) : line);
  }

  /** It comes before its view, and again if the node corrects it. */
  synchronized void on(Absence latest) {
    absence = latest;
    if (progress.isPresent && latest.view().equals(view)) {
      write(withMissing(line("missing").put("id", view), latest));
    }
  }

  private static ObjectNode withMissing(ObjectNode line, Absence absence) {
    return list(line, "missing", absence.missing()).put("missing_complete", absence.complete());
  }

  synchronized void on(StoreEvent event) {
    switch (event) {
      case StoreEvent.Live put -> write(message("value", put.message(), ValueWords.json(put)));
      case StoreEvent.Changed(Value value) -> onStored(value);
      case StoreEvent.Conflict(Value loser, Stamp _) -> onStored(loser);
      case StoreEvent.Failed failed ->
          write(line("gap").put("reason", "watch_failed: " + failed.reason()));
      case StoreEvent.SnapshotBegin _,
          StoreEvent.SnapshotEnd _,
          StoreEvent.CaughtUp _,
          StoreEvent.Dropped _ -> {}
    }
  }

  private void onStored(Value value) {
    if (!recorded.has(value) && !value.unknown()) {
      ObjectNode line = line("value").put("from", value.author()).put("proved", true);
      if (value.cleared() && value.revoked().isEmpty()) {
        line.put("reason", "it was cleared, or has expired");
      }
      write(line.setAll(ValueWords.json(value).retain(FIELDS)));
    }
  }

  private ObjectNode message(String event, Event.Message message, ObjectNode fields) {
    ObjectNode line = line(event).put("id", idOf(message.view(), message.seq()));
    line.put("from", message.from().name());
    return line.setAll(fields.retain(FIELDS));
  }

  private static String idOf(String view, long seq) {
    return view + "#" + seq;
  }

  synchronized void on(KeptEvent event) {
    switch (event) {
      case KeptEvent.Live live -> onLive(live.message());
      case KeptEvent.Arrived(KeptMessage message, String cursor) -> onStored(message, cursor);
      case KeptEvent.Expired gap ->
          write(
              list(line("gap").put("reason", gap.reason()), "devices", gap.authors())
                  .put("cursor", gap.cursor()));
      case KeptEvent.UpToDate end -> write(line("alive").put("cursor", end.cursor()));
      case KeptEvent.Failed failed ->
          write(line("gap").put("reason", "keeping_failed: " + failed.reason()));
    }
  }

  /** One with a key may be replaced before the disk has told it. */
  private void onLive(KeptMessage message) {
    Moment told = now();
    moments.onLive(message, told);
    if (message.key().isPresent() && !recorded.has(message.id(), message.proved())) {
      write(kept(message, told));
    }
  }

  private void onStored(KeptMessage message, String cursor) {
    Moment live = moments.takeLive(message);
    boolean addsMarks = live != null && (message.unordered() || !message.conflicts().isEmpty());
    if (addsMarks || !recorded.has(message.id(), message.proved())) {
      Moment told = live != null ? live : moments.ofUnheard(message, now());
      write(kept(message, told).put("cursor", cursor));
    }
  }

  private ObjectNode kept(KeptMessage message, Moment told) {
    ObjectNode fields = KeptWords.json(message).remove(List.of("group", "fresh_ms"));
    return line("kept").put("told_ms", told.ms()).put("nth", told.nth()).setAll(fields);
  }

  /** That message's file is whole in the record's directory, unless there is a reason why not. */
  synchronized void onFile(String id, @Nullable String reason) {
    ObjectNode line = line("file").put("id", id);
    write(reason == null ? line : line.put("reason", reason));
  }

  /** That message's file will be tried again. */
  synchronized void onFileUnwritten(String id, String reason) {
    write(line("file").put("id", id).put("reason", reason).put("owed", true));
  }

  /** Whether an entry has been written since this was last asked. */
  synchronized boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  /** The node has answered, so all that it had told before it was asked has been recorded. */
  synchronized void onAlive(long askedMs) {
    if (progress.isPresent) {
      write(line("alive").put("asked_ms", askedMs));
    }
  }

  private void stop(String reason) {
    moments.onAbsent(now());
    write(line("stop").put("reason", reason));
  }

  private void write(ObjectNode line) {
    long sinceMs = line.path("at_ms").asLong() - progress.presentMs;
    if (progress.isPresent && sinceMs > STANDSTILL_MS) {
      markUnrecorded("the recorder or its node stood still, or the clock was set");
    }
    append(line);
  }

  private void note(@Nullable ObjectNode line) {
    progress.take(line);
    recorded.take(line);
  }

  private void markUnrecorded(String reason) {
    append(line("unrecorded").put("since_ms", progress.wholeMs).put("reason", reason));
  }

  private void append(ObjectNode line) {
    if (hasStarted && !ended.isDone()) {
      try {
        file.append(line);
        note(line);
        isDirty = true;
        hasNews |= !line.has("asked_ms");
      } catch (IOException e) {
        ended.completeExceptionally(e);
      }
    }
  }

  /** It holds up no writer meanwhile. */
  void sync() throws IOException {
    if (takeDirty()) {
      file.sync();
    }
  }

  private synchronized boolean takeDirty() {
    boolean was = isDirty;
    isDirty = false;
    return was;
  }

  private Moment now() {
    latest = latest.next(wallMs.getAsLong());
    return latest;
  }

  private ObjectNode line(String event) {
    Moment at = now();
    ObjectNode line =
        JsonNodeFactory.instance.objectNode().put("event", event).put("at_ms", at.ms());
    return at.nth() == 0 ? line : line.put("nth", at.nth());
  }

  private static ObjectNode list(ObjectNode line, String field, List<String> names) {
    names.forEach(line.putArray(field)::add);
    return line;
  }

  /** The node may have told more than has been read, so this is dated at the last line before. */
  @Override
  public synchronized void close() throws IOException {
    if (progress.isPresent) {
      append(
          line("stop").put("at_ms", progress.presentMs).put("reason", "the recorder was stopped"));
    }
    ended.complete(null);
    try (file) {
      sync();
    }
  }
}
