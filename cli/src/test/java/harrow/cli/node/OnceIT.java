package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends under tokens on real nodes, by the examples and by the commands of docs/once.md. */
@Timeout(240)
class OnceIT {
  private static final Path ROOT =
      Path.of(System.getProperty("harrow.launcher")).toAbsolutePath().getParent();
  private static final List<String> ORDERS =
      IntStream.rangeClosed(1, 300).mapToObj(i -> "order " + i).toList();

  private final Map<Integer, String> idOfOrder = new HashMap<>();
  @TempDir private Path directory;
  private Machine machine;
  private Device ana;
  private Device bo;

  @BeforeEach
  void meet() throws Exception {
    machine = new Machine(directory);
    ana = machine.device("ana").with("group", "ops").start();
    bo = machine.device("bo").with("group", "ops").with("peer", ana.listen).start();
    try (Line line = ana.connect().join()) {
      line.awaitMembers(2);
    }
  }

  @AfterEach
  void stop() {
    machine.close();
  }

  /** Each run begins at the first order, and is killed while it has ten more to send. */
  @Test
  void eachOrderComesOnceThroughKillsOfTheProgramAndOfItsNode() throws Exception {
    for (int kill = 1; kill <= 20; kill++) {
      int killedAt = 14 * kill;
      Process program = start(kill % 10 == 5, killedAt + 10);
      try (BufferedReader said = program.inputReader()) {
        readIds(said, killedAt);
        if (kill % 5 == 0) {
          ana.kill();
        }
      } finally {
        program.destroyForcibly().waitFor();
      }
      if (!ana.process.isAlive()) {
        ana.start();
      }
    }
    Process last = start(false, ORDERS.size());
    last.getOutputStream().close();
    readIds(last.inputReader(), ORDERS.size());
    assertThat(last.waitFor()).isZero();

    assertThat(textsAtBoUntil(ORDERS.getLast())).isEqualTo(ORDERS);
  }

  private Process start(boolean inJava, int orders) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        inJava
            ? new ProcessBuilder(
                java,
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                "target/images/current/lib/*",
                "examples/Orders.java",
                "ops",
                "day-1")
            : new ProcessBuilder("python3", "examples/orders.py", "ops", "day-1");
    builder
        .directory(ROOT.toFile())
        .redirectErrorStream(true)
        .environment()
        .put("HARROW_SOCKET", ana.socket.toString());
    Process program = builder.start();
    program
        .getOutputStream()
        .write((String.join("\n", ORDERS.subList(0, orders)) + "\n").getBytes(UTF_8));
    program.getOutputStream().flush();
    return program;
  }

  private void readIds(BufferedReader said, int orders) throws Exception {
    for (int order = 0; order < orders; order++) {
      String line = said.readLine();
      assertThat(line).matches("ana\\.\\S+ saved( before)?");
      if (idOfOrder.putIfAbsent(order, line.split(" ", -1)[0]) instanceof String id) {
        assertThat(line).isEqualTo(id + " saved before");
      }
    }
  }

  @Test
  void theManualsCommandsCanBeRunAgain() throws Exception {
    Files.writeString(directory.resolve("orders.txt"), "hold\nhold\n");
    Files.writeString(directory.resolve("valley.pdf"), "a map");
    String commands = Files.readString(ROOT.resolve("docs/once.md")).split("```(sh)?\n", -1)[1];

    Ended first = shell(commands);
    Ended again = shell(commands);
    assertThat(first.status()).as(first.output()).isZero();
    assertThat(again.status()).as(again.output()).isZero();
    assertThat(again.output().lines())
        .hasSize(4)
        .allSatisfy(line -> {
          assertThat(line).contains("kept before, so not sent again; id ");
          assertThat(first.output()).contains(line.substring(line.lastIndexOf(' ')));
        });

    Files.writeString(directory.resolve("valley.pdf"), "a new map");
    Ended changed = shell(commands.lines().toList().getLast());
    assertThat(changed.status()).isOne();
    assertThat(changed.output()).contains("has been used for another payload");
    assertThat(
            shell("harrow pub ops --keep 1h --once order-17 --min-members 2 --json 'convoy 3: go'"))
        .satisfies(
            held -> assertThat(held.status()).isZero(),
            held -> assertThat(held.output()).contains("\"repeat\":true"));
    shell("harrow pub ops-2 --keep 1h --once lone --min-members 1 hello");
    assertThat(shell("harrow pub ops-2 --keep 1h --once lone --hold 1 hello"))
        .satisfies(
            lone -> assertThat(lone.status()).isOne(),
            lone -> assertThat(lone.output()).contains("kept before", "nobody else"));
    shell("harrow pub ops --keep 1h end");
    assertThat(textsAtBoUntil("end")).containsExactly("convoy 3: go", "hold", "hold", "", "end");
  }

  @Test
  void noLineGoesAheadOfOneThatWasRefused() throws Exception {
    shell("harrow pub ops --keep 1h --once day:2 taken");

    Ended run = shell("printf 'one\\ntwo\\nthree\\n' | harrow pub ops --keep 1h --once day");

    assertThat(run.status()).isOne();
    assertThat(run.output()).contains("has been used for another payload");
    shell("harrow pub ops --keep 1h end");
    assertThat(textsAtBoUntil("end")).containsExactly("taken", "one", "end");
  }

  @Test
  void aLineThatAPipeCutShortIsNoOrder() throws Exception {
    Ended cut = shell("printf 'hold\\nadvance 1' | harrow pub ops --keep 1h --once day");
    assertThat(cut.status()).isOne();
    assertThat(cut.output()).contains("line 2", "no newline");

    Files.writeString(directory.resolve("orders.txt"), "hold\nadvance 100");
    assertThat(shell("harrow pub ops --keep 1h --once day < orders.txt").status()).isZero();
    assertThat(textsAtBoUntil("advance 100")).containsExactly("hold", "advance 100");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForTheExamples(boolean inJava) throws Exception {
    Process program = start(inJava, 1);
    try (var input = program.getOutputStream()) {
      input.write("advance 1".getBytes(UTF_8));
    }

    assertThat(program.inputReader().readAllAsString()).contains("no newline");
    shell("harrow pub ops --keep 1h end");
    assertThat(textsAtBoUntil("end")).containsExactly("order 1", "end");
  }

  private Ended shell(String commands) throws Exception {
    String script =
        "cd \"$1\"; export HARROW_SOCKET=\"$2\"; harrow() { \"$0\" \"$@\"; }\n" + commands;
    return machine.run(
        "", "sh", "-ec", script, machine.launcher, directory.toString(), ana.socket.toString());
  }

  private List<String> textsAtBoUntil(String last) throws Exception {
    List<String> texts = new ArrayList<>();
    try (Line follower = bo.connect().say("{'op':'follow','group':'ops'}")) {
      while (!texts.contains(last)) {
        JsonNode logged = follower.await("logged");
        texts.add(logged.path("text").asText());
      }
    }
    return texts;
  }
}
