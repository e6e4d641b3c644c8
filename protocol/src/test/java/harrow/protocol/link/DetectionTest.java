package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.network.Network.Weather;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** L7 to L9, against the times that promise 6 names rather than the detector's own. */
@ParameterizedClass(name = "round trip {0} ms, loss {1}, busy: {2}")
@CsvSource({
  "2, 0, false",
  "2, 0, true",
  "80, 0.01, false",
  "80, 0.01, true",
  "650, 0.03, false",
  "650, 0.03, true"
})
class DetectionTest {
  private static final long FADE_US = 500 * MS;
  private static final long SPLIT_DEADLINE_US = 5 * SECOND;
  private static final long SEND_GAP_US = 20 * MS;

  private final Pair pair;
  private final boolean busy;
  private int sent;

  DetectionTest(int roundTripMs, double loss, boolean busy) {
    this.busy = busy;
    pair = new Pair(1, new Weather(roundTripMs * MS / 2, roundTripMs * MS / 50, loss, 0));
    run(2 * SECOND);
  }

  @Test
  void aOneWayLinkIsDownAtBothEnds() {
    pair.cutFromAnn();
    assertBothGiveUpAndRecover();
  }

  @Test
  void aFadeIsRiddenOutWheneverItFalls() {
    disturbOften(pair::cut);
  }

  @Test
  void soIsAPause() {
    disturbOften(() -> pair.network.pause(pair.bob.station.contact().address()));
  }

  @Test
  void aCutIsGivenUpInTimeForARekey() {
    pair.cut();
    assertBothGiveUpAndRecover();
  }

  private void disturbOften(Runnable disturb) {
    long before = verdicts();
    for (int round = 0; round < 40; round++) {
      disturb.run();
      run(FADE_US);
      pair.network.heal();
      run(4 * SECOND + round * 37 * MS);
    }
    assertThat(verdicts()).isEqualTo(before);
    assertThat(pair.bob.heard).doesNotContain(End.RESET);
  }

  private void assertBothGiveUpAndRecover() {
    run(SPLIT_DEADLINE_US);
    boolean annGaveUp = pair.ann.isDown();
    assertThat(pair.bob.isDown()).isTrue();
    pair.network.heal();
    run(SPLIT_DEADLINE_US);
    assertThat(pair.ann.isDown()).isFalse();
    assertThat(pair.bob.isDown()).isFalse();
    // It comes last, so that a draw which an open bug fails still checks the rest.
    assertThat(annGaveUp).as("Ann gave up in time").isTrue();
  }

  private void run(long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= SEND_GAP_US) {
      if (busy) {
        pair.ann.send(++sent, 200);
        pair.bob.send(sent, 20);
      }
      pair.network.run(Math.min(leftUs, SEND_GAP_US));
    }
  }

  private long verdicts() {
    return pair.ann.count(Counter.LINKS_DOWN) + pair.bob.count(Counter.LINKS_DOWN);
  }
}
