package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Types the commands of docs/archive.md, with ana as headquarters and ben in the valley. */
class ArchiveIT {
  private static final int ORDERS = 300;

  @TempDir private Path dir;

  /** What a recorder remembers of so many keys does not fit in that heap. */
  @Test
  void anExportsMemoryDoesNotGrowWithTheKeys() throws IOException {
    int keys = 100_000;
    String put =
        """
        {"event":"value","at_ms":%d,"from":"cy","proved":true,"key":"tak/%1$036d","stamp":"%1$016x-%1$016x","text":"x"}\
        """;
    Path record = Files.createDirectory(dir.resolve("keys"));
    List<String> lines = new ArrayList<>();
    lines.add(
        """
        {"event":"start","at_ms":0,"format":1,"group":"ops","recorder":"hq","cursor":""}\
        """);
    IntStream.rangeClosed(1, keys).mapToObj(put::formatted).forEach(lines::add);
    Files.write(record.resolve("record.jsonl"), lines);

    try (Field field = new Field(dir)) {
      String export = "HARROW_JAVA_OPTS=-Xmx24m harrow archive export '%s' --json | wc -l";
      assertThat(field.ana.run(export.formatted(record)).out()).isEqualTo(keys + "\n");
    }
  }

  @Test
  void twoSitesRecordsMakeOneTimelineThroughKillsAndACut() throws IOException {
    List<String> manual =
        Files.readAllLines(Field.ROOT.resolve("docs/archive.md")).stream()
            .filter(line -> line.startsWith("harrow archive "))
            .map(line -> "exec " + line.replaceFirst(" &.*", ""))
            .toList();
    assertThat(manual).hasSize(4);
    try (Field field = new Field(dir).withNodes()) {
      Job hq = field.ana.start(manual.get(0)).shows("recording ops");
      Job valley = field.ben.start(manual.get(1)).shows("recording ops");
      assertThat(field.ana.start(manual.get(0)).complaint()).contains("another `harrow archive`");
      assertThat(field.cho.start("harrow archive medics --out no").complaint()).contains("medics");
      field.cho.run("harrow pub ops --min-members 3 '=1+1'");

      Job orders = field.cho.start("harrow pub ops --keep 1h");
      for (int order = 1; order <= ORDERS; order++) {
        orders.type("order " + order + "\n");
        if (order % 100 == 50) {
          awaitIn("record-hq", "\"order " + (order - 40) + "\"");
          hq.kill();
        } else if (order % 100 == 0) {
          hq = field.ana.start(manual.get(0)).shows("recording ops");
        }
      }
      awaitIn("record-valley", "order " + ORDERS);

      field.isolate(field.ben);
      field.ben.sees(1);
      field.ben.run("echo aside | harrow pub ops --min-members 1");
      field.ben.run("head -c 300000 /dev/urandom > map; harrow pub ops --keep 1h --file map");
      field.heal();
      awaitIn("record-hq", "\"event\":\"file\"");

      field.ana.node.kill();
      hq.shows("the node is away");
      field.ana.run("rm -r state/harrow/ana");
      field.ana.startNode();
      field.cho.run("harrow pub ops --keep 1h early"); // perhaps in a view with the dead node
      awaitIn("record-hq", "\"early\"");
      field.ana.sees(3);
      field.cho.run("harrow pub ops --keep 1h --min-members 3 last");
      awaitIn("record-hq", "\"last\"");
      awaitIn("record-valley", "\"last\"");
      valley.process().destroy();
      valley.exit();

      field.cho.run(manual.get(2));
      field.cho.run(manual.get(3));
      assertThat(
              field
                  .cho
                  .run("find record-* incident.csv -perm /077; cmp map record-hq/files/*")
                  .out())
          .isEmpty();
    }
    checkTheTimeline();
  }

  private void checkTheTimeline() throws IOException {
    List<JsonNode> all =
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(dir.resolve("incident.jsonl").toFile())
            .readAll();
    assertThat(all)
        .filteredOn(it -> it.path("text").asText().startsWith("order"))
        .allSatisfy(
            it -> assertThat(it.findValuesAsText("by")).containsExactlyInAnyOrder("ana", "ben"))
        .allSatisfy(it -> assertThat(it.findValuesAsText("proved")).containsOnly("true"))
        .map(it -> it.get("text").asText())
        .isEqualTo(IntStream.rangeClosed(1, ORDERS).mapToObj(n -> "order " + n).toList());
    assertThat(all)
        .filteredOn(it -> it.path("text").asText().equals("aside"))
        .map(it -> it.findValuesAsText("by"))
        .containsExactly(List.of("ben"));
    assertThat(all)
        .filteredOn(it -> it.get("event").asText().equals("unrecorded"))
        .map(it -> it.get("reason").asText().replaceFirst(",.*", ""))
        .containsExactly(
            "the recorder was killed",
            "the recorder was killed",
            "the recorder was killed",
            "its node was not running");
    assertThat(all).map(it -> it.path("reason").asText()).contains("split", "merge");
    assertThat(Files.readString(dir.resolve("incident.csv")))
        .containsOnlyOnce("\"'=1+1\"")
        .contains("/files/ben.");
  }

  private void awaitIn(String record, String text) {
    Job.until(
        () -> {
          try {
            return Files.readString(dir.resolve(record + "/record.jsonl")).contains(text);
          } catch (IOException halfWritten) {
            return false;
          }
        },
        () -> text + " in " + record);
  }
}
