package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import java.io.IOException;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/** The real node and bridge, when the machine denies them something. */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
class ScarcityIT {
  private static final String CONNECT = "100c00044d515454040200000000";
  private static final String CONNACK = "20020000";
  private static final String PUBLISH = "3307" + "00036f7073" + "0001";
  private static final String PUBACK = "40020001";

  private final List<AutoCloseable> held = new ArrayList<>();
  private Machine machine;

  @BeforeEach
  void setUp(@TempDir Path directory) {
    machine = new Machine(directory);
    held.add(machine);
  }

  @AfterEach
  void tearDown() throws Exception {
    for (AutoCloseable each : held.reversed()) {
      each.close();
    }
  }

  @Test
  void aNodeWhoseLogIsNotReadGoesOn() throws Exception {
    Device ana = machine.device("ana");
    Process node = startUntil(" ready ", ana.command());
    try (Line client = ana.connect()) {
      // Each view is a line, and together they are more than a pipe holds.
      for (int i = 0; i < 1000; i++) {
        client.say("{'op':'join','group':'ops-" + i + "'}");
      }
      for (int i = 0; i < 1000; i++) {
        client.await("view");
      }
    }
    node.toHandle().destroy();
    assertThat(node.waitFor()).isZero();
  }

  @Test
  void aBridgeWhoseLogIsNotReadGoesOn() throws Exception {
    Device ana = machine.device("ana").start();
    String address = Machine.freeTcpAddress();
    startUntil(
        "is served", machine.launcher, "mqtt", "--socket=" + ana.socket, "--listen=" + address);
    Socket sensor = dial(address);
    String misspelt = "3003" + "000178";
    assertThat(say(sensor, CONNECT + misspelt.repeat(2000) + PUBLISH, 8))
        .isEqualTo(CONNACK + PUBACK);
  }

  @Test
  void idleConnectionsToTheMetricsPortLeaveTheNodeItsDescriptors() throws Exception {
    String address = Machine.freeTcpAddress();
    Device ana = machine.device("ana").with("metrics", address).start();
    limitDescriptors(ana.process.pid(), 128);
    // The server hangs up on those that it has no room for.
    for (int i = 0; i < 149; i++) {
      dial(address);
    }
    assertThat(dial(address).getInputStream().read()).isNegative();
    ana.connect().join().awaitMembers(1);
  }

  @Test
  void aNodeThatIsOutOfDescriptorsKeepsNewClientsWaiting() throws Exception {
    Device ana = machine.device("ana").start();
    Line first = ana.connect();
    limitDescriptors(ana.process.pid(), 3);
    held.add(SocketChannel.open(UnixDomainSocketAddress.of(ana.socket)));
    assertThat(ana.logWith("Too many open files")).contains("Too many open files");
    first.status();
    limitDescriptors(ana.process.pid(), 128);
    ana.connect().status();
  }

  @Test
  void aBridgeTurnsClientsAwayBeforeItIsOutOfDescriptors() throws Exception {
    Device ana = machine.device("ana").start();
    String address = Machine.freeTcpAddress();
    startUntil(
        "is served",
        "prlimit",
        "--nofile=128",
        machine.launcher,
        "mqtt",
        "--socket=" + ana.socket,
        "--listen=" + address);
    Socket sensor = dial(address);
    assertThat(say(sensor, CONNECT, 4)).isEqualTo(CONNACK);
    List<Socket> crowd = new ArrayList<>();
    do {
      crowd.add(dial(address));
    } while (isAdmitted(crowd.getLast()));

    assertThat(say(sensor, PUBLISH, 4)).isEqualTo(PUBACK);
    crowd.getFirst().close();
    while (!isAdmitted(dial(address))) {
      Thread.sleep(20);
    }
  }

  @Test
  void aBridgeKeepsItsSessionsAcrossARestartAndItsDirectoryFromAnother() throws Exception {
    Device ana = machine.device("ana").start();
    String address = Machine.freeTcpAddress();
    String[] command = {
      machine.launcher,
      "mqtt",
      "--socket=" + ana.socket,
      "--listen=" + address,
      "--state=" + ana.home
    };
    Process bridge = startUntil("is served", command);
    String stored = "100d00044d51545404000000000161";
    Socket valve = dial(address);
    assertThat(say(valve, stored + "8208000100036f707301", 9)).isEqualTo(CONNACK + "9003000101");
    assertThat(say(valve, "e000", 1)).isEmpty();
    String order = "3208" + "00036f7073" + "0001" + "31";
    assertThat(say(dial(address), CONNECT + order, 8)).isEqualTo(CONNACK + PUBACK);
    assertThat(startUntil("another bridge is using", command).waitFor()).isNotZero();

    bridge.toHandle().destroy();
    bridge.waitFor();
    startUntil("is served", command);

    assertThat(say(dial(address), stored, 14)).isEqualTo(CONNACK + order);
  }

  @Test
  void aBridgeThatCannotBeInItsGroupEnds() throws Exception {
    Device ana = machine.device("ana").start();
    Process bridge =
        startUntil(
            "is served",
            machine.launcher,
            "mqtt",
            "--socket=" + ana.socket,
            "--listen=127.0.0.1:0",
            "--group=ops");
    ana.kill();
    Path narrower = ana.home.resolve("narrower");
    CredentialFiles.saveIdentity(
        narrower, EarlierAuthority.issue(machine.ca(), "bo", List.of("medics"), Entropy.system()));
    ana.with("credentials", narrower).start();
    assertThat(bridge.waitFor()).isOne();
    assertThat(new String(bridge.getErrorStream().readAllBytes(), UTF_8)).contains("not granted");
  }

  @Test
  void theNamesOfAClientsFieldsDoNotFillTheNodesHeap() throws Exception {
    Device ana = machine.device("ana").start();
    try (Line client = ana.connect()) {
      for (int i = 0; i < 1500; i++) {
        client.say("{'op':'status','" + i + "x".repeat(45_000) + "':0}").next();
      }
      client.status();
    }
  }

  @Test
  void aNodeGoesOnWhileItsDiskHangsOverARevocation() throws Exception {
    Device ana = machine.device("ana");
    Path hang = ana.home.resolve("hang");
    Line operator = hangOverARevocation(ana, hang);
    Files.delete(hang);
    operator.await("revoked");
  }

  @Test
  void andStopsInTime() throws Exception {
    Device ana = machine.device("ana");
    hangOverARevocation(ana, ana.home.resolve("hang")).close();
    ana.process.destroy();

    assertThat(ana.process.waitFor(5, TimeUnit.SECONDS)).as("stopped within 5 s").isTrue();
    assertThat(ana.process.exitValue()).isZero();
    Files.delete(ana.home.resolve("hang"));
    try (var files = Files.walk(ana.home)) {
      // The spare copy may be on the same disk.
      files.filter(file -> file.endsWith("revocations")).forEach(file -> file.toFile().delete());
    }
    assertThat(ana.start().connect().status().get("revoked")).as("its revocations").hasSize(1);
  }

  /** Starts it, with a disk that hangs for as long as that file exists. Returns who revoked. */
  private Line hangOverARevocation(Device ana, Path hang) throws Exception {
    machine.device("thief");
    String shim = ana.home.resolve("shim.so").toString();
    String source =
        """
        #include <unistd.h>
        int fdatasync(int fd) { while (!access("%s", F_OK)) usleep(10000); return fsync(fd); }
        """;
    assertThat(
            machine
                .run(source.formatted(hang), "gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim)
                .status())
        .isZero();
    ana.environment.put("LD_PRELOAD", shim);
    ana.start();
    Files.createFile(hang);

    String statement = Base64.getEncoder().encodeToString(machine.ca().revoke("thief").encode());
    Line operator = ana.connect().say("{'op':'revoke','data':'" + statement + "'}");
    Line other = ana.connect();
    while (other.status().get("revoked").isEmpty()) {
      Thread.sleep(20);
    }
    return operator;
  }

  private void limitDescriptors(long pid, int most) throws Exception {
    assertThat(machine.run("", "prlimit", "--pid=" + pid, "--nofile=" + most + ":").status())
        .isZero();
  }

  private static boolean isAdmitted(Socket socket) {
    try {
      return say(socket, CONNECT, 4).equals(CONNACK);
    } catch (IOException reset) {
      return false;
    }
  }

  /** Reads its standard error up to a line, and no further. */
  private Process startUntil(String text, String... command) throws IOException {
    Process process = new ProcessBuilder(command).start();
    held.add(() -> process.destroyForcibly().waitFor());
    StringBuilder said = new StringBuilder();
    while (said.indexOf(text) < 0) {
      int next = process.getErrorStream().read();
      assertThat(next).as(said.toString()).isNotNegative();
      said.append((char) next);
    }
    return process;
  }

  private Socket dial(String address) throws IOException {
    Socket socket = new Socket("127.0.0.1", Integer.parseInt(address.split(":", -1)[1]));
    held.add(socket);
    return socket;
  }

  private static String say(Socket socket, String hex, int answerBytes) throws IOException {
    socket.getOutputStream().write(HexFormat.of().parseHex(hex));
    return HexFormat.of().formatHex(socket.getInputStream().readNBytes(answerBytes));
  }
}
