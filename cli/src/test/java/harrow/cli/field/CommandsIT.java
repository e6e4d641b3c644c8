package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The verbs and the two examples, against three real nodes. */
class CommandsIT {
  private static Field field;

  @BeforeAll
  static void startNodes(@TempDir Path dir) {
    field = new Field(dir);
    field.withNodes();
  }

  @AfterEach
  void heal() {
    field.heal();
    field.laptops().forEach(laptop -> laptop.sees(3));
  }

  @AfterAll
  static void stopNodes() {
    field.close();
  }

  @Test
  void linesAndFilesPipeThroughUnchanged() {
    Job lines = field.ben.start("harrow sub ops --count 3000").shows("You are in ops");
    Job sent = field.ana.run("seq 3000 | harrow pub ops");
    assertThat(sent.out().lines()).hasSize(3000).allMatch(l -> l.endsWith("reached all 3 members"));
    assertThat(lines.succeeds().out()).isEqualTo(field.ana.run("seq 3000").out());

    Job file = field.cho.start("harrow sub ops --count 1 --raw > got").shows("You are in ops");
    field.ana.run("head -c 65536 /dev/urandom | tee sent | harrow pub ops --whole");
    file.succeeds();
    field.cho.run("cmp sent got");
  }

  @Test
  void pubFindsAGroupThatItsNodeIsNotYetIn() {
    Job sub = field.ben.start("harrow sub medics --count 1").shows("You are alone");
    assertThat(field.ana.run("LC_ALL=C harrow pub medics $'caf\\303\\251'").out())
        .contains("all 2 members");
    assertThat(sub.succeeds().out()).isEqualTo("caf\u00e9\n");
  }

  @Test
  void badInputGetsOneLine() {
    assertThat(field.ana.start("harrow status --socket nowhere").complaint())
        .contains("harrow node");
    assertThat(field.cho.start("harrow pub medics hi").complaint()).contains("medics");
    assertThat(field.cho.start("harrow sub medics").complaint()).contains("medics");
    assertThat(field.ana.start("head -c 70000 /dev/zero | harrow pub ops").complaint())
        .contains("64 KiB");
    assertThat(field.ana.start("harrow pub ops --min-members 4 --hold 0.2 hi").complaint())
        .startsWith("refused: ");
    assertThat(
            field
                .ana
                .start("harrow mqtt --allow-anonymous --listen 10.9.9.9:1883 2>&1 | tail -1")
                .succeeds()
                .out())
        .contains("choose another --listen");
  }

  @Test
  void pubTakesAPriorityAndAView() {
    assertThat(field.ana.run("harrow pub ops --priority urgent hi").out()).contains("stable");
    assertThat(field.ana.start("harrow pub ops --view 0123 hi").complaint())
        .startsWith("refused: it was only for view 0123");
    String view =
        field
            .ana
            .run("harrow pub ops --json hi")
            .out()
            .replaceAll("(?s).*\"view\":\"(\\w+)\".*", "$1");
    assertThat(field.ana.run("harrow pub ops --view " + view + " hi").out()).contains("stable");
  }

  @Test
  void aSplitAndAMergeAreToldAndALoneSenderIsWarned() {
    Job sub = field.ana.start("harrow sub ops").shows("You are in ops with ben and cho");
    field.isolate(field.cho);
    sub.shows("Split: lost touch with cho");
    field.cho.sees(1);
    assertThat(field.ana.run("harrow status").out()).contains("missing: cho");
    assertThat(field.ana.run("harrow pub ops --json 'evacuate now'").out())
        .contains("\"away\":[\"cho\"]");
    assertThat(field.ana.run("harrow pub ops 'evacuate now'").out())
        .isEqualTo("stable: reached 2 of 3 members; missing cho\n");
    Job lone = field.cho.start("harrow pub ops --hold 1 anyone");
    Job loneJson = field.cho.start("harrow pub ops --hold 1 --json anyone");
    assertThat(lone.complaint()).isEqualTo(loneJson.complaint()).contains("nobody else");
    assertThat(lone.out()).contains("stable", "alone");
    assertThat(loneJson.out()).contains("\"alone\":true");

    Job held = field.cho.start("harrow pub ops --min-members 3 --hold 60 'back again'");
    field.cho.run("until harrow status | grep '1 send held: .*min_members'; do sleep 0.1; done");
    field.heal();
    held.succeeds();
    sub.shows("Merged: back in touch with cho").shows("back again").kill();
    assertThat(sub.out()).isEqualTo("evacuate now\nevacuate now\nback again\n");
  }

  @Test
  void pubFailsIfAMemberThatItCountedOnIsLostBeforeItHoldsTheMessage() throws IOException {
    Job pub = field.ana.start("harrow pub ops --min-members 3 --hold 5");
    pub.type("one\n").shows("reached all 3");
    field.isolate(field.cho);
    pub.type("two\n").process().getOutputStream().close();
    assertThat(pub.exit()).as(pub::toString).isOne();
  }

  @Test
  void aReceiverWhoseNodeWasPausedIsToldOfTheGap() {
    Job sub = field.cho.start("harrow sub ops").shows("You are in ops with ana and ben");
    Job json = field.cho.start("harrow sub ops --json").shows("\"event\":\"view\"");
    Job chat = field.cho.start("harrow chat ops").shows("You are in ops");
    assertThat(sub.err()).doesNotContain("You may");
    long node = field.cho.node.process().pid();
    field.cho.run("kill -STOP " + node);
    field.ana.sees(2);
    field.cho.run("kill -CONT " + node);
    sub.shows("in touch with ana and ben. You may have missed messages in ops").kill();
    chat.shows("in touch with ana and ben. You may have missed messages in ops").kill();
    json.shows("\"event\":\"gap\".*\"reason\":\"merge\",\"devices\":\\[\"ana\",\"ben\"]").kill();
  }

  @Test
  void statusShowsTheSiteThatTheNodesFoundAndTheirUplink() {
    String site = "harrow status | grep -o 'in site ~[0-9a-v]*' || true";

    Job.until(
        () -> {
          String atAna = field.ana.run(site).out();
          return !atAna.isEmpty() && atAna.equals(field.ben.run(site).out());
        },
        () -> "one site at ana and ben");
    assertThat(field.ben.run("harrow status").out())
        .containsPattern("uplink is thought to carry at least [1-9][0-9.]* [kM]bit/s");
  }

  @Test
  void netcheckTellsTheCausesApart() {
    field.ana.run("harrow ca init other && harrow ca issue other --groups ops --out keys eve");
    Job eve =
        field.cho.start("harrow node --credentials keys/eve --listen 0.0.0.0:7401 --socket eve");
    field.cho.run("until harrow status --socket eve; do sleep 0.1; done");
    Job all =
        field.ana.start(
            "harrow netcheck ben cho 192.168.1.13:7401 192.168.1.13:7402 --group medics");

    assertThat(all.exit()).isEqualTo(1);
    assertThat(all.out().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("ben", ": ok: "),
            line -> assertThat(line).contains("not granted", "cho may not join medics"),
            line -> assertThat(line).contains("other authority"),
            line -> assertThat(line).contains("no answer"));
    eve.kill();

    field.cho.drop("iif eth0");
    field.ana.sees(2);
    Job oneWay = field.ana.start("harrow netcheck cho --json");
    assertThat(oneWay.exit()).isEqualTo(1);
    assertThat(oneWay.out()).contains("\"verdict\":\"one_way\"");
  }

  @Test
  void aClientOutlivesItsNodeAsANewMember() {
    Job sub = field.cho.start("harrow sub ops --json").shows("\"event\":\"view\"");
    String me = sub.out().replaceAll("(?s).*?(\"me\":\"[^\"]+\").*", "$1");
    field.cho.node.kill();
    sub.shows("\"event\":\"left\".*\"reason\":\"disconnected\"");
    field.cho.startNode();
    sub.shows("(?s)\"left\".*\"members\":\\[\"[^\"]+\",\"[^\"]+\",\"[^\"]+\"]");
    sub.shows("\"event\":\"gap\".*\"reason\":\"rejoin\"");
    field.cho.run("harrow pub ops --min-members 3 again");
    sub.shows("\"text\":\"again\"").kill();
    assertThat(sub.out().substring(sub.out().indexOf("\"left\""))).doesNotContain(me);
  }

  @Test
  void theExamplesRun() {
    Job sub = field.ben.start("harrow sub ops --count 2 --from").shows("You are in ops");
    Path examples = Field.ROOT.resolve("examples");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String libraries = Field.ROOT.resolve("target/images/current/lib") + "/*";

    Job fromJava =
        field.ana.run("'%s' -cp '%s' '%s/Hello.java' ops".formatted(java, libraries, examples));
    Job fromPython = field.cho.run("python3 '%s/hello.py' ops".formatted(examples));

    assertThat(fromJava.out()).contains("ana: hello from Java", "stable with 3 members");
    assertThat(fromPython.out()).endsWith("stable\n");
    assertThat(sub.succeeds().out()).isEqualTo("ana: hello from Java\ncho: hello from Python\n");
  }

  @Test
  void chatShowsWhatBecameOfEachLine() throws IOException {
    Job chat = field.ana.start("script -qec 'stty cols 120 rows 30; harrow chat ops' /dev/null");
    chat.shows("You are in ops")
        .type("helo\177lo\r")
        .shows("hello .*stable: reached all 3 members");
    field.ben.run("harrow pub ops $'copy \\033[2Jthat'");
    chat.shows("copy .\\[2Jthat").type("\4").succeeds();
    assertThat(chat.out()).doesNotContain("\033[2Jthat");
    assertThat(field.ben.run("echo piped | harrow chat ops").out())
        .contains("ben: piped  [stable")
        .doesNotContain("\033");
  }

  @Test
  void completionKnowsTheVerbsAndTheirFlags() {
    String complete =
        "source <(harrow completion); set +e; COMP_LINE='harrow %1$s'; COMP_WORDS=(harrow %1$s);"
            + " COMP_CWORD=%2$d; _complete_harrow; echo \"${COMPREPLY[@]}\"";
    assertThat(field.ana.run(complete.formatted("netc", 1)).out()).contains("netcheck");
    assertThat(field.ana.run(complete.formatted("status --w", 2)).out()).contains("--watch");
  }
}
