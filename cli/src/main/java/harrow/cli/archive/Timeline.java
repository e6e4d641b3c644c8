package harrow.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.archive.RecordFile.Place;
import harrow.crypto.Hash;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

  private static final List<String> PRIVATE = List.of("cursor", "received_ms", "expires_ms");

  interface Sink {
    void take(ObjectNode entry) throws IOException;
  }

  /** A line of a record, or one that is {@code made} to say what is not there. */
  private record Seen(
      Source source, String recorder, long atMs, Place place, @Nullable ObjectNode made) {
    ObjectNode line() throws IOException {
      return made == null ? source.file.at(place) : made.deepCopy();
    }
  }

  private static final class Source {
    final RecordFile file;
    final Progress progress = new Progress();

    /** Why each file that the recorder has given up was not obtained. */
    final Map<String, String> lostFiles = new HashMap<>();

    long lastMs;

    Source(RecordFile file) {
      this.file = file;
    }
  }

  final List<String> damage = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();

  /** The earliest of each list comes first. */
  private final Map<ByteBuffer, List<Seen>> entries = new LinkedHashMap<>();

  void add(Path directory) throws IOException {
    Source source = new Source(RecordFile.toRead(directory));
    sources.add(source);
    long end = source.file.read((line, place) -> take(source, line, place));
    if (source.progress.presentMs > 0) {
      ObjectNode last = made("end", source.progress.presentMs, "this record ends here");
      enter(source, last, new Place(end, 0), true);
    }
  }

  private void take(Source source, @Nullable ObjectNode line, Place place) {
    boolean hadBegun = source.progress.presentMs > 0;
    source.progress.take(line);
    if (line == null) {
      damage.add("%s is damaged at byte %s".formatted(source.file, place.offset()));
      enter(source, made("damaged", source.lastMs, damage.getLast()), place, true);
      return;
    }
    source.lastMs = line.path("at_ms").asLong();
    if (!hadBegun && source.progress.presentMs > 0) {
      enter(source, made("begin", source.lastMs, "this record begins here"), place, true);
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

  private static ObjectNode made(String event, long atMs, String reason) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("event", event)
        .put("at_ms", atMs)
        .put("reason", reason);
  }

  private void enter(Source source, ObjectNode line, Place place, boolean isMade) {
    long atMs =
        line.path("received_ms").asLong(line.path("since_ms").asLong(line.path("at_ms").asLong()));
    Seen seen = new Seen(source, source.progress.recorder, atMs, place, isMade ? line : null);
    String identity =
        source.progress.group
            + (line.has("id") ? shared(line.deepCopy()) : seen.recorder + place.offset() + line);
    List<Seen> all =
        entries.computeIfAbsent(
            ByteBuffer.wrap(Hash.of("harrow archive entry", identity.getBytes(UTF_8))),
            _ -> new ArrayList<>(1));
    // A record may have been given twice, as with an older copy of it.
    if (all.stream()
        .noneMatch(
            it -> it.recorder.equals(seen.recorder) && it.atMs == atMs && it.place.equals(place))) {
      all.add(seen);
      all.sort(Comparator.comparingLong(Seen::atMs));
    }
  }

  private static ObjectNode shared(ObjectNode line) {
    return line.remove(MARKS).remove(PRIVATE).without("at_ms");
  }

  /** By the earliest time at which any recorder's node had each. */
  void writeTo(Sink sink) throws IOException {
    List<List<Seen>> all = new ArrayList<>(entries.values());
    all.sort(Comparator.comparingLong(seen -> seen.getFirst().atMs));
    for (List<Seen> each : all) {
      sink.take(entryOf(each));
    }
  }

  private ObjectNode entryOf(List<Seen> all) throws IOException {
    Seen first = all.getFirst();
    ObjectNode line = first.line();
    ObjectNode entry = JsonNodeFactory.instance.objectNode().put("time", utc(first.atMs));
    entry.put("group", first.source.progress.group).setAll(shared(line.deepCopy()));
    if (entry.remove("sent_ms") instanceof JsonNode sentMs) {
      entry.put("sent", utc(sentMs.asLong()));
    }
    if (entry.remove("since_ms") != null) {
      entry.put("until", utc(line.path("at_ms").asLong()));
    }
    ArrayNode seenBy = entry.putArray("seen");
    for (Seen seen : all) {
      ObjectNode account = seenBy.addObject().put("by", seen.recorder).put("time", utc(seen.atMs));
      account.setAll(seen.line().retain(MARKS));
      if (line.has("file")) {
        addCopy(account, seen.source, line.path("id").asText());
      }
    }
    return entry;
  }

  private static void addCopy(ObjectNode account, Source source, String id) {
    Path copy = FileFetcher.copyIn(source.file.directory, id);
    if (Files.isRegularFile(copy)) {
      account.put("copy", copy.toString());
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
    for (Source source : sources) {
      source.file.close();
    }
  }
}
