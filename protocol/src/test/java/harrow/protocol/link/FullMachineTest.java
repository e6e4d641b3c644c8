package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.FADE_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.network.Network.Weather;
import harrow.protocol.station.Level;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** L14, on a link to a leaf whose machine is full. */
class FullMachineTest {
  private static final long STEP_US = 10 * MS;

  private Pair pair;
  private int sent;
  private int frameBytes = 30;
  private int framesEachStep = 1;

  @Test
  void packetsThatAreNotFullLeaveOnceInAnIntervalEachWay() {
    connect(Weather.calm(100));
    long anns = pair.ann.count(Counter.PACKETS_SENT);
    long bobs = pair.bob.count(Counter.PACKETS_SENT);

    talk(10 * SECOND);

    assertThat(pair.ann.count(Counter.PACKETS_SENT) - anns).isBetween(100L, 135L);
    assertThat(pair.bob.count(Counter.PACKETS_SENT) - bobs).isBetween(100L, 105L);
  }

  @Test
  void nothingWaitsForALeafThatRestsOnlyFromThrift() {
    pair = new Pair(1, Weather.calm(100));
    pair.bob.machineBusy = 0.5;
    talk(20 * SECOND);
    assertThat(pair.ann.links.find("bob").peerLevel()).isBetween(Level.LOW, Level.MEDIUM);
    long anns = pair.ann.count(Counter.PACKETS_SENT);

    talk(SECOND);

    assertThat(pair.ann.count(Counter.PACKETS_SENT) - anns).isGreaterThanOrEqualTo(100);
  }

  @Test
  void itFillsItsOwnPacketsThoughThatCutsShortFrames() {
    connect(Weather.calm(100));
    frameBytes = 470;
    framesEachStep = 3;
    talk(SECOND);
    long packets = pair.bob.count(Counter.PACKETS_SENT);
    long bytes = pair.bob.count(Counter.BYTES_SENT);

    talk(5 * SECOND);

    packets = pair.bob.count(Counter.PACKETS_SENT) - packets;
    bytes = pair.bob.count(Counter.BYTES_SENT) - bytes;
    assertThat(bytes / packets).isGreaterThan(Protocol.MAX_DATAGRAM_BYTES * 9 / 10);
    pair.network.run(SECOND);
    assertThat(pair.ann.heard).doesNotHaveDuplicates().hasSize(1 + sent);
  }

  @ParameterizedTest
  @CsvSource({"100, 0, 0", "100, 0, 0.03", "40000, 10, 0.005", "100000, 40, 0.03"})
  void noFadeOrPauseEndsIt(long oneWayUs, int jitterMs, double loss) {
    connect(new Weather(oneWayUs, jitterMs * MS, loss, 0));
    List<Runnable> disturbances =
        List.of(
            pair::cut,
            pair::cutFromAnn,
            () ->
                pair.network.cut(
                    pair.bob.station.contact().address(), pair.ann.station.contact().address()),
            () -> pair.network.pause(pair.bob.station.contact().address()));
    for (int fade = 0; fade < 80; fade++) {
      // A fade that was survived adds patience for 40 s, which would make the next one easy.
      talk(45 * SECOND + fade / 4 * STEP_US);
      disturbances.get(fade % 4).run();
      talk(FADE_US);
      pair.network.heal();
    }
    talk(2 * SECOND);

    assertThat(pair.ann.count(Counter.LINKS_DOWN) + pair.bob.count(Counter.LINKS_DOWN)).isZero();
  }

  /** L4. A repair would take three crossings. */
  @Test
  void itsLostMessageComesByASecondCopy() {
    long oneWayUs = 200 * MS;
    connect(Weather.calm(oneWayUs));
    framesEachStep = 0;
    talk(FADE_US);

    pair.bob.loseLarge(1);
    pair.bob.sendMessage(++sent, 450);
    talk(2 * oneWayUs + 5 * STEP_US);

    assertThat(pair.bob.station.agenda.shortage()).isNotEqualTo(Level.IDLE);
    assertThat(pair.ann.heard).contains(sent);
  }

  /** Most crashes are of leaves, and their groups confirm nothing until the verdict. */
  @Test
  void itsRestPutsOffTheVerdictByLittleMoreThanTwoIntervals() {
    connect(Weather.calm(100));
    pair.cut();
    long cutUs = pair.network.nowUs();
    while (!pair.ann.isDown()) {
      talk(STEP_US);
    }

    assertThat(pair.network.nowUs() - cutUs).isBetween(FADE_US, 2 * FADE_US);
  }

  private void connect(Weather weather) {
    pair = new Pair(1, weather);
    pair.bob.machineBusy = 1;
    talk(20 * SECOND);
    assertThat(pair.ann.links.find("bob").peerLevel()).isEqualTo(Level.FULL);
  }

  private void talk(long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= STEP_US) {
      for (int frame = 0; frame < framesEachStep; frame++) {
        pair.ann.sendMessage(++sent, frameBytes);
        pair.bob.sendMessage(sent, frameBytes);
      }
      pair.network.run(STEP_US);
      pair.bob.station.agenda.heldUp(pair.network.nowUs(), MS);
    }
  }
}
