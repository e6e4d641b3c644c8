package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Ended;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command shows old knowledge as present, or makes up an outcome. The node is played. */
@Timeout(120)
class StaleNewsIT {
  private static final String STATUS =
      "{'event':'status','node':'ana','groups':[{'group':'ops','view':'later','missing_complete':true,'members':['ana/1','ben/1','cho/1']}]}";
  private static final String STABLE =
      "{'event':'outcome','group':'ops','ref':'1','result':'stable','view':'v','seq':1}";
  private static final String SAVED = "{'event':'saved','group':'ops','ref':'1','id':'ana/1/1'}";

  @TempDir Path directory;

  @Test
  void pubNamesThoseWhoWereMissingFromTheMessagesOwnView() throws Exception {
    Map<String, String> answers =
        Map.of("status", STATUS, "join", view("'cho'", true), "send", STABLE);

    assertThat(run(answers::get, "harrow pub ops hi").output())
        .contains("reached 2 of 3 members; missing cho");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pubFailsIfItKeptAMessageForAListThatMayBeShort(boolean complete) throws Exception {
    Map<String, String> answers =
        Map.of("status", STATUS, "join", view("", complete), "send", SAVED + "\n" + STABLE);

    Ended ended = run(answers::get, "harrow pub ops --keep 1h hi");

    assertThat(ended.status()).as(ended.output()).isEqualTo(complete ? 0 : 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'cy/1'"})
  void pubFailsIfItKeptAMessageAtANodeThatItsPeersRefuse(String company) throws Exception {
    String refused =
        "{'event':'status','node':'ana','peers':[{'name':'ben','reach':'refuses_us'}]}";
    String apart = view("'ben'", true).replace(",'ben/1'", company);
    Map<String, String> answers =
        Map.of("status", refused, "join", apart, "send", SAVED + "\n" + STABLE);

    Ended ended = run(answers::get, "harrow pub ops --keep 1h --hold 0 hi");

    assertThat(ended.status()).as(ended.output()).isOne();
    assertThat(ended.output()).contains("revoked");
  }

  @Test
  void aVisitorDoesNotReleaseAMessageThatNeedsAnotherMember() throws Exception {
    String visited = view("", true).replace("}", ",'passing':['ben']}");
    Map<String, String> answers = Map.of("status", STATUS, "join", visited, "send", STABLE);

    Ended ended = run(answers::get, "harrow pub ops --min-members 2 --hold 0.2 --json hi");

    assertThat(ended.output()).contains("refused").doesNotContain("stable");
    assertThat(ended.status()).isOne();
  }

  @Test
  void norDoesOneThatComesLater() throws Exception {
    try (Machine machine = new Machine(directory)) {
      var ana = machine.device("ana").start();
      Path output = directory.resolve("pub");
      Process pub =
          machine.start(
              output,
              machine.launcher,
              "pub",
              "ops",
              "--socket=" + ana.socket,
              "--min-members=2",
              "--json",
              "hi");
      try (Line client = ana.connect()) {
        while (!client.status().toString().contains("min_members")) {
          Thread.sleep(20);
        }
      }
      try (Line visitor = machine.device("ben").with("peer", ana.listen).start().connect()) {
        visitor.say("{'op':'join','group':'ops','passing':true}");
        pub.waitFor();
      }

      assertThat(Files.readString(output)).as("while only a visitor is there").contains("refused");
    }
  }

  @Test
  void aKeptSendThatMayBeOnNoDiskIsNotCalledUnknown() throws Exception {
    Map<String, String> answers =
        Map.of("status", STATUS, "join", view("", true), "send", "the node dies");

    Ended ended = run(answers::get, "harrow pub ops --keep 1h --json hi");

    assertThat(ended.status()).isOne();
    assertThat(ended.output()).contains("did not say whether it saved").doesNotContain("unknown");
  }

  @Test
  void aFileIsNotHeldByThoseWhoHaveOnlyItsCaption() throws Exception {
    try (Machine machine = new Machine(directory)) {
      var ana = machine.device("ana").with("group", "ops").start();
      var ben = machine.device("ben").with("group", "ops").with("peer", ana.listen).start();
      Path map = Files.write(directory.resolve("map"), new byte[40 << 20]);
      Ended sent =
          machine.run(
              "",
              machine.launcher,
              "pub",
              "ops",
              "--socket=" + ana.socket,
              "--keep=1h",
              "--min-members=2",
              "--file=" + map);
      ana.kill();
      assertThat(sent.status()).as(sent.output()).isZero();

      String id = sent.output().substring(sent.output().lastIndexOf(' ')).strip();
      Ended got =
          machine.run(
              "",
              machine.launcher,
              "get",
              "ops",
              id,
              "--socket=" + ben.socket,
              "--wait=5",
              "--out=" + map + ".copy");
      assertThat(got.status()).as(got.output()).isZero();
    }
  }

  @Test
  void aKeyThatIsNotTextIsRefused() throws Exception {
    assertThat(
            run(
                    _ -> null,
                    "LC_ALL=C.UTF-8 timeout 30 harrow pub ops --keep 1h --key $'H\\366rby' hi")
                .output())
        .contains("the key is not text");
  }

  @Test
  void aWatchedNodeThatFreezesIsNotShownAsWell() throws Exception {
    AtomicInteger asked = new AtomicInteger();

    Ended ended =
        run(
            _ -> asked.incrementAndGet() <= 2 ? STATUS : null,
            "grep -m1 answering < <(exec timeout 30 harrow status --watch --json 2>&1); kill $!");

    assertThat(ended.output()).contains("the node is not answering");
  }

  /** A follower is not told of it while earlier ones of its author are being fetched. */
  @Test
  void getFindsAFileThatHasOvertakenItsAuthorsBacklog() throws Exception {
    String file =
        "'file':{'name':'a','bytes':1,'sha256':'2d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a4881'}";
    String end = "{'event':'log_end','group':'ops','ref':'k1','cursor':'c'}";
    String logged =
        "{'event':'logged','group':'ops','ref':'k1','id':'ben.f.1','from':'ben','text':'',%s}\n";
    String part = "{'event':'downloaded','group':'ops','ref':'k2',%s,'data':'eA==','last':true}";
    var answers =
        Map.of(
            "join",
            view("", true),
            "status",
            STATUS,
            "follow",
            end,
            "log",
            logged.formatted(file) + end,
            "download",
            part.formatted(file));
    Path out = directory.resolve("out");

    Ended ended = run(answers::get, "harrow get ops ben.f.1 --wait 1 --out " + out);

    assertThat(ended.status()).as(ended.output()).isZero();
    assertThat(out).hasContent("x");
  }

  private static String view(String missing, boolean complete) {
    return "{'event':'view','group':'ops','view':'v','me':'ana/1','members':['ana/1','ben/1'],'key_id':'0123456789abcdef','missing':[%s],'missing_complete':%s}"
        .formatted(missing, complete);
  }

  private Ended run(UnaryOperator<String> answers, String script) throws Exception {
    Path socket = directory.resolve("s");
    try (Machine machine = new Machine(directory);
        var _ = new CannedNode(socket, answers)) {
      Path tools = Path.of(machine.launcher).toAbsolutePath().getParent();
      return machine.run(
          "",
          "bash",
          "-c",
          "export PATH='%s':$PATH HARROW_SOCKET='%s'; %s".formatted(tools, socket, script));
    }
  }
}
