package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Priority;
import harrow.client.Send;
import harrow.testing.OpenBug;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retained value is dated by when it reached the bridge's socket. The test plays the kernel. */
class ArrivalsTest implements Groups, Arrivals.Kernel {
  private static final String CONNECT = "100d00044d51545404020000000161";
  private static final String OTHER = "100d00044d51545404020000000162";
  private static final String READING = "300400016731";
  private static final String RETAINED = "310400016732";

  private final List<Send> sent = new ArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final Broker broker = new Broker(_ -> {}, this, () -> this.nowMs);
  private final Broker roomy =
      new Broker(_ -> {}, this, () -> this.nowMs, new Spare(Spare.MOST_BYTES));
  private final EmbeddedChannel channel = new EmbeddedChannel(new Arrivals(this, broker::nowMs));
  private String unread = "";
  private long nowMs;
  private long cameMs;
  private long closedMs = Long.MAX_VALUE;

  ArrivalsTest() {
    channel.freezeTime();
    Bridge.serve(channel.pipeline(), broker, this);
    come(CONNECT);
    read();
  }

  @Test
  void whileTheOutboxIsFull() {
    come(READING.repeat(200));
    read();
    assertThat(channel.config().isAutoRead()).isFalse();
    for (int i = 0; i < 3; i++) {
      pass(2000);
      come(RETAINED + READING);
    }
    pass(5000);
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    read();
    come(RETAINED);
    read();
    assertThat(dates()).containsExactly(2000L, 4000L, 6000L, 11_000L);
  }

  /** What is not read stays in the client's own buffer, where no date can be had. */
  @Test
  void aLongBacklogIsReadAsItComesUpToABound() {
    EmbeddedChannel first = dialsWithRoomToSpare();
    int read = 0;
    for (; first.config().isAutoRead(); read++) {
      first.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(READING)));
    }
    assertThat(read).isBetween(8000, 9000);
    first.finishAndReleaseAll();
    assertThat(roomy.isBehind()).as("a stop would wait for it").isTrue();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(sent).hasSize(read + 1);
  }

  @Test
  void andAtAStopItsWillDoesNotWaitForAllThatItWillSendAgain() {
    EmbeddedChannel first = dialsWithRoomToSpare();
    first.writeInbound(
        Unpooled.wrappedBuffer(HexFormat.of().parseHex("3206000167000131".repeat(1000))));
    var _ = roomy.stop();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(roomy.stop()).isTrue();
    assertThat(sent).hasSize(1 + 128 + 1);
    assertThat(sent.getLast().payload().bytes()).containsExactly('w');
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForMoreAtQos0ThanTheStopHasTimeFor(boolean gone) {
    EmbeddedChannel first = dialsWithRoomToSpare();
    first.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(READING.repeat(1000))));
    if (gone) {
      first.finishAndReleaseAll();
    }
    var _ = roomy.stop();
    nowMs += Session.LAST_READING_MS;
    var _ = roomy.stop();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(sent.size()).isEqualTo(32 + 128 + 1);
    assertThat(sent.getLast().payload().bytes()).containsExactly('w');
  }

  @Test
  void butWithoutAWillTheStopSendsWhatItCan() {
    String packets = READING.repeat(1000) + "e000";
    dialsWithRoomToSpare().writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(packets)));
    var _ = roomy.stop();
    nowMs += Session.LAST_READING_MS;
    var _ = roomy.stop();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(sent.size()).isEqualTo(1000);
  }

  /** At one a round trip, even a short queue can outlast the stop. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void theWillOfAClientThatHasGoneGoesOutBeforeTheStopEnds(int readings) {
    EmbeddedChannel first = dialsWithRoomToSpare();
    first.writeInbound(bytes("3206000167000131".repeat(readings)));
    first.finishAndReleaseAll();
    stopsUntilItHasTwoSecondsLeft();
    assertThat(sent.size()).isEqualTo(2);
    assertThat(sent.getLast().payload().bytes()).containsExactly('w');
  }

  @Test
  void andSoDoesOneThatWaitsForAnotherClientsValue() {
    EmbeddedChannel logger = new EmbeddedChannel();
    Bridge.serve(logger.pipeline(), roomy, this);
    logger.writeInbound(bytes(CONNECT + "3206000167000131".repeat(1000) + RETAINED + "e000"));
    nowMs += 1000;
    EmbeddedChannel plc = new EmbeddedChannel();
    Bridge.serve(plc.pipeline(), roomy, this);
    plc.writeInbound(bytes("101300044d51545404260000000162000167000177"));
    plc.finishAndReleaseAll();
    stopsUntilItHasTwoSecondsLeft();
    assertThat(sent.size()).isEqualTo(2);
    assertThat(dates()).containsExactly(1000L);
  }

  @Test
  void aWillDoesNotExpireWhileItWaitsBehindItsClientsReadings() {
    EmbeddedChannel gauge = new EmbeddedChannel();
    Bridge.serve(gauge.pipeline(), roomy, this);
    String expiresIn20s = "101a00044d515454050e000000000161" + "050200000014" + "000167000177";
    gauge.writeInbound(bytes(expiresIn20s + "320700016700010031" + "320700016700020031"));
    gauge.finishAndReleaseAll();
    nowMs += 30_000;
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(sent.size()).isEqualTo(3);
  }

  /** Other clients' publications may be held at the node for longer than the stop lasts. */
  @Test
  void atAStopAWillIsUrgent() {
    var _ = dialsWithRoomToSpare();
    stopsUntilItHasTwoSecondsLeft();
    assertThat(sent).map(Send::priority).containsExactly(Priority.URGENT);
  }

  /** Ten of its client's publications are in flight on another topic, or all that may be. */
  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void andInTheEndItOvertakesItsClientsOwn(int readings) {
    dialsWithRoomToSpare().writeInbound(bytes("30060003672f7831".repeat(readings)));
    stopsWithNothingConfirmed();
    assertThat(sent.getLast().priority()).isEqualTo(Priority.URGENT);
    assertThat(sent.getLast().payload().bytes()).containsExactly('w');
    assertThat(sent).filteredOn(send -> send.payload().bytes()[0] == 'w').hasSize(1);
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(roomy.stop()).isTrue();
  }

  @Test
  void butNotThoseOnItsOwnTopic() {
    dialsWithRoomToSpare().writeInbound(bytes(READING));
    stopsWithNothingConfirmed();
    assertThat(sent).map(Send::priority).containsOnly(Priority.NORMAL);
  }

  @Test
  void andOneThatHasBeenHeldSinceBeforeTheStopGoesASecondTime() {
    dialsWithRoomToSpare().close();
    stopsWithNothingConfirmed();
    assertThat(sent).map(Send::priority).containsExactly(Priority.NORMAL, Priority.URGENT);
  }

  /** A member is slow to confirm it. Another bridge's will may look just the same. */
  @ParameterizedTest
  @ValueSource(strings = {"a/1", "b/1"})
  void butNotOneThatHasBeenDelivered(String from) {
    Member me = Member.parse("a/1");
    roomy.on(new Event.View("g", "v", me, List.of(me), List.of(me), "key", 1));
    sent.clear();
    dialsWithRoomToSpare().close();
    roomy.on(new Event.Message("g", "v", 1, Member.parse(from), sent.getFirst().payload()));
    stopsWithNothingConfirmed();
    assertThat(sent).hasSize(from.equals("a/1") ? 1 : 2);
  }

  /** Its client may be at another bridge long before the farthest member has confirmed those. */
  @ParameterizedTest
  @ValueSource(strings = {READING, "30060003672f7831"})
  void atAStopAWillDoesNotWaitForItsClientsReadingsToBeConfirmed(String reading) {
    dialsWithRoomToSpare().writeInbound(bytes(reading));
    for (; nowMs <= 1000; nowMs += 100) {
      var _ = roomy.stop();
    }
    assertThat(sent).hasSize(2);
    assertThat(sent.getLast().payload().bytes()).containsExactly('w');
  }

  @Test
  @OpenBug(id = "B215", failsWith = "the will is out")
  void aStopLosesNoWillThoughItsGroupStandsStillFor20s() {
    var _ = dialsWithRoomToSpare();
    for (; !roomy.stop() && !roomy.isOutOfTime(); nowMs += 100) {
      if (nowMs == 20_000) {
        outcome.complete(new Outcome.Stable("v", 1, List.of()));
      }
    }
    assertThat(roomy.stop()).as("the will is out").isTrue();
  }

  /** Even an urgent message waits behind what its link has taken on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopWaitsLongerForAWillThanForAReading(boolean will) {
    dialsWithRoomToSpare().writeInbound(bytes(will ? "" : "3206000167000131" + "e000"));
    while (!roomy.stop() && !roomy.isOutOfTime()) {
      nowMs += 100;
    }
    assertThat(nowMs).isEqualTo(will ? 15_000 : 5000);
  }

  /** Nothing is confirmed until then. */
  private void stopsUntilItHasTwoSecondsLeft() {
    stopsWithNothingConfirmed();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
  }

  private void stopsWithNothingConfirmed() {
    long untilMs = nowMs + (roomy.isBehind() ? Session.LAST_READING_MS : 0) + 3000;
    for (; nowMs <= untilMs; nowMs += 100) {
      var _ = roomy.stop();
    }
  }

  private static ByteBuf bytes(String hex) {
    return Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex));
  }

  private EmbeddedChannel dialsWithRoomToSpare() {
    EmbeddedChannel first = new EmbeddedChannel();
    Bridge.serve(first.pipeline(), roomy, this);
    String withAWill = "101300044d515454040e0000000161000167000177";
    first.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(withAWill)));
    return first;
  }

  @Test
  void whileTheBridgeIsPaused() {
    nowMs += 2000;
    come(RETAINED + RETAINED);
    nowMs += 7000;
    read();
    assertThat(dates()).containsExactly(2000L, 2000L);
    assertThat(sent.get(0).payload()).as("its stamp").isNotEqualTo(sent.get(1).payload());
  }

  @Test
  @OpenBug(id = "B185", failsWith = "its date")
  void andThoughAPingCameBehindIt() {
    nowMs += 2000;
    come(RETAINED);
    nowMs += 6000;
    come("c000");
    nowMs += 1000;
    read();
    assertThat(dates()).as("its date").containsExactly(2000L);
  }

  /**
   * Another client subscribes, and publishes a 3 while two older values lie in the first's socket,
   * which is not read because its outbox is full.
   */
  @Test
  @OpenBug(id = "B198", failsWith = "times heard")
  void aLaterValueAtQos0IsHeardOnceAllTheSame() {
    come(READING.repeat(200));
    read();
    isHeardOnceThoughOlderOnesLieUnread();
  }

  /** The outbox has room, but the bridge is slow to get to that socket. */
  @Test
  @OpenBug(id = "B198", failsWith = "times heard")
  void andAtAStarvedBridge() {
    isHeardOnceThoughOlderOnesLieUnread();
  }

  private void isHeardOnceThoughOlderOnesLieUnread() {
    nowMs += 1000;
    come(RETAINED + RETAINED);
    nowMs += 5000;
    EmbeddedChannel other = new EmbeddedChannel();
    Bridge.serve(other.pipeline(), broker, this);
    String packets = "100d00044d51545404020000000162" + "8206000100016700" + "310400016733";
    other.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(packets)));
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    read();
    for (Send send : List.copyOf(sent)) {
      broker.on(new Event.Message("g", "v", 1, Member.parse("a/1"), send.payload()));
    }
    StringBuilder heard = new StringBuilder();
    for (ByteBuf packet; (packet = other.readOutbound()) != null; packet.release()) {
      heard.append(ByteBufUtil.hexDump(packet));
    }
    assertThat(heard.toString()).as("times heard").containsOnlyOnce("300400016733");
  }

  /** Both write at once, and a cold bridge is slow to get from one socket to the other. */
  @Test
  void valuesThatCameTogetherLeaveInTheOrderOfTheirStamps() {
    nowMs += 1000;
    come(RETAINED + RETAINED);
    nowMs += 200;
    EmbeddedChannel other = new EmbeddedChannel();
    Bridge.serve(other.pipeline(), broker, this);
    other.writeInbound(bytes(OTHER + "310400016733"));
    nowMs += 200;
    read();
    assertThat(sent)
        .map(send -> ((Envelope.Stamped) Envelope.unwrap("g", send.payload())).stamp().count())
        .hasSize(3)
        .isSorted();
  }

  /** The first client's outbox is full of values on that topic, and its socket holds two more. */
  @Test
  void aLaterValueWaitsForTheRestOfItsTopicsBacklog() {
    String atQos1 = "3306000167000132";
    come(atQos1.repeat(200));
    read();
    come(atQos1.repeat(2));
    pass(5000);
    EmbeddedChannel other = new EmbeddedChannel();
    Bridge.serve(other.pipeline(), broker, this);
    other.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(OTHER + "310400016733")));
    read();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(dates()).hasSize(203).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWillIsDatedByTheEndOfItsConnection(boolean paused) {
    EmbeddedChannel plc = dialsWithARetainedWill(paused ? "" : READING.repeat(200));
    closedMs = 6000;
    for (; nowMs < 9000; nowMs += Clocks.TICK_MS) {
      if (!paused) {
        broker.tick();
        plc.advanceTimeBy(Clocks.TICK_MS, TimeUnit.MILLISECONDS);
        plc.runPendingTasks();
      }
    }
    plc.pipeline().fireChannelReadComplete();
    plc.finishAndReleaseAll();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(dates()).containsExactly(6000L);
  }

  /** Its client may go elsewhere at any time after that, and its end is behind its readings. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orByTheSignalThatStopsTheBridge(boolean readToItsEnd) {
    EmbeddedChannel gauge = dialsWithARetainedWill(READING.repeat(200));
    for (nowMs = 2000; nowMs < 2000 + Session.LAST_READING_MS; nowMs += Clocks.TICK_MS) {
      broker.tick();
      var _ = broker.stop();
      gauge.advanceTimeBy(Clocks.TICK_MS, TimeUnit.MILLISECONDS);
      gauge.runPendingTasks();
    }
    if (!readToItsEnd) {
      var _ = broker.stop();
    }
    gauge.finishAndReleaseAll();
    outcome.complete(new Outcome.Stable("v", 1, List.of()));
    assertThat(dates()).containsExactly(2000L);
  }

  private EmbeddedChannel dialsWithARetainedWill(String packets) {
    EmbeddedChannel plc = new EmbeddedChannel(new Arrivals(this, broker::nowMs));
    plc.freezeTime();
    Bridge.serve(plc.pipeline(), broker, this);
    String connect = "101300044d51545404260000000162000167000177";
    plc.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(connect + packets)));
    return plc;
  }

  @Test
  void twoClientsWhoseBytesCameTogetherDoNotShareAStamp() {
    Clocks clocks = broker.clocks();
    Stamp connected = clocks.stamp();
    nowMs += 2000;
    Stamp fresh = clocks.stamp();
    nowMs += 7000;
    assertThat(List.of(fresh, clocks.stamp(2000, connected), clocks.stamp(2000, connected)))
        .doesNotHaveDuplicates()
        .allMatch(stamp -> stamp.madeMs() == 2000);
  }

  @Test
  @Timeout(60)
  void linuxSaysWhatHasComeAndWhen() throws Exception {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = ServerSocketChannel.open().bind(loopback);
        var client = SocketChannel.open(server.getLocalAddress());
        var accepted = server.accept()) {
      accepted.configureBlocking(false);
      TcpSocket socket = new TcpSocket(accepted);
      long beforeNs = System.nanoTime();
      client.write(ByteBuffer.allocate(7));
      while (socket.unreadBytes() != 7 || socket.quietMs() < 100) {
        Thread.sleep(10);
      }
      assertThat(socket.quietMs()).isLessThanOrEqualTo((System.nanoTime() - beforeNs) / 1_000_000);
      assertThat(socket.brokenMs()).hasValue(0);
      long closingNs = System.nanoTime();
      client.shutdownOutput();
      while (socket.brokenMs().orElseThrow() == 0) {
        Thread.sleep(10);
      }
      assertThat(socket.brokenMs().orElseThrow())
          .isLessThan(50 + (System.nanoTime() - closingNs) / 1_000_000);
    }
  }

  /** So a will that falls due thus, while the bridge is paused, counts as older than it is. */
  @Test
  @Timeout(60)
  @OpenBug(id = "B185", failsWith = "the age of a reset")
  void andWhenAConnectionWasReset() throws Exception {
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = ServerSocketChannel.open().bind(loopback)) {
      SocketChannel client = SocketChannel.open(server.getLocalAddress());
      try (var accepted = server.accept()) {
        TcpSocket socket = new TcpSocket(accepted);
        Thread.sleep(1500);
        client.setOption(StandardSocketOptions.SO_LINGER, 0).close();
        while (socket.brokenMs().orElseThrow() == 0) {
          Thread.sleep(10);
        }
        assertThat(socket.brokenMs().orElseThrow())
            .as("the age of a reset")
            .isLessThan(Clocks.PRECISION_MS);
      }
    }
  }

  private void come(String hex) {
    unread += hex;
    cameMs = nowMs;
  }

  private void read() {
    byte[] bytes = HexFormat.of().parseHex(unread);
    unread = "";
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
  }

  private void pass(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; ) {
      nowMs += Clocks.TICK_MS;
      channel.advanceTimeBy(Clocks.TICK_MS, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  private List<Long> dates() {
    return sent.stream().flatMapToLong(send -> send.dateMs().stream()).boxed().toList();
  }

  @Override
  public long unreadBytes() {
    return unread.length() / 2;
  }

  @Override
  public OptionalLong brokenMs() {
    return OptionalLong.of(nowMs - Math.min(nowMs, closedMs));
  }

  @Override
  public long quietMs() {
    return nowMs - cameMs;
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    sent.add(send);
    return outcome;
  }
}
