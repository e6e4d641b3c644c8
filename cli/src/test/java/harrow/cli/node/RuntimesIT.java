package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What rests on the JDK's properties, which the native program's builder may have fixed. */
@Timeout(120)
class RuntimesIT {
  @TempDir private Path directory;
  @AutoClose private Machine machine;
  private Device ana;

  @BeforeEach
  void enrol() throws IOException {
    machine = new Machine(directory);
    ana = machine.device("ana");
  }

  /** Its metrics have a name too, since the JDK reads the settings at its first lookup of any. */
  @Test
  void aPeersNameIsLookedUpAfresh() throws Exception {
    Device bo = machine.device("bo").with("group", "ops").start();
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.2 hub\n127.0.0.1 self\n");
    ana.environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    ana.with("metrics", Machine.freeTcpAddress().replace("127.0.0.1", "self"));
    ana.with("peer", bo.listen.replace("127.0.0.1", "hub")).start();

    try (Line line = ana.connect().join()) {
      long correctedNs = System.nanoTime();
      Files.writeString(hosts, "127.0.0.1 hub self\n");
      line.awaitMembers(2);

      // It is looked up every 5 s, and the JDK would keep it for 30 s.
      assertThat(Duration.ofNanos(System.nanoTime() - correctedNs))
          .isLessThan(Duration.ofSeconds(25));
    }
  }

  @Test
  void theMetricsPortTakesFewConnectionsAndDropsOneThatStopsHalfway() throws Exception {
    String metrics = Machine.freeTcpAddress();
    ana.with("metrics", metrics).start();
    int port = Integer.parseInt(metrics.substring(metrics.indexOf(':') + 1));
    List<Socket> all = new ArrayList<>();
    try {
      while (all.size() < 40) {
        all.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      all.getFirst().getOutputStream().write("GET /met".getBytes(UTF_8));

      assertThat(isClosedWithin(all.getLast(), 20)).as("beyond the 32 that it takes").isTrue();
      assertThat(isClosedWithin(all.getFirst(), 70)).as("after its 30 s").isTrue();
    } finally {
      for (Socket each : all) {
        each.close();
      }
    }
  }

  @Test
  void theLibrariesOfThisProcessorAreLoaded() throws Exception {
    try (Line line = ana.start().connect().join()) {
      line.say("{'op':'put','group':'ops','ref':'1','key':'k','text':'v'}").await("stored");
    }

    assertThat(Files.readString(Path.of("/proc/" + ana.process.pid() + "/maps")))
        .contains("libsodium", "libsqlitejdbc.so");
  }

  private static boolean isClosedWithin(Socket socket, int seconds) throws IOException {
    socket.setSoTimeout(1000 * seconds);
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    } catch (SocketException reset) {
      return true;
    }
  }
}
