package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept messages on their way through {@code sub} and {@code chat} into a pipe. */
class PipesIT {
  private static Field field;
  private static Laptop ana;

  @BeforeAll
  static void keepNine(@TempDir Path directory) {
    field = new Field(directory);
    ana = field.ana;
    ana.run(
        "harrow ca init ca && harrow ca issue ca --groups ops,maps,gauges,levels,quiet --out keys ana");
    ana.startNode();
    ana.sees(1);
    ana.start("seq 9 | harrow pub ops --keep 1h").shows("line 9");
  }

  @AfterAll
  static void close() {
    field.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--consumer early", "--resume place"})
  void whatAReaderHasLeftInThePipeComesAgain(String who) {
    String sub = "harrow sub ops " + who;
    ana.run(sub + " --count 9 | { read one; read two; sleep 3; }");

    assertThat(firstOf(sub)).isEqualTo("3");
  }

  @Test
  void whatIsReadOnlyAfterTheEndIsGivenAndComesAgain() {
    String sub = "harrow sub ops --consumer late";
    Job late =
        ana.run(
            "{ %s --count 2; touch end; } | { until [ -e end ]; do sleep 0.1; done; cat; }"
                .formatted(sub));

    assertThat(late.out()).isEqualTo("1\n2\n");
    assertThat(late.err()).contains("will come again");
    assertThat(firstOf(sub)).isEqualTo("1");
  }

  @Test
  void allThatAFailingReaderNeverReadComesAgain() {
    String sub = "harrow sub ops --consumer failing";
    ana.run(sub + " --count 9 2>said | { until [ -s said ]; do sleep 0.1; done; sleep 4; }");

    assertThat(firstOf(sub)).isEqualTo("1");
  }

  @Test
  void andWhatAWorkerLeavesThatStopsPolitelyWithIt() {
    String sub = "harrow sub ops --consumer polite";
    ana.run(
        "sh -c 'echo $$ > pid; exec %s' | { read one; sleep 3; kill $(cat pid); sleep 2.5; }"
            .formatted(sub));

    assertThat(firstOf(sub)).isEqualTo("2");
  }

  @Test
  void andWhatASlowOneLeavesHoweverLongItWorked() {
    String sub = "harrow sub ops --consumer slow";
    ana.run(sub + " --count 9 | for each in 1 2 3 4 5; do read line; sleep 3; done");
    assertThat(firstOf(sub)).isEqualTo("6");
  }

  @Test
  void orOnlyLongAfterItsEnd() {
    String sub = "harrow sub ops --consumer idle";
    ana.run("{ %s --count 2; touch over; } | until [ -e over ]; do sleep 0.1; done".formatted(sub));

    assertThat(firstOf(sub)).as("what nobody has read").isEqualTo("1");
  }

  @Test
  void whatLiesInAReadersBufferComesAgain() {
    String sub = "harrow sub ops --consumer buffering";
    String read = "dd bs=64k count=1 status=none";
    Job reader = ana.run("%s --count 9 | { %s; sleep 2; %<s; sleep 1; %<s; }".formatted(sub, read));

    assertThat(reader.out()).startsWith("1\n2\n3\n4\n");
    assertThat(firstOf(sub)).as("after the first line of its last read").isEqualTo("4");
  }

  @Test
  void aReaderThatBuffersAndReadsToTheEndIsGivenNothingAgain() {
    String sub = "harrow sub ops --consumer thorough";
    ana.run(sub + " --count 8 | while dd bs=64k count=1 status=none | grep .; do sleep 1; done");

    assertThat(firstOf(sub)).isEqualTo("9");
  }

  @Test
  void aWorkerIsAwaitedHoweverLongOneLineTakes() {
    String sub = "harrow sub ops --consumer patient";
    ana.run(sub + " --count 3 | { read one; sleep 12; read two; read three; }");

    assertThat(firstOf(sub)).isEqualTo("4");
  }

  @Test
  void aSocketIsNoMoreAReadersWordThanAPipe() {
    String sub = "harrow sub ops --consumer socket";
    ana.run(
        """
        python3 -c 'import socket, subprocess, time
        ours, its = socket.socketpair()
        sub = subprocess.Popen("%s --count 9".split(), stdout=its)
        ours.recv(2); time.sleep(2); ours.close(); sub.wait()'\
        """
            .formatted(sub));

    assertThat(firstOf(sub)).isEqualTo("2");
  }

  @Test
  void aReaderThatPollsIsNotGivenOneAtATime() {
    ana.start("seq 500 | harrow pub gauges --keep 1h").shows("line 500");

    ana.start("harrow sub gauges | while dd bs=64k count=1 status=none; do sleep 0.5; done")
        .shows("(?m)^500$")
        .kill();
  }

  /** Lines that come one by one are each a burst of their own, and there are 50 to a read. */
  @Test
  void norAreThePlainOnesThatFollowAKeptOne() {
    Job reader =
        ana.start("harrow sub levels | while dd bs=64k count=1 status=none; do sleep 1; done")
            .shows("You are");
    ana.start("seq 3 | harrow pub levels --keep 1h").shows("line 3");
    ana.run(
        "for n in $(seq 200); do echo l$n; sleep 0.02; done | harrow pub levels --min-members 1");

    reader.shows("(?m)^l200$").kill();
  }

  @Test
  void whatChatHasLeftInAPipeComesAgain() {
    String untilRead = "{ grep -qm1 'ana: 1$'; touch read; sleep 2; }";
    ana.run("until [ -e read ]; do sleep 0.1; done | harrow chat ops | " + untilRead);

    Job again = ana.start("harrow chat ops").shows("(?m)ana: 9$");
    assertThat(again.out()).contains("ana: 3\n").doesNotContain("ana: 1\n");
    again.kill();
  }

  @Test
  void aClosedOutputIsNoPlaceToPrint() {
    String sub = "harrow sub ops --resume closed";
    Job closed = ana.start(sub + " --count 9 >&-");

    assertThat(closed.exit()).isOne();
    assertThat(closed.err()).contains("cannot write the output");
    assertThat(ana.run(sub + " --count 1 2>&-").out()).isEqualTo("1\n");
    assertThat(firstOf(sub)).isEqualTo("2");
  }

  @Test
  void norIsAClosedInputAnythingToSend() {
    assertThat(ana.start("harrow pub quiet --keep 1h --min-members 1 <&-").exit()).isOne();

    assertThat(ana.run("harrow log quiet --json").out()).doesNotContain("\"id\"");
  }

  @Test
  void aFileIsNamedBesideItsCaption() {
    ana.start("echo x > route.gpx; harrow pub maps --keep 1h --file route.gpx").shows("id ");

    assertThat(ana.start("harrow sub maps --count 1 --raw").succeeds().err())
        .contains("route.gpx", "harrow get maps ana.");
  }

  private static String firstOf(String sub) {
    ana.start("harrow pub ops --keep 1h more").shows("id ");
    return ana.start(sub + " --count 1").succeeds().out().strip();
  }
}
