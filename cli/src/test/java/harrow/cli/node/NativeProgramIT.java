package harrow.cli.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** What only the program that is compiled ahead of time could get wrong. */
@Timeout(900)
@EnabledIfEnvironmentVariable(named = "HARROW_RUNTIME", matches = "native")
class NativeProgramIT {
  private static final Path ROOT = Path.of(System.getProperty("harrow.launcher")).getParent();

  /** Where an ELF file says whether it can be loaded anywhere, and the value that says no. */
  private static final int ELF_TYPE = 16;

  private static final byte FIXED_ADDRESS = 2;

  @TempDir Path directory;
  private Machine machine;
  private Path image;

  @BeforeEach
  void copyTheImage() throws Exception {
    machine = new Machine(directory);
    image = directory.resolve("image");
    assertThat(machine.run("", machine.launcher, "--version").status()).isZero();
    String current = ROOT.resolve("target/images/current").toRealPath().toString();
    assertThat(machine.run("", "cp", "-a", current, image.toString()).status()).isZero();
    machine.launcher = image.resolve("bin/harrow").toString();
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void itHoldsNoSecretAndCanReachNoStub() throws Exception {
    assertThat(audit()).isEqualTo(new Ended(0, ""));
  }

  @Test
  void theAuditFindsWhatIsPlanted() throws Exception {
    plant("heap", "java.security.SecureRandom java.util.Random java.util.random.RandomGenerator");
    plant("heap", "harrow.crypto.SigningKey");
    plant("natives", "java.lang.Class.forName0");
    plant("natives", "java.lang.Thread.registerNatives");
    byte[] program = Files.readAllBytes(image.resolve("native/harrow"));
    program[ELF_TYPE] = FIXED_ADDRESS;
    Files.write(image.resolve("native/harrow"), program);

    Ended audit = audit();

    assertThat(audit.status()).isOne();
    assertThat(audit.output()).contains("a java.security.SecureRandom", "SigningKey", "fixed");
    // With GraalVM's own libraries there is no stand-in for the JVM's.
    if (Files.exists(image.resolve("native/libjvm.so"))) {
      assertThat(audit.output()).contains("JVM_FindClassFromCaller", "JVM_StartThread");
    }
  }

  @Test
  void noTwoRunsShareAnAddressOrAKey() throws Exception {
    Device ana = machine.device("ana").start();
    String key = ana.connect().join().awaitMembers(1).get("key_id").asText();
    String address = firstMapping(ana);
    ana.kill();
    ana.with("state", directory.resolve("empty")).start();

    assertThat(ana.connect().join().awaitMembers(1).get("key_id").asText()).isNotEqualTo(key);
    assertThat(firstMapping(ana)).isNotEqualTo(address);
  }

  @Test
  void aNodeAsksForHugePagesForItsHeap() throws Exception {
    assumeTrue(Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage")));
    Device ana = machine.device("ana").start();
    ana.connect().join().awaitMembers(1);

    assertThat(Files.readAllLines(Path.of("/proc/" + ana.process.pid() + "/smaps")))
        .anyMatch(line -> line.startsWith("VmFlags: rd wr") && line.contains(" hg"));
  }

  @Test
  void aNodeThatCannotRunAsItSaysSoOrRefuses() throws Exception {
    Device ana = machine.device("ana");
    ana.environment.put("HARROW_RUNTIME", "");
    assertThat(runtimeOf(ana.start())).isEqualTo("native");
    ana.kill();

    ana.environment.put("HARROW_JAVA_OPTS", "-XX:+UseSerialGC");
    assertThat(runtimeOf(ana.start())).isEqualTo("jvm");
    assertThat(ana.log()).contains("runs on the JVM", "-XX:+UseSerialGC");
    ana.kill();

    ana.environment.remove("HARROW_JAVA_OPTS");
    Files.writeString(image.resolve("native/harrow"), "echo 'no AVX2' >&2; exit 1");
    assertThat(runtimeOf(ana.start())).isEqualTo("jvm");
    assertThat(ana.log()).contains("runs on the JVM", "no AVX2");
    ana.kill();

    Ended demanded = machine.run("", ana.command());
    assertThat(demanded.status()).isOne();
    assertThat(demanded.output()).contains("cannot run", "no AVX2");
  }

  @Test
  void aMessageThatLooksLikeAnOptionReachesANodeOnTheJvm() throws Exception {
    Device ana = machine.device("ana").start();
    Device bo = machine.device("bo").with("peer", ana.listen);
    bo.environment.put("HARROW_RUNTIME", "jvm");
    Line receiver = bo.start().connect().join();
    ana.connect().join().awaitMembers(2);

    for (String text : List.of("-Dam=open", "-Xmx1m", "-XX:+PrintGC", "forêt 🌊")) {
      assertThat(harrow("native", ana, "pub", "ops -- '" + text + "'").status()).isZero();
      assertThat(receiver.await("message").get("text").asText()).isEqualTo(text);
    }
    assertThat(runtimeOf(bo)).isEqualTo("jvm");
  }

  /** They use reflection, and a class that the builder was not told of just seems empty. */
  @Test
  void commandsPrintWhatTheyDoOnTheJvm() throws Exception {
    Device ana = machine.device("ana").with("group", "ops").start();
    for (String verb : Files.readString(image.resolve("native/verbs")).strip().split(" ", -1)) {
      for (String flag : List.of("--help", "--version", "--nonsense")) {
        assertThat(harrow("native", ana, verb, flag)).isEqualTo(harrow("jvm", ana, verb, flag));
      }
    }
    harrow("native", ana, "pub", "ops --keep 1h 'hold the line'");
    for (String[] words :
        List.of(
            new String[] {"status", "--json"},
            new String[] {"log", "ops --json"},
            new String[] {"netcheck", machine.device("absent").listen + " --json"},
            new String[] {"pub", "ops --json hello"})) {
      String expected = harrow("jvm", ana, words[0], words[1]).output();
      assertThat(expected).startsWith("{");
      assertThat(shape(harrow("native", ana, words[0], words[1]).output()))
          .isEqualTo(shape(expected));
    }
    assertThat(harrow("native", ana, "log", "ops").output().lines().findFirst())
        .hasValueSatisfying(line -> assertThat(line).containsPattern("\\d\\d:\\d\\d.*hold the"))
        .isEqualTo(harrow("jvm", ana, "log", "ops").output().lines().findFirst());
  }

  private static String shape(String json) {
    return json.replaceAll("\\d+", "0");
  }

  private Ended harrow(String runtime, Device device, String verb, String rest) throws Exception {
    Path script = directory.resolve("command");
    String line = "TZ=Asia/Kathmandu HARROW_RUNTIME=%s HARROW_SOCKET=%s %s %s %s";
    Files.writeString(script, line.formatted(runtime, device.socket, machine.launcher, verb, rest));
    return machine.run("", "sh", script.toString());
  }

  private static String runtimeOf(Device device) throws IOException {
    try (Line line = device.connect()) {
      return line.status().get("runtime").asText();
    }
  }

  private static String firstMapping(Device device) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + device.process.pid() + "/maps")).stream()
        .filter(line -> line.endsWith("/native/harrow") && line.contains(" r-xp "))
        .findFirst()
        .orElseThrow();
  }

  private void plant(String list, String line) throws IOException {
    Files.writeString(image.resolve("native/audit").resolve(list), line + "\n", APPEND);
  }

  private Ended audit() throws Exception {
    return machine.run("", ROOT + "/packaging/native/audit", image + "/native");
  }
}
