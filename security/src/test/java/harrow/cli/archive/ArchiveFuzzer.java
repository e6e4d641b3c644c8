package harrow.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import harrow.cli.front.Json;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Payload;
import harrow.security.fuzz.Choices;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * A record's file, which is exported, recorded in again, and exported once more. It may be refused
 * with its name. Otherwise the exports are sound, and nothing that it held is lost.
 */
public final class ArchiveFuzzer {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final CsvMapper CSV = new CsvMapper().enable(CsvParser.Feature.WRAP_AS_ARRAY);
  private static final Member CY = Member.parse("cy/1");

  private static final String KEPT =
      "{'event':'kept','at_ms':3,'id':'cy.0123456789abcdef.1','from':'cy','proved':true,'sent_ms':1,";

  private static final List<String> LINES =
      List.of(
          "{'event':'start','at_ms':1,'format':1,'group':'ops','recorder':'hq'}",
          "{'event':'view','at_ms':2,'id':'v','members':['cy'],'missing':['bo']}",
          KEPT + "'text':'go','cursor':'1'}",
          KEPT + "'expires_ms':9,'file':{'name':'map','bytes':1,'sha256':'00'}}",
          "{'event':'file','at_ms':4,'id':'cy.0123456789abcdef.1','reason':'none'}",
          "{'event':'value','at_ms':5,'from':'cy','proved':true,'key':'k','stamp':'17'}",
          "{'event':'message','at_ms':5,'id':'v#1','from':'cy','text':'go'}",
          "{'event':'alive','at_ms':6,'asked_ms':5}",
          "{'event':'unrecorded','at_ms':8,'since_ms':5,'reason':'away'}",
          "{'event':'stop','at_ms':9,'reason':'stopped'}");

  private static final List<String> FIELDS =
      List.of(
          ("event at_ms nth told_ms received_ms since_ms asked_ms sent_ms expires_ms format group"
                  + " recorder id from proved text data key stamp file reason members cursor owed"
                  + " late conflicts time sent until seen copy view")
              .split(" "));

  private static final List<String> VALUES =
      List.of(
          "null",
          "true",
          "-1",
          "1e400",
          "9223372036854775807",
          "-9223372036854775808",
          "''",
          "'=1+1'",
          "'..'",
          "'/etc/passwd'",
          "'\\u0000'",
          "'\\ud800'",
          "[]",
          "[{'copy':'=1'}]",
          "{'copy':'/etc/passwd','bytes':-1}");

  /** No input can hold it. */
  private static final String NEWS = UUID.randomUUID().toString();

  private static final Path DIRECTORY = create();
  private static final Path FILE = DIRECTORY.resolve(RecordFile.NAME);

  private ArchiveFuzzer() {}

  /** Few random bytes are lines of JSON, so after a zero byte the input chooses their fields. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    take(input.length > 0 && input[0] == 0 ? compose(new Choices(input)) : input);
  }

  private static byte[] compose(Choices choices) throws IOException {
    StringBuilder record = new StringBuilder();
    for (choices.below(1); choices.remain(); ) {
      ObjectNode line = (ObjectNode) JSON.readTree(choices.oneOf(LINES).replace('\'', '"'));
      for (int changes = choices.below(4); changes > 0; changes--) {
        String field = choices.oneOf(FIELDS);
        switch (choices.below(4)) {
          case 0 -> line.remove(field);
          case 1 -> line.put(field, new String(choices.chunk(), UTF_8));
          case 2 -> line.put(field, new String(choices.chunk(), UTF_8) + ".0123456789abcdef.1");
          default -> line.set(field, JSON.readTree(choices.oneOf(VALUES).replace('\'', '"')));
        }
      }
      record.append(line).append('\n');
    }
    return record.toString().getBytes(UTF_8);
  }

  private static void take(byte[] input) throws IOException {
    Files.write(FILE, input);
    try {
      var _ = export();
      recordNews();
    } catch (IOException refusal) {
      if (!refusal.getMessage().contains(DIRECTORY.toString())) {
        throw new AssertionError("the message names no record", refusal);
      }
      check(
          Arrays.equals(wholeLines(input), wholeLines(Files.readAllBytes(FILE))), "it was changed");
      return;
    }
    byte[] before = wholeLines(input);
    check(
        Arrays.equals(before, Arrays.copyOf(Files.readAllBytes(FILE), before.length)),
        "its lines were changed");
    check(
        export().stream().filter(it -> it.path("text").asText().equals(NEWS)).count() == 1,
        "what was recorded next is not there once");
  }

  private static void recordNews() throws IOException {
    try (Recorder recorder = new Recorder(DIRECTORY, "ops", () -> 1000)) {
      recorder.owedFiles().keySet().forEach(id -> checkIsInside(FileFetcher.copyIn(DIRECTORY, id)));
      recorder.on(new Event.Connected("hq"));
      recorder.on(new Event.View("ops", "v", CY, List.of(CY), List.of(), "", 1));
      recorder.on(new Event.Message("ops", "v", 1, CY, new Payload.Text(NEWS)));
    }
  }

  private static List<ObjectNode> export() throws IOException {
    List<ObjectNode> entries = new ArrayList<>();
    try (Timeline timeline = new Timeline()) {
      timeline.add(DIRECTORY);
      timeline.writeTo(entries::add);
    }
    StringWriter text = new StringWriter();
    Sheet sheet = new Sheet(text, ',', it -> it);
    Instant last = Instant.MIN;
    for (ObjectNode entry : entries) {
      sheet.take(entry);
      String line = Json.line(entry);
      check(line.lines().count() == 1 && JSON.readTree(line).isObject(), "an entry is no line");
      Instant time = Instant.parse(entry.get("time").asText());
      check(!time.isBefore(last), "the timeline goes back");
      last = time;
      for (JsonNode account : entry.get("seen")) {
        if (account.has("copy")) {
          checkIsInside(Path.of(account.get("copy").asText()));
        }
      }
    }
    sheet.flush();
    checkSheet(text.toString().substring(1), entries.size());
    return entries;
  }

  private static void checkSheet(String text, int entries) throws IOException {
    List<String[]> rows =
        CSV.readerFor(String[].class).<String[]>readValues(text.getBytes(UTF_8)).readAll();
    check(rows.size() == 1 + entries, "the sheet has other rows than entries");
    for (String[] row : rows) {
      check(row.length == rows.getFirst().length, "a row has other cells than the header");
      for (String cell : row) {
        check(cell.isEmpty() || "=+-@\t\r".indexOf(cell.charAt(0)) < 0, "a formula: " + cell);
      }
    }
  }

  private static void checkIsInside(Path copy) {
    check(DIRECTORY.resolve("files").equals(copy.normalize().getParent()), "a copy is at " + copy);
  }

  private static byte[] wholeLines(byte[] bytes) {
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] != '\n') {
      end--;
    }
    return Arrays.copyOf(bytes, end);
  }

  private static Path create() {
    try {
      Path directory = Files.createTempDirectory("harrow-fuzz");
      directory.toFile().deleteOnExit();
      directory.resolve(RecordFile.NAME).toFile().deleteOnExit();
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
