package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.Alone;
import harrow.node.clients.Switchboard;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is told to stop while a client is behind, on a clock that the test turns. */
class StoppingTest {
  private static final int MESSAGES = 80;
  private static final long STEP_US = 100_000;

  private final Switchboard switchboard =
      new Switchboard(listeners -> new Alone(listeners).engine());
  private final StringBuilder heard = new StringBuilder();
  private Served served;
  private ClientSocket clients;
  private SocketChannel client;
  private long nowUs;
  private long stopUs;

  @BeforeEach
  void fallBehind(@TempDir Path directory) throws IOException {
    served = new Served(directory, switchboard);
    clients = served.clients;
    client = served.connect();
    say("{'op':'join','group':'ops'}");
    for (int i = 0; i < MESSAGES; i++) {
      say("{'op':'send','group':'ops','ref':'r','text':'" + "x".repeat(10_000) + "'}");
      for (int step = 0; step < 10; step++) {
        cycle();
      }
    }
  }

  private void stop() {
    stopUs = nowUs;
    clients.stop(nowUs);
  }

  @AfterEach
  void close() throws IOException {
    served.close();
    client.close();
  }

  @Test
  void aClientThatReadsOnGetsEverythingAndThenLeftHoweverLongThatTakes() throws IOException {
    stop();
    // Three kilobytes a second.
    while (read(300)) {
      cycle();
    }
    assertThat(nowUs - stopUs).isGreaterThan(2 * Connection.STALL_US);
    List<String> lines = heard.toString().lines().toList();
    assertThat(lines).filteredOn(line -> line.contains("\"message\"")).hasSize(MESSAGES);
    assertThat(lines.getLast()).contains("left", "shutdown");
    assertThat(clients.hasStopped()).isTrue();
    assertThat(clients.cutShort()).isZero();
  }

  @Test
  void oneThatHasLongStoppedReadingIsLeftWithinFiveSecondsAndCanStillReadEverything()
      throws IOException {
    for (long endUs = nowUs + Connection.STALL_US; nowUs < endUs; ) {
      cycle();
    }
    stop();
    while (nowUs - stopUs < 5_000_000) {
      cycle();
    }
    assertThat(clients.hasStopped()).isTrue();
    assertThat(clients.cutShort()).isZero();
    assertAllCanBeRead();
  }

  @Test
  void oneThatHasJustStoppedCanReadEverythingLongAfter() throws IOException {
    readASocketful();
    stop();
    while (nowUs - stopUs < 40_000_000) {
      cycle();
    }
    assertThat(clients.hasStopped()).isTrue();
    assertThat(clients.cutShort()).isZero();
    assertAllCanBeRead();
  }

  @Test
  void oneThatReadsHalfAKilobyteASecondGetsEverythingToo() throws IOException {
    readASocketful();
    stop();
    while (read(50)) {
      cycle();
    }
    assertThat(heard.toString().lines().filter(line -> line.contains("\"message\"")).count())
        .as("messages that the reader got")
        .isEqualTo(MESSAGES);
  }

  @Test
  void oneThatHasJustStoppedDoesNotKeepTheNodeBeyondFiveSeconds() throws IOException {
    readASocketful();
    stop();
    while (nowUs - stopUs < 5_000_000) {
      cycle();
    }
    assertThat(clients.hasStopped()).as("stopped 5 s after the signal").isTrue();
  }

  @Test
  void norDoManyThatHaveStopped() throws IOException {
    stopsInTimeBesideAStalledCrowd(40);
  }

  @Test
  void thoughTheyAreOwedOver128MiB() throws IOException {
    stopsInTimeBesideAStalledCrowd(380);
  }

  /** They share one copy of the messages, in which each has its own beginning and its own gaps. */
  @Test
  @Timeout(60)
  void eachGetsJustWhatItIsOwed() throws IOException {
    String text = "é☃ \\n %s $1".repeat(700);
    try (SocketChannel late = served.connect()) {
      Served.say(late, "{'op':'join','group':'ops'}");
      cycle();
      for (int i = 0; i < MESSAGES; i++) {
        Served.say(late, "{'op':'send','group':'ops','ref':'late','text':'" + i + text + "'}");
        for (int step = 0; step < 10; step++) {
          cycle();
        }
      }
      stop();
      while (!clients.hasStopped()) {
        cycle();
      }
      List<String> own = rest(late);
      List<String> others = rest(client);
      List<String> messages = own.stream().filter(line -> line.contains("\"message\"")).toList();
      assertThat(messages).hasSize(MESSAGES);
      for (int i = 0; i < MESSAGES; i++) {
        assertThat(messages.get(i)).startsWith("{").endsWith(":\"" + i + text + "\"}");
      }
      assertThat(others)
          .filteredOn(line -> line.contains("\"message\""))
          .hasSize(2 * MESSAGES)
          .endsWith(messages.toArray(String[]::new));
      assertThat(own).filteredOn(line -> line.contains("\"late\"")).hasSize(MESSAGES);
      assertThat(others).noneMatch(line -> line.contains("\"late\""));
      assertThat(List.of(own.getLast(), others.getLast())).allMatch(line -> line.contains("left"));
    }
  }

  private static List<String> rest(SocketChannel channel) throws IOException {
    channel.configureBlocking(true);
    return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8).lines().toList();
  }

  /** Each cycle takes a tenth of a second, as it does beside hundreds. */
  private void stopsInTimeBesideAStalledCrowd(int messages) throws IOException {
    List<SocketChannel> crowd = new ArrayList<>();
    try {
      for (int i = 0; i < 40; i++) {
        crowd.add(served.connect());
        Served.say(crowd.getLast(), "{'op':'join','group':'ops'}");
        cycle();
      }
      for (int i = 0; i < messages; i++) {
        say("{'op':'send','group':'ops','ref':'r','text':'" + "x".repeat(10_000) + "'}");
        cycle();
        read(50_000);
      }
      stop();
      while (nowUs - stopUs < 5_000_000) {
        cycle();
      }
      assertThat(clients.hasStopped()).as("stopped 5 s after the signal").isTrue();
      assertThat(clients.cutShort()).as("clients that lose the rest").isZero();
    } finally {
      for (SocketChannel each : crowd) {
        each.close();
      }
    }
  }

  /**
   * One cycle reads a tenth of them. The node may be so starved that its handover is due at once.
   */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 3500000", "false, 3500000"})
  @Timeout(60)
  void everySendThatWaitsInTheSocketHasItsOutcome(boolean hasCaughtUp, long starvedUs)
      throws IOException {
    for (int i = 0; hasCaughtUp && i < 20; i++) {
      readASocketful();
    }
    say("{'op':'send','group':'ops','ref':'flood','text':''}\n".repeat(2000).strip());
    stop();
    nowUs += starvedUs;
    while (!clients.hasStopped()) {
      cycle();
      read(hasCaughtUp ? 1 << 20 : 0);
    }
    heard.append(String.join("\n", rest(client)));

    assertThat(heard.toString().lines().filter(line -> line.contains("flood")).count())
        .isEqualTo(2000);
  }

  @Test
  void oneThatKeepsAskingCannotKeepTheNodeForEver() throws IOException {
    stop();
    while (!clients.hasStopped()) {
      assertThat(nowUs - stopUs).isLessThan(140_000_000);
      say("{'op':'send','group':'ops','text':'','ref':'" + "r".repeat(1000) + "'}");
      read(1000);
      cycle();
    }
  }

  @Test
  @Timeout(60)
  void oneThatWritesBeforeItReadsOnIsNotBlocked() throws IOException {
    stop();
    while (!clients.hasStopped()) {
      cycle();
    }
    client.configureBlocking(true);
    say("{'op':'status'}\n".repeat(100_000));
    assertAllCanBeRead();
  }

  /** When a terminal's own command ends, the rest of its process group gets SIGHUP. */
  @Test
  void theHeirIsInASessionOfItsOwn() throws IOException {
    stop();
    while (!clients.hasStopped()) {
      cycle();
    }
    List<String> sessions = new ArrayList<>();
    for (String pid : ProcessHandle.current().children().map(child -> "" + child.pid()).toList()) {
      try {
        String[] stat = Files.readString(Path.of("/proc", pid, "stat")).split(" ", -1);
        sessions.add(stat[1] + " leads: " + stat[5].equals(pid));
      } catch (IOException _) {
        // Another test's child has just ended.
      }
    }
    assertThat(sessions).anyMatch(each -> each.endsWith("leads: true"));
  }

  private void assertAllCanBeRead() throws IOException {
    client.configureBlocking(true);
    try {
      while (read(1 << 16)) {}
    } catch (SocketException _) {
      // A socket that is closed with requests unread ends in a reset, after all that it holds.
    }
    List<String> lines = heard.toString().lines().toList();
    assertThat(lines)
        .filteredOn(line -> line.contains("\"message\""))
        .hasSize(MESSAGES)
        .allMatch(line -> line.endsWith(":\"" + "x".repeat(10_000) + "\"}"));
    assertThat(lines.getLast()).contains("left", "shutdown");
  }

  /** So that the node has just seen the client read. */
  private void readASocketful() throws IOException {
    read(1 << 20);
    cycle();
  }

  private void cycle() throws IOException {
    nowUs += STEP_US;
    served.cycle(nowUs);
  }

  private void say(String request) throws IOException {
    Served.say(client, request);
  }

  /** Returns whether the stream goes on. */
  private boolean read(int most) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(most);
    boolean open = client.read(buffer) >= 0;
    heard.append(UTF_8.decode(buffer.flip()));
    return open;
  }
}
