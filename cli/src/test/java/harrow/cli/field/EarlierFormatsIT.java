package harrow.cli.field;

import static java.util.stream.IntStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The files that 07192c7e left on its users' disks open whole. {@code resources/earlier/make} tells
 * what happened to them.
 */
class EarlierFormatsIT {
  private static final List<String> BEFORE_CHO_STOPPED =
      Stream.concat(
              Stream.of("heard by all", "from the deputy", "on the ridge"), numbered("live ", 5))
          .toList();
  private static final Map<String, String> VALUES =
      Map.of("level", "high", "gone", "(cleared)", "road", "open");

  private @TempDir Path dir;
  private Field field;

  @BeforeEach
  void unpack() {
    field = new Field(dir);
    field.ana.run(
        "tar -xzf " + Field.ROOT.resolve("cli/src/test/resources/earlier/07192c7e.tar.gz"));
  }

  @AfterEach
  void stop() {
    field.close();
  }

  @Test
  void aNodeThatWasKilledInMidWriteHasAllThatItSavedAtEachLaterStart() throws IOException {
    for (int start = 0; start < 2; start++) {
      Job node = start(field.ana, "keys", "ana").shows(" ready ");
      assertHoldsAllThatAnaDid(field.ana);
      assertThat(field.ana.run("harrow status").out()).containsPattern("missing:.* dan");
      node.kill();
    }
  }

  @Test
  void aConsumerGoesOnWhereItHadGot() {
    start(field.ana, "keys", "ana").shows(" ready ");
    Job sub = field.ana.start("harrow sub ops --consumer dispatch").shows("fetched 100\n");
    assertThat(sub.out().lines())
        .contains("live 3", "live 4", "live 5", "from the deputy")
        .doesNotContain("heard by all", "live 1", "live 2")
        .doesNotHaveDuplicates();
  }

  @Test
  void aDeviceThatWasAwayIsGivenItAllAndTheWillFires() throws IOException {
    start(field.ana, "keys", "ana");
    start(field.ben, "keys", "dan").shows(" ready ");
    String lastSaved = Files.readAllLines(dir.resolve("expected/saved.txt")).getLast();
    Job sub = field.ben.start("harrow sub ops --json");
    sub.shows("fetched 100\"").shows(lastSaved + '"').shows("from the deputy");
    sub.shows("on the ridge");
    watch(field.ben).shows("\"key\":\"pump\".*silent").shows("caught_up");

    assertHoldsAllThatAnaDid(field.ben);
    assertThat(events(sub))
        .filteredOn(event -> event.path("event").asText().equals("gap"))
        .extracting(gap -> gap.path("reason").asText())
        .isSubsetOf("split", "merge", "rejoin");
  }

  @Test
  void itsParityStillMendsADamagedMessageThatItHadFetched() throws SQLException {
    String store = field.ana.run("ls state/ana/store/*.db").out().strip();
    try (var file = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve(store));
        var statement = file.createStatement()) {
      assertThat(
              statement.executeUpdate(
                  "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq = 30 AND feed IN (SELECT id FROM notes WHERE kind = 20)"))
          .isOne();
    }
    start(field.ana, "keys", "ana");
    start(field.ben, "keys", "dan").shows(" ready ");

    Job sub = field.ben.start("harrow sub ops").shows("fetched 100\n");
    assertThat(sub.out().lines()).containsAll(numbered("fetched ", 100).toList());
  }

  @Test
  void aDeviceThatWasGivenANewKeyOpensTheStoreOfItsEarlierOne() throws IOException {
    for (int start = 0; start < 2; start++) {
      Job node = start(field.cho, "keys", "cho").shows(" ready ");
      assertThat(texts(log(field.cho))).containsAll(BEFORE_CHO_STOPPED);
      assertThat(values(field.cho)).containsAllEntriesOf(VALUES);
      node.kill();
    }
  }

  @Test
  void andThenNoOtherKeyOpensIt() throws IOException {
    Job node = start(field.cho, "keys", "cho").shows(" ready ");
    assertThat(values(field.cho)).containsAllEntriesOf(VALUES);
    field.cho.run("while ls state/cho/store | grep -q resealing; do sleep 0.1; done");
    node.kill();
    assertThat(field.cho.run("ls state/cho/store").out()).doesNotContain(".key");

    String asDan = "harrow node --credentials keys/dan --state state/cho";
    assertThat(field.cho.start(asDan).complaint()).contains("cannot open", "--abandon-store");
    field.cho.start("exec " + asDan + " --abandon-store").shows(" ready ").kill();

    field.cho.run(
        "cd state/cho; rm -r store; mv abandoned-store-1 store; rm ../../keys/cho/inheritance");
    start(field.cho, "keys", "cho").shows(" ready ");
    assertThat(texts(log(field.cho))).containsAll(BEFORE_CHO_STOPPED);
  }

  @Test
  void aDeviceThatWasGivenANewKeyIsStillOwedItsMessages() {
    start(field.ana, "keys", "ana");
    start(field.cho, "keys", "cho").shows(" ready ");
    field.cho.start("harrow sub ops").shows("fetched 1\n").shows("fetched 100\n");
  }

  @Test
  void theAuthorityAndItsDeputyGoOnIssuing() {
    field.ana.run("harrow ca issue ca --groups ops --out keys eve");
    field.ana.run("harrow ca issue north --groups ops --out keys north-02");
    start(field.ana, "keys", "ana");
    start(field.ben, "keys", "eve");
    start(field.cho, "keys", "north-02");
    field.laptops().forEach(laptop -> laptop.sees(3));
  }

  @Test
  void aReplacementUnderARevokedNameIsInUntilItIsRevokedToo() {
    start(field.ana, "keys", "ana").shows(" ready ");
    Job lost = start(field.cho, "lost", "ben").shows(" view group=ops ");
    assertThat(field.ana.run("harrow status --json").out())
        .containsPattern("\"revoked\": ?\\[ ?\"ben");
    assertThat(lost.err()).contains(" members=1 ").doesNotContain(" members=2 ");
    lost.kill();

    field.ana.run("rm -rf state/ben");
    start(field.ben, "keys", "ben");
    field.ana.sees(2);
    field.ana.run("harrow ca revoke ca ben");
    field.ana.start("harrow ca announce ben.revocation").exit();
    field.ana.sees(1);
  }

  /** Only ana's disk has that value, in a note. Dan is a later member, so he must fetch it. */
  @Test
  void aValueThatWasOverwrittenReachesAnotherMemberAndOutlastsTheRevocationOfItsSuccessor() {
    Job ana = start(field.ana, "keys", "ana").shows(" ready ");
    start(field.ben, "keys", "dan");
    field.ben.sees(2);
    assertThat(field.ben.run("harrow values ops").out())
        .contains("ben: level = high")
        .doesNotContain("conflict");
    ana.kill();

    field.ben.run("harrow ca revoke ca ben");
    field.ben.start("harrow ca announce ben.revocation").exit();

    Job watch = watch(field.ben).shows("\"key\":\"level\".*\"unknown\":true,\"text\":\"\"");
    assertThat(field.ben.run("harrow values ops").out())
        .contains("level is unknown")
        .doesNotContain("low");

    start(field.ana, "keys", "ana");
    watch.shows("\"event\":\"conflict\".*\"key\":\"level\".*\"text\":\"low\"");
    assertThat(field.ben.run("harrow values ops").out())
        .contains(
            "level is cleared, since ben was revoked\n"
                + "  earlier, and may be out of date, from ana: level = low\n");
  }

  @Test
  void theBridgeStillHasItsSessionAndItsRetainedValue() {
    start(field.ana, "keys", "ana").shows(" ready ");
    field.ana.start("harrow mqtt --group ops --state bridge").shows("is served");
    field
        .ana
        .start("mosquitto_sub -h 127.0.0.1 -i truck -c -q 2 -v -t ops/other")
        .shows("(?s)ops/truck/order go north.*ops/truck/depot mill")
        .shows("ops/truck/load water");
    assertThat(field.ana.run("mosquitto_sub -h 127.0.0.1 -t ops/truck/depot -C 1").out())
        .isEqualTo("mill\n");
  }

  private void assertHoldsAllThatAnaDid(Laptop laptop) throws IOException {
    List<JsonNode> log = log(laptop);
    assertThat(log).allMatch(message -> message.path("proved").asBoolean());
    assertThat(texts(log))
        .containsAll(BEFORE_CHO_STOPPED)
        .containsSubsequence(numbered("fetched ", 100).toList())
        .containsSubsequence(Files.readAllLines(dir.resolve("expected/saved.txt")))
        .doesNotContain("at the ford")
        .doesNotHaveDuplicates();
    JsonNode file = log.stream().filter(message -> message.has("file")).findAny().orElseThrow();
    laptop.run("rm -f got; harrow get ops %s --out got".formatted(file.path("id").asText()));
    assertThat(dir.resolve("got")).hasSameBinaryContentAs(dir.resolve("expected/valley.txt"));
    assertThat(values(laptop)).containsAllEntriesOf(VALUES);
  }

  private static Job start(Laptop laptop, String keys, String name) {
    String peer = laptop.name.equals("ana") ? "192.168.1.12" : "192.168.1.11";
    return laptop.start(
        "harrow node --credentials %s/%s --state state/%2$s --peer %s --group ops"
            .formatted(keys, name, peer));
  }

  private static Job watch(Laptop laptop) {
    return laptop.start(
        """
        (printf '%s\\n' '{"op":"join","group":"ops","kept":false}' '{"op":"watch","group":"ops"}'; cat) |
          socat - "UNIX:$(harrow status --socket-path)"
        """);
  }

  private static Map<String, String> values(Laptop laptop) throws IOException {
    Job watch = watch(laptop).shows("snapshot_end");
    watch.kill();
    Map<String, String> values = new TreeMap<>();
    for (JsonNode event : events(watch)) {
      if (event.path("event").asText().equals("value")) {
        String text = event.path("cleared").asBoolean() ? "(cleared)" : event.path("text").asText();
        values.put(event.path("key").asText(), text);
      }
    }
    return values;
  }

  private static List<JsonNode> log(Laptop laptop) throws IOException {
    return events(laptop.run("harrow log ops --json"));
  }

  /** Leaves out a last line that is still being written. */
  private static List<JsonNode> events(Job job) throws IOException {
    String out = job.out();
    List<JsonNode> events = new ArrayList<>();
    for (String line : out.substring(0, out.lastIndexOf('\n') + 1).lines().toList()) {
      events.add(new ObjectMapper().readTree(line));
    }
    return events;
  }

  private static List<String> texts(List<JsonNode> messages) {
    return messages.stream().map(message -> message.path("text").asText()).toList();
  }

  private static Stream<String> numbered(String text, int count) {
    return rangeClosed(1, count).mapToObj(number -> text + number);
  }
}
