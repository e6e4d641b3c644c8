package harrow.protocol.link;

import static harrow.protocol.link.End.PREAMBLE;
import static harrow.protocol.link.End.RESET;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.network.Network.Weather;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L1: frames arrive once, and control frames in order, until a reset of which both ends hear. */
class StreamTest {
  private static final Weather CLEAR = new Weather(20 * MS, 0, 0, 0);

  @ParameterizedTest(name = "{0} ms, jitter {1} ms, loss {2}, duplication {3}")
  @CsvSource({
    "1, 0, 0.1, 0",
    "20, 30, 0, 0",
    "20, 5, 0, 0.3",
    "40, 20, 0.1, 0.1",
    "320, 10, 0.03, 0"
  })
  void framesOfAnySizeArriveOnceAndInOrder(int delayMs, int jitterMs, double loss, double twice) {
    Pair pair = new Pair(1, new Weather(delayMs * MS, jitterMs * MS, loss, twice));
    Random random = new Random(1);
    for (int number = 1; number <= 400; number++) {
      pair.ann.send(number, number % 100 == 0 ? 70_000 : random.nextInt(2000));
      pair.bob.send(number, random.nextInt(50));
      pair.network.run(random.nextInt(20) * MS);
    }
    pair.network.run(60 * SECOND);

    List<Integer> all = IntStream.rangeClosed(PREAMBLE, 400).boxed().toList();
    assertThat(pair.bob.heard).isEqualTo(all);
    assertThat(pair.ann.heard).isEqualTo(all);
  }

  @Test
  void aControlFrameOvertakesABacklogOfMessages() {
    Pair pair = new Pair(1, CLEAR);
    IntStream.rangeClosed(1, 3000).forEach(number -> pair.ann.sendMessage(number, 1000));
    pair.network.run(50 * MS);

    pair.ann.send(3001, 10);
    pair.network.run(40 * MS);
    assertThat(pair.bob.heard).contains(3001).hasSizeLessThan(1500);

    pair.network.run(10 * SECOND);
    assertThat(pair.bob.heard).containsExactlyInAnyOrderElementsOf(upTo(3001));
  }

  @Test
  void aLostMessageHoldsUpNeitherLane() {
    Pair pair = new Pair(1, CLEAR);
    pair.ann.send(1, 10);
    pair.network.run(SECOND);

    pair.ann.loseLarge(Integer.MAX_VALUE);
    pair.ann.sendMessage(2, 400);
    pair.network.run(20 * MS);
    pair.ann.sendMessage(3, 10);
    pair.ann.send(4, 10);
    pair.network.run(40 * MS);
    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 1, 3, 4);

    pair.ann.loseLarge(0);
    pair.network.run(SECOND);
    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 1, 3, 4, 2);
  }

  /** Every third frame is a control frame. */
  @ParameterizedTest(name = "{0} ms, jitter {1} ms, loss {2}, duplication {3}")
  @CsvSource({"1, 0, 0.1, 0", "20, 30, 0, 0", "40, 20, 0.1, 0.1", "320, 10, 0.03, 0"})
  void messagesArriveOnceInAnyOrderAndNeverBeforeAnEarlierControlFrame(
      int delayMs, int jitterMs, double loss, double twice) {
    Pair pair = new Pair(1, new Weather(delayMs * MS, jitterMs * MS, loss, twice));
    Random random = new Random(1);

    for (int number = 1; number <= 900; number++) {
      int bytes = number % 100 == 0 ? 70_000 : random.nextInt(2000);
      if (number % 3 == 0) {
        pair.ann.send(number, bytes);
      } else {
        pair.ann.sendMessage(number, bytes);
      }
      pair.network.run(random.nextInt(20) * MS);
    }
    pair.network.run(60 * SECOND);

    assertThat(pair.bob.heard).containsExactlyInAnyOrderElementsOf(upTo(900));
    int nextControl = PREAMBLE;
    for (int number : pair.bob.heard) {
      assertThat(number).isLessThanOrEqualTo(nextControl);
      nextControl += number == nextControl ? 3 : 0;
    }
    List<Integer> messages = pair.bob.heard.stream().filter(number -> number % 3 != 0).toList();
    assertThat(messages).as("reordered").isNotEqualTo(messages.stream().sorted().toList());
  }

  @ParameterizedTest(name = "MTU {0}")
  @CsvSource({"576, 548", "1280, 1232", "1500, " + Protocol.MAX_DATAGRAM_BYTES})
  void packetsGrowToWhatThePathCarries(int mtu, int packetBytes) {
    Pair pair = new Pair(1, CLEAR, mtu);

    sendInBothLanes(pair, 1, 400);
    pair.network.run(5 * SECOND);

    assertThat(pair.bob.heard).containsExactlyInAnyOrderElementsOf(upTo(400));
    assertThat(pair.ann.packetBytes()).isEqualTo(packetBytes);
    assertThat(pair.ann.count(Counter.RETRANSMISSIONS)).isZero();
  }

  @ParameterizedTest(name = "to MTU {0}")
  @CsvSource({"576, 548", "1280, 1232"})
  void aPathThatNarrowsInUseCostsNoFrameAndNoReset(int mtu, int packetBytes) {
    Pair pair = new Pair(1, CLEAR);
    sendInBothLanes(pair, 1, 200);
    assertThat(pair.ann.packetBytes()).isEqualTo(Protocol.MAX_DATAGRAM_BYTES);

    pair.network.setMtu(mtu);
    sendInBothLanes(pair, 201, 800);
    pair.network.run(5 * SECOND);

    assertThat(pair.bob.heard).containsExactlyInAnyOrderElementsOf(upTo(800));
    assertThat(pair.ann.packetBytes()).isEqualTo(packetBytes);
  }

  @Test
  void aClearLinkSendsRoutineFramesOnce() {
    Pair pair = new Pair(1, CLEAR);
    pair.ann.send(1, 500_000);
    pair.network.run(10 * SECOND);
    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 1);
    assertThat(pair.ann.count(Counter.RETRANSMISSIONS)).isZero();
  }

  /**
   * The answer to the second chunk's repair settles every question, yet the first one's left too
   * shortly before it to be called lost. The next heartbeat is more than a second away.
   */
  @ParameterizedTest(name = "round trip {0} ms")
  @ValueSource(ints = {80, 120})
  void aLostRepairIsAskedAfterWithinAFewRoundTrips(int roundTripMs) {
    Pair pair = new Pair(1, new Weather(roundTripMs * MS / 2, 0, 0, 0));
    pair.ann.send(1, 10);
    pair.network.run(5 * SECOND);
    pair.ann.loseLarge(3);
    pair.ann.send(2, 2 * Chunk.MAX_BYTES - 50);
    pair.network.run(8 * roundTripMs * MS);

    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 1, 2);
    assertThat(pair.ann.count(Counter.RETRANSMISSIONS)).isEqualTo(3);
  }

  @Test
  void aLongCutDropsWhatWasUnderWayAndNeedsNoNewStart() {
    Pair pair = new Pair(1, CLEAR);
    pair.ann.send(1, 10);
    pair.network.run(SECOND);
    pair.cut();
    pair.ann.send(2, 5000);
    pair.network.run(10 * SECOND);
    pair.network.heal();
    pair.network.run(5 * SECOND);
    pair.ann.send(3, 10);
    pair.network.run(SECOND);

    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 1, RESET, PREAMBLE, 3);
    assertThat(pair.ann.heard).containsExactly(RESET);
  }

  @Test
  void aRestartedPeerGetsANewStream() {
    Pair pair = new Pair(1, CLEAR);
    pair.ann.send(1, 10);
    pair.network.run(SECOND);
    pair.restartBob();
    pair.network.run(5 * SECOND);
    pair.ann.send(2, 10);
    pair.network.run(SECOND);

    assertThat(pair.ann.heard).containsExactly(RESET);
    assertThat(pair.bob.heard).containsExactly(PREAMBLE, 2);
  }

  @Test
  void aHandshakeThatOutlivesItsProcessCostsTheNextAtMostAReset() {
    Pair pair = new Pair(1, CLEAR);
    pair.restartBob();
    End shortLived = pair.bob;
    shortLived.withholdAfter(1);
    pair.network.run(200 * MS);
    pair.restartBob();
    pair.network.run(5 * SECOND);
    for (int number = 1; number <= 200; number++) {
      if (number == 20) {
        shortLived.release();
      }
      pair.ann.send(number, 10);
      pair.network.run(100 * MS);
    }

    assertNoSilentGap(pair.bob.heard);
    assertThat(pair.bob.heard).contains(1).endsWith(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void throughAnyCutsNoFrameIsMissedWithoutAReset(long seed) {
    Pair pair = new Pair(seed, new Weather(20 * MS, 30 * MS, 0.05, 0.05));
    Random random = new Random(seed);
    for (int number = 1; number <= 2000; number++) {
      switch (random.nextInt(100)) {
        case 0 -> pair.cut();
        case 1 -> pair.cutFromAnn();
        case 2, 3, 4, 5 -> pair.network.heal();
        default -> {}
      }
      pair.ann.send(number, random.nextInt(2000));
      pair.network.run(random.nextInt(80) * MS);
    }

    assertThat(pair.bob.heard).contains(RESET).hasSizeGreaterThan(500);
    assertNoSilentGap(pair.bob.heard);
  }

  private static void sendInBothLanes(Pair pair, int first, int last) {
    for (int number = first; number < last; number += 2) {
      pair.ann.send(number, 1500);
      pair.ann.sendMessage(number + 1, 3000);
      pair.network.run(40 * MS);
    }
  }

  private static List<Integer> upTo(int last) {
    return IntStream.rangeClosed(PREAMBLE, last).boxed().toList();
  }

  private static void assertNoSilentGap(List<Integer> heard) {
    int before = RESET;
    int highest = 0;
    for (int number : heard) {
      if (number == PREAMBLE) {
        assertThat(before).isEqualTo(RESET);
      } else if (number != RESET) {
        assertThat(before).isIn(PREAMBLE, number - 1);
        assertThat(number).isGreaterThan(highest);
        highest = number;
      }
      before = number;
    }
  }
}
