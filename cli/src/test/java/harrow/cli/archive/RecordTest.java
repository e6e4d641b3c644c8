package harrow.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptFile;
import harrow.client.KeptMessage;
import harrow.client.Member;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the node. */
class RecordTest {
  private static final Member CY = Member.parse("cy/1");
  private static final String FEED = "cy.0123456789abcdef.";

  @TempDir private Path dir;
  private long nowMs = 1000;

  @Test
  void aKillAtAnyByteLosesAndRepeatsNoKeptMessage() throws IOException {
    follow("whole", 3);
    byte[] whole = Files.readAllBytes(fileOf("whole"));
    Files.createDirectory(dir.resolve("cut"));
    for (int bytes = 0; bytes <= whole.length; bytes += 7) {
      Files.write(fileOf("cut"), Arrays.copyOf(whole, bytes));
      follow("cut", 4);
      assertThat(texts(export("cut"))).containsExactly("1", "2", "3", "4");
      assertThat(only("damaged", export("cut"))).isEmpty();
    }
  }

  @Test
  void aDamagedLineIsShownAndItsMessageIsAskedForAgain() throws IOException {
    follow("hq", 3);
    Files.writeString(
        fileOf("hq"), Files.readString(fileOf("hq")).replace("\"text\":\"2\"", "\0\0"));
    follow("hq", 3);

    assertThat(texts(export("hq"))).containsExactlyInAnyOrder("1", "2", "3");
    assertThat(only("damaged", export("hq"))).hasSize(1);
  }

  @Test
  void anUnprovedMessageDoesNotSilenceTheTrueOneWithItsId() throws IOException {
    try (Recorder hq = start("hq")) {
      hq.on(kept(1, "forged", false, Optional.empty()));
      hq.on(kept(1, "true", true, Optional.empty()));
      hq.on(kept(1, "true", false, Optional.empty()));
    }
    assertThat(texts(export("hq"))).containsExactly("forged", "true");
  }

  @Test
  void eachKindOfAbsenceIsMarkedFromTheLastSignOfLife() throws IOException {
    byte[] atKill;
    try (Recorder hq = start("hq")) {
      nowMs = 11_000;
      hq.onAlive(nowMs);
      atKill = Files.readAllBytes(fileOf("hq"));
    }
    Files.write(fileOf("hq"), atKill);
    nowMs = 20_000;
    try (Recorder hq = start("hq")) {
      nowMs = 21_000;
      hq.onAlive(nowMs);
      hq.on(new Event.Left("ops", Event.Left.DISCONNECTED, false));
      nowMs = 25_000;
      enter(hq, "hq");
      nowMs = 59_000;
      hq.onAlive(nowMs);
    }

    assertThat(only("unrecorded", export("hq")))
        .map(it ->
            "%s %s %s"
                .formatted(seconds(it, "time"), seconds(it, "until"), it.get("reason").asText()))
        .containsExactly(
            "11 20 the recorder was killed, or could not write, or its machine stopped",
            "21 25 its node was not running",
            "25 59 the recorder or its node stood still, or the clock was set");
    assertThat(export("hq").getFirst().get("event").asText()).isEqualTo("begin");
    assertThat(export("hq").getLast().get("event").asText()).isEqualTo("end");
  }

  /** B2140: what the node had dropped was older than the last line that the recorder read. */
  @Test
  void aRecorderThatFellBehindIsMarkedAbsentFromWhenItLastHadAll() throws IOException {
    try (Recorder hq = start("hq")) {
      nowMs = 19_000;
      hq.on(plain(1, "sent at 4 s", true));
      hq.onAlive(5000);
      hq.on(plain(2, "sent at 6 s", true));
      hq.on(new Event.Left("ops", Event.Left.SLOW, false));
      nowMs = 20_000;
      enter(hq, "hq");
    }

    assertThat(only("unrecorded", export("hq")))
        .map(it -> List.of(seconds(it, "time"), seconds(it, "until")))
        .containsExactly(List.of(5L, 20L));
  }

  @Test
  void recordsAreMergedByIdUnlessTheyDiffer() throws IOException {
    try (Recorder hq = start("hq");
        Recorder valley = start("valley")) {
      valley.on(plain(1, "go", true));
      nowMs++;
      hq.on(plain(1, "go", false));
      hq.on(plain(2, "left", false));
      valley.on(plain(2, "right", false));
      hq.on(kept(1, "map", true, Optional.of(new KeptFile("../map.pdf", 1, "00"))));
    }

    List<Map<String, String>> rows = sheet("hq", "valley", "hq");
    assertThat(rows)
        .filteredOn(row -> !row.get("text").isEmpty())
        .map(row -> row.get("text") + " " + row.get("proved") + " " + row.get("copy"))
        .containsExactly(
            "'go by some ", "'left no ", "'map yes none: it has yet to come", "'right no ");
    assertThat(rows)
        .map(row -> row.get("seen"))
        .contains("valley 1970-01-01T00:00:01.000Z | hq 1970-01-01T00:00:01.001Z unproved");
    assertThat(only("view", export("hq", "valley"))).hasSize(1);
  }

  @Test
  void usersTextStaysText() throws IOException {
    List<String> texts =
        List.of("=1+1", " @x", "007", "May 5", "a,\"b\"\r\n=2", "'", "", "\033ü\u2028");
    try (Recorder hq = start("hq")) {
      texts.forEach(text -> hq.on(plain(texts.indexOf(text) + 1, text, true)));
    }

    assertThat(texts(export("hq"))).isEqualTo(texts);
    assertThat(sheet("hq"))
        .filteredOn(row -> row.get("event").equals("message"))
        .map(row -> row.get("text"))
        .isEqualTo(texts.stream().map(text -> "'" + text).toList());
  }

  /**
   * B2718: such a spreadsheet heeds no quotes, and so cuts a text at its separator and line ends.
   */
  @Test
  void andCallsNothingInASpreadsheetThatExpectsAnotherSeparator() throws IOException {
    List<String> texts =
        List.of(
            "a;=HYPERLINK(A1);",
            "a;\" @cmd|x;",
            "a\t+SUM(1)",
            "a\r\n-SUM(1)",
            "1;-5\n- x\nb, -5 (c)");
    try (Recorder hq = start("hq")) {
      texts.forEach(text -> hq.on(plain(texts.indexOf(text) + 1, text, true)));
    }

    assertThat(sheet("hq"))
        .filteredOn(row -> row.get("event").equals("message"))
        .map(row -> row.get("text"))
        .containsExactly(
            "'a;'=HYPERLINK(A1);",
            "'a;\" '@cmd|x;",
            "'a\t'+SUM(1)",
            "'a\r\n'-SUM(1)",
            "'1;-5\n- x\nb, -5 (c)");
  }

  @Test
  void aDevicesNameIsNeitherADateNorATruthValue() throws IOException {
    try (Recorder hq = start("hq")) {
      OptionalLong none = OptionalLong.empty();
      int seq = 0;
      for (String name : List.of("mar-1", "SEPT2", "okt.3-27", "True", "medic-1", "maria")) {
        Member from = Member.parse(name + "/1");
        hq.on(new Event.Message("ops", "v", ++seq, from, true, new Payload.Text(""), none, none));
      }
    }

    assertThat(sheet("hq"))
        .filteredOn(row -> row.get("event").equals("message"))
        .map(row -> row.get("from"))
        .containsExactly("'mar-1", "'SEPT2", "'okt.3-27", "'True", "medic-1", "maria");
  }

  @Test
  void theFirstFormatIsReadAndALaterOneIsLeftAlone() throws IOException {
    String record =
        """
        {"event":"start","at_ms":1,"format":1,"group":"ops","recorder":"hq","cursor":""}
        {"event":"kept","at_ms":2,"id":"cy.0123456789abcdef.1","from":"cy","proved":true,"late":false,"sent_ms":1,"received_ms":2,"expires_ms":9,"text":"old","cursor":"1"}
        """;
    Files.createDirectory(dir.resolve("hq"));
    Files.writeString(fileOf("hq"), record);
    follow("hq", 2);
    assertThat(texts(export("hq"))).containsExactly("old", "2");
    assertThatThrownBy(() -> new Recorder(dir.resolve("hq"), "medics", () -> 0))
        .hasMessageContaining("a record of ops");

    Files.writeString(fileOf("hq"), record.replace("\"format\":1", "\"format\":2"));
    assertThatThrownBy(() -> start("hq")).hasMessageContaining("later version");
  }

  /** B2190. */
  @Test
  void aKeyedMessageIsRecordedThoughItIsReplacedBeforeTheDiskTellsIt() throws IOException {
    try (Recorder hq = start("hq")) {
      hq.on(live(message(1, "open", false, Optional.of("ford"))));
      hq.on(live(message(2, "closed", false, Optional.of("ford"))));
      hq.on(new KeptEvent.Arrived(message(2, "closed", true, Optional.of("ford")), "2"));
    }

    assertThat(only("kept", export("hq")))
        .map(it -> it.get("text").asText() + " " + it.get("seen").findValuesAsText("proved"))
        .containsExactly("open [false]", "closed [true]");
  }

  /** B2191. */
  @Test
  void aPutIsOneEntryHoweverAndHoweverOftenItCame() throws IOException {
    Payload text = new Payload.Text("closed");
    Value value = new Value("ops", "ford", new Stamp("17"), "cy", false, text, Optional.empty());
    try (Recorder hq = start("hq");
        Recorder valley = start("valley")) {
      hq.on(new StoreEvent.Changed(value));
      nowMs++;
      valley.on(new StoreEvent.Live((Event.Message) plain(1, "closed", false), value));
      valley.on(new StoreEvent.Changed(value));
    }
    try (Recorder hq = start("hq")) {
      hq.on(new StoreEvent.Changed(value));
    }

    assertThat(texts(export("hq"))).containsExactly("closed");
    assertThat(Files.readAllLines(fileOf("hq"))).filteredOn(it -> it.contains("ford")).hasSize(1);
    assertThat(only("value", export("hq", "valley")))
        .map(it -> it.get("id").asText() + " " + it.get("seen").findValuesAsText("by"))
        .containsExactly("v#1 [hq, valley]");
  }

  /** B2191: a node tells a value that has expired as it does one that was cleared. */
  @Test
  void onlyAClearingThatCameLiveIsCalledOne() throws IOException {
    Payload none = new Payload.Text("");
    Value value = new Value("ops", "ford", new Stamp("17"), "cy", true, none, Optional.empty());
    try (Recorder hq = start("hq");
        Recorder valley = start("valley")) {
      hq.on(new StoreEvent.Changed(value));
      valley.on(new StoreEvent.Live((Event.Message) plain(1, "", true), value));
    }

    assertThat(sheet("hq")).map(row -> row.get("note")).contains("it was cleared, or has expired");
    assertThat(sheet("hq", "valley"))
        .filteredOn(row -> row.get("event").equals("value"))
        .map(row -> row.get("note"))
        .containsExactly("cleared");
  }

  /** B2192. */
  @Test
  void plainAndKeptMessagesKeepTheOrderOfTheirViewThoughTheRecorderWasHeldUp() throws IOException {
    try (Recorder hq = start("hq")) {
      nowMs = 4000;
      KeptMessage answer = message(1, "no", true, Optional.empty());
      nowMs = 9000;
      hq.on(plain(1, "may we cross?", true));
      hq.on(live(answer));
      hq.on(plain(3, "why?", true));
      hq.on(new KeptEvent.Arrived(answer, "1"));
    }

    assertThat(texts(export("hq"))).containsExactly("may we cross?", "no", "why?");
  }

  /** B2192: the node had them all before the first was told, and the last just after the join. */
  @Test
  void whatARecorderHasMissedComesBetweenWhatItHeardBeforeAndAfter() throws IOException {
    List<KeptMessage> orders = new ArrayList<>();
    for (int seq = 1; seq <= 4; seq++) {
      nowMs = seq <= 2 ? 2000 : 9010;
      orders.add(message(seq, "" + seq, true, Optional.empty()));
    }
    nowMs = 5000;
    try (Recorder hq = start("hq")) {
      hq.on(live(orders.get(0)));
      hq.on(new KeptEvent.Arrived(orders.get(0), "1"));
    }
    nowMs = 9000;
    try (Recorder hq = start("hq")) {
      nowMs = 9005;
      hq.on(live(orders.get(3)));
      nowMs = 9020;
      orders.subList(1, 4).forEach(order -> hq.on(new KeptEvent.Arrived(order, "4")));
    }

    assertThat(texts(export("hq"))).containsExactly("1", "2", "3", "4");
  }

  /** B2193. */
  @Test
  void aRecordThatIsBehindEndsWhenItLastHadAll() throws IOException {
    try (Recorder hq = start("hq")) {
      nowMs = 19_000;
      hq.onAlive(5000);
      hq.on(plain(1, "sent at 6 s", true));
    }

    assertThat(only("end", export("hq"))).map(it -> seconds(it, "time")).containsExactly(5L);
  }

  /** B2194. */
  @Test
  void aFileThatFindsNoRoomIsSaidToHaveFoundNone() throws Exception {
    try (Recorder hq = start("hq")) {
      hq.on(kept(1, "map", true, Optional.of(new KeptFile("map.pdf", Long.MAX_VALUE, "00"))));
      CountDownLatch tried = new CountDownLatch(1);
      new FileFetcher(dir.resolve("hq"), "ops", null, hq, _ -> tried.countDown()).look();
      assertThat(tried.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(hq.owedFiles()).hasSize(1);
    }

    assertThat(only("kept", export("hq")).getFirst().at("/seen/0/no_copy").asText())
        .contains("no space");
  }

  private KeptMessage message(int seq, String text, boolean proved, Optional<String> key) {
    return message(seq, text, proved, key, Optional.empty());
  }

  private static KeptEvent live(KeptMessage message) {
    return new KeptEvent.Live((Event.Message) plain(0, "", message.proved()), message);
  }

  /** Tells it the messages after its cursor, up to that one. */
  private void follow(String site, int last) throws IOException {
    try (Recorder recorder = start(site)) {
      for (int seq = Integer.parseInt("0" + recorder.cursor()) + 1; seq <= last; seq++) {
        recorder.on(kept(seq, "" + seq, true, Optional.empty()));
      }
    }
  }

  private Recorder start(String site) throws IOException {
    Recorder recorder = new Recorder(dir.resolve(site), "ops", () -> nowMs);
    enter(recorder, site);
    return recorder;
  }

  private static void enter(Recorder recorder, String site) {
    recorder.on(new Event.Connected(site));
    recorder.on(new Event.View("ops", "v", CY, List.of(CY), List.of(), "", 1));
  }

  private static Event plain(int seq, String text, boolean proved) {
    OptionalLong none = OptionalLong.empty();
    return new Event.Message("ops", "v", seq, CY, proved, new Payload.Text(text), none, none);
  }

  private KeptEvent kept(int seq, String text, boolean proved, Optional<KeptFile> file) {
    return new KeptEvent.Arrived(message(seq, text, proved, Optional.empty(), file), "" + seq);
  }

  private KeptMessage message(
      int seq, String text, boolean proved, Optional<String> key, Optional<KeptFile> file) {
    Instant now = Instant.ofEpochMilli(nowMs);
    Duration left = Duration.ofHours(1);
    Payload payload = new Payload.Text(text);
    return new KeptMessage(
        "ops", FEED + seq, "cy", proved, now, now, false, left, key, file, payload);
  }

  private Path fileOf(String site) {
    return dir.resolve(site).resolve(RecordFile.NAME);
  }

  private void export(Timeline.Sink sink, String... sites) throws IOException {
    try (Timeline timeline = new Timeline()) {
      for (String site : sites) {
        timeline.add(dir.resolve(site));
      }
      timeline.writeTo(sink);
    }
  }

  private List<JsonNode> export(String... sites) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    export(entries::add, sites);
    return entries;
  }

  private List<Map<String, String>> sheet(String... sites) throws IOException {
    StringWriter text = new StringWriter();
    Sheet sheet = new Sheet(text, ',', it -> it);
    export(sheet, sites);
    sheet.flush();
    return new CsvMapper()
        .readerForMapOf(String.class)
        .with(CsvSchema.emptySchema().withHeader())
        .<Map<String, String>>readValues(text.toString().substring(1))
        .readAll();
  }

  private static List<JsonNode> only(String event, List<JsonNode> entries) {
    return entries.stream().filter(it -> it.get("event").asText().equals(event)).toList();
  }

  private static List<String> texts(List<JsonNode> entries) {
    return entries.stream()
        .filter(it -> it.has("text"))
        .map(it -> it.get("text").asText())
        .toList();
  }

  private static long seconds(JsonNode entry, String field) {
    return Instant.parse(entry.get(field).asText()).getEpochSecond();
  }
}
