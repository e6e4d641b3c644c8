package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.Alone;
import harrow.node.clients.Notice;
import harrow.node.clients.Switchboard;
import harrow.protocol.Engine;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node and one client on a real socket, with a clock that the test turns (O12). */
class StarvedNodeTest {
  private static final long STARVED_US = 200_000;
  private static final int ALL = 1 << 20;

  private final Switchboard switchboard = new Switchboard(this::engine);
  private Selector selector;
  private SocketChannel client;
  private Connection connection;
  private long nowUs;
  private long dueUs;
  private long delivered;
  private boolean putOut;

  @BeforeEach
  void join(@TempDir Path directory) throws IOException {
    var address = UnixDomainSocketAddress.of(directory.resolve("s"));
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address)) {
      selector = Selector.open();
      client = SocketChannel.open(address);
      client.configureBlocking(false);
      Page page = new Page(new Self("ana", Alone.HERE, "", List.of()));
      connection = new Connection(0, server.accept(), selector, switchboard, new Budget(), page);
    }
    write("{\"op\":\"join\",\"group\":\"ops\"}\n");
    cycle(0);
  }

  @AfterEach
  void close() throws IOException {
    connection.close(nowUs);
    client.close();
    selector.close();
  }

  @Test
  void aClientThatTakesAllItIsGivenIsNotSlow() throws IOException {
    fillBuffer();
    while (connection.backlogBytes() > 0) {
      read(ALL);
      cycle(STARVED_US);
    }
    assertThat(nowUs).isGreaterThan(2_000_000);
    assertThat(putOut).isFalse();
  }

  @Test
  void oneThatHasStoppedIsPutOutAllTheSame() throws IOException {
    fillBuffer();
    while (nowUs < 2_000_000) {
      cycle(STARVED_US);
    }
    assertThat(putOut).isTrue();
  }

  @Test
  void aTrickleGainsNothingFromANodeThatIsMerelyIdle() throws IOException {
    fillBuffer();
    while (nowUs < 2_000_000) {
      long stepUs = Math.clamp(dueUs - nowUs, 1, STARVED_US);
      read((int) stepUs);
      cycle(stepUs);
    }
    assertThat(putOut).isTrue();
  }

  @Test
  void aReaderOnAStarvedMachineSetsThePaceUntilItStops() throws IOException {
    starve();
    for (int round = 0; round < 50; round++) {
      flood();
      read(ALL);
      cycle(STARVED_US);
    }
    assertThat(connection.backlogBytes()).isLessThan(4 << 20);
    assertThat(delivered).isGreaterThan(50 * 50);
    assertThat(putOut).isFalse();

    for (int round = 0; round < 25; round++) {
      flood();
      cycle(STARVED_US);
    }
    assertThat(putOut).isTrue();
  }

  /** It takes a socketful every 400 ms, and for the rest of that time the node waits for it. */
  @Test
  void butNotForLongIfItIsTheSlowerOfTheTwo() throws IOException {
    starve();
    for (int round = 0; round < 15; round++) {
      flood();
      read(ALL);
      for (int i = 0; i < 4; i++) {
        cycle(STARVED_US / 2);
      }
    }
    assertThat(putOut).isTrue();
  }

  @Test
  void aPunctualNodeRefusesAsFastAsItIsAsked() throws IOException {
    assertThat(refusalsIn(100)).isEqualTo(100 * 100);
  }

  @Test
  void aStarvedOneRestsFromItAndThenReadsOn() throws IOException {
    starve();
    assertThat(refusalsIn(100)).isBetween(1L, 1000L);
    cycle(10 * STARVED_US);
    assertThat(refusalsIn(2)).isPositive();
  }

  @Test
  void aStarvedOneOwesItsRefusalsAllTheSame() throws IOException {
    starve();
    String send =
        "{\"op\":\"send\",\"group\":\"other\",\"ref\":\"\",\"text\":\"\",\"hold_ms\":0}\n";
    write(send.repeat(1000));
    long refusals = 0;
    for (int i = 0; i < 5; i++) {
      cycle(STARVED_US);
      refusals += read(ALL).lines().filter(line -> line.contains("refused")).count();
    }
    assertThat(refusals).as("refusals within a second").isEqualTo(1000);
  }

  /** B1050: it read 16 KiB in a cycle, however long that took. */
  @Test
  void aStarvedOneReadsAllThatCameDuringItsLastCycle() throws IOException {
    starve();
    String send =
        "{\"op\":\"send\",\"group\":\"ops\",\"ref\":\"\",\"text\":\"%s\"}\n"
            .formatted("x".repeat(250));
    for (int round = 0; round < 10; round++) {
      write(send.repeat(150));
      cycle(STARVED_US + dueUs - nowUs);
      read(ALL);
    }
    assertThat(delivered).isEqualTo(10 * 150);
  }

  /**
   * In each millisecond the client makes 100 sends that must be refused, if its socket has room.
   */
  private long refusalsIn(int milliseconds) throws IOException {
    String send = "{\"op\":\"send\",\"group\":\"other\",\"ref\":\"\",\"text\":\"\"}\n";
    long refusals = 0;
    for (int i = 0; i < milliseconds; i++) {
      write(send.repeat(100));
      cycle(1000);
      refusals += read(ALL).lines().filter(line -> line.contains("refused")).count();
    }
    return refusals;
  }

  private void starve() throws IOException {
    while (switchboard.protocol().pressure() == 0) {
      cycle(STARVED_US + dueUs - nowUs);
    }
  }

  /** Another client sends more to the group than the socket can take in a cycle. */
  private void flood() {
    if (!putOut) {
      Payload payload = new Payload(new byte[1000], false);
      for (int i = 0; i < 500; i++) {
        switchboard.protocol().send(nowUs, "ops", new Send(0, 0, payload, 0, 0));
      }
    }
  }

  private void fillBuffer() {
    Payload payload = new Payload(new byte[1000], false);
    for (long seq = 1; connection.backlogBytes() < 8 << 20; seq++) {
      connection.tell(new Notice.Message(new Event.Message("ops", "v", seq, "bo", payload)));
    }
  }

  private void cycle(long afterUs) throws IOException {
    nowUs += afterUs;
    selector.selectNow(_ -> connection.onReady(nowUs, 1));
    connection.flush();
    dueUs = switchboard.advance(nowUs);
    connection.flush();
    dueUs = Math.min(dueUs, connection.tend(nowUs));
  }

  private void write(String lines) throws IOException {
    client.write(ByteBuffer.wrap(lines.getBytes(UTF_8)));
  }

  private String read(int most) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(most);
    client.read(buffer);
    return new String(buffer.array(), 0, buffer.position(), UTF_8);
  }

  private Engine engine(Switchboard.Listeners listeners) {
    Consumer<Event> events =
        event -> {
          putOut |= event instanceof Event.Left left && left.reason().equals("slow");
          delivered += event instanceof Event.Message ? 1 : 0;
          if (!(event instanceof Event.Outcome)) {
            listeners.accept(event);
          }
        };
    return new Alone(events, group -> listeners.hasRoom().test(group)).engine();
  }
}
