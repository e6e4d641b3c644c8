package harrow.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.archive.RecordFile.Place;
import harrow.cli.archive.Sightings.Seen;
import harrow.crypto.Hash;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges records. Lines that have an id and agree in all but who saw them when are one entry, so
 * two accounts that differ are both shown. Payloads stay on the disk until they are written out.
 */
final class Timeline implements Closeable {
  private static final DateTimeFormatter UTC =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /** What each recorder says for itself of one and the same thing. */
  private static final List<String> MARKS = List.of("proved", "late", "unordered", "conflicts");

  private static final List<String> PRIVATE =
      List.of("at_ms", "nth", "told_ms", "cursor", "received_ms", "expires_ms");

  /** The export makes these itself, whatever a line says. */
  private static final List<String> DERIVED = List.of("time", "group", "sent", "until", "seen");

  /** A put has these only where it came live. */
  private static final List<String> OF_LIVE_PUT = List.of("id", "view");

  interface Sink {
    void take(ObjectNode entry) throws IOException;
  }

  private static final class Source {
    final RecordFile file;
    final Progress progress = new Progress();

    /** Why each file was not obtained, if the recorder has said. */
    final Map<String, String> lostFiles = new HashMap<>();

    Source(RecordFile file) {
      this.file = file;
    }
  }

  final List<String> damage = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();

  private final Sightings sightings;

  Timeline() throws IOException {
    sightings = new Sightings();
  }

  void add(Path directory) throws IOException {
    Source source = new Source(RecordFile.toRead(directory));
    sources.add(source);
    long end = source.file.read((line, place) -> take(source, line, place));
    if (source.progress.presentMs > 0) {
      ObjectNode last =
          made(
              "end",
              new Moment(source.progress.wholeMs, Integer.MAX_VALUE),
              "this record is whole up to here");
      enter(source, last, new Place(end, 0), true);
    }
  }

  private void take(Source source, @Nullable ObjectNode line, Place place) throws IOException {
    boolean hadBegun = source.progress.presentMs > 0;
    source.progress.take(line);
    if (line == null) {
      damage.add("%s is damaged at byte %s".formatted(source.file, place.offset()));
      enter(source, made("damaged", source.progress.last, damage.getLast()), place, true);
      return;
    }
    if (!hadBegun && source.progress.presentMs > 0) {
      enter(source, made("begin", source.progress.last, "this record begins here"), place, true);
    }
    switch (line.path("event").asText()) {
      case "start", "stop", "alive" -> {}
      case "file" -> {
        if (line.has("reason")) {
          source.lostFiles.put(line.path("id").asText(), line.path("reason").asText());
        }
      }
      default -> enter(source, line, place, false);
    }
  }

  private static ObjectNode made(String event, Moment at, String reason) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("event", event)
        .put("at_ms", at.ms())
        .put("nth", at.nth())
        .put("reason", reason);
  }

  private void enter(Source source, ObjectNode line, Place place, boolean isMade)
      throws IOException {
    String recorder = source.progress.recorder;
    String identity =
        line.has("stamp")
            ? sorted(shared(line.deepCopy()).remove(OF_LIVE_PUT).without("reason"))
            : line.has("id") ? sorted(shared(line.deepCopy())) : recorder + place.offset() + line;
    sightings.add(
        Hash.of("harrow archive entry", (source.progress.group + identity).getBytes(UTF_8)),
        new Seen(
            sources.indexOf(source),
            recorder,
            Moment.of(line),
            place,
            isMade ? line.toString() : null));
  }

  private static String sorted(ObjectNode fields) {
    return fields.propertyStream().map(Object::toString).sorted().toList().toString();
  }

  private static ObjectNode shared(ObjectNode line) {
    return line.remove(MARKS).remove(PRIVATE).remove(DERIVED);
  }

  /** By the earliest time at which any recorder was told each. */
  void writeTo(Sink sink) throws IOException {
    sightings.inOrder(all -> sink.take(entryOf(all)));
  }

  private ObjectNode entryOf(List<Seen> all) throws IOException {
    Seen first = all.getFirst();
    ObjectNode line = lineOf(first);
    ObjectNode entry = JsonNodeFactory.instance.objectNode().put("time", utc(first.moment().ms()));
    entry.put("group", sourceOf(first).progress.group).setAll(shared(line.deepCopy()));
    if (entry.remove("sent_ms") instanceof JsonNode sentMs) {
      entry.put("sent", utc(sentMs.asLong()));
    }
    if (entry.remove("since_ms") != null) {
      entry.put("until", utc(line.path("at_ms").asLong()));
    }
    ArrayNode seenBy = entry.putArray("seen");
    // A record may have been given twice. And what is stored comes both live and from the disk.
    boolean isStored = line.has("stamp") || line.has("sent_ms");
    Map<List<?>, ObjectNode> accounts = new HashMap<>();
    for (Seen seen : all) {
      ObjectNode its = seen.equals(first) ? line : lineOf(seen);
      its.deepCopy()
          .retain(OF_LIVE_PUT)
          .properties()
          .forEach(it -> entry.putIfAbsent(it.getKey(), it.getValue()));
      ObjectNode account =
          accounts.computeIfAbsent(
              isStored
                  ? List.of(seen.recorder())
                  : List.of(seen.recorder(), seen.moment(), seen.place()),
              _ ->
                  seenBy
                      .addObject()
                      .put("by", seen.recorder())
                      .put("time", utc(seen.moment().ms())));
      addMarks(account, its);
      if (isStored && !its.has("reason")) {
        // A clearing that came live was no expiry.
        entry.remove("reason");
      }
      if (line.has("file") && !account.has("copy")) {
        addCopy(account, sourceOf(seen), line.path("id").asText());
      }
    }
    return entry;
  }

  /** The first line has the say, but a later one may prove the sender, or add a mark. */
  private static void addMarks(ObjectNode account, ObjectNode line) {
    MARKS.stream().filter(line::has).forEach(mark -> account.putIfAbsent(mark, line.get(mark)));
    if (line.path("proved").asBoolean()) {
      account.put("proved", true);
    }
  }

  private Source sourceOf(Seen seen) {
    return sources.get(seen.source());
  }

  private ObjectNode lineOf(Seen seen) throws IOException {
    RecordFile file = sourceOf(seen).file;
    return seen.made() instanceof String made
        ? file.whole(made.getBytes(UTF_8))
        : file.at(seen.place());
  }

  private static void addCopy(ObjectNode account, Source source, String id) {
    Path copy = FileFetcher.copyIn(source.file.directory, id);
    if (Files.isRegularFile(copy)) {
      account.put("copy", copy.toString()).remove("no_copy");
    } else {
      String otherwise =
          source.progress.owedFiles.containsKey(id)
              ? "it has yet to come"
              : "it is gone from " + source.file.directory;
      account.put("no_copy", Objects.requireNonNullElse(source.lostFiles.get(id), otherwise));
    }
  }

  private static String utc(long ms) {
    return UTC.format(Instant.ofEpochMilli(ms));
  }

  @Override
  public void close() throws IOException {
    try (sightings) {
      for (Source source : sources) {
        source.file.close();
      }
    }
  }
}
