package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.network.Network.Weather;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L6 and L7 on ample uplinks, where a busy link's verdict comes soonest after a fade. */
class BeatsTest {
  private static final int FADES = Integer.getInteger("harrow.fades", 60);
  private static final long FADE_US = 500 * MS;
  private static final long SEND_GAP_US = 25 * MS;

  /** A fade that was survived adds patience for 40 s, which would make the next one easy. */
  private static final long FORGET_US = 45 * SECOND;

  private Pair pair;
  private int sent;

  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  @OpenBug(id = "B878", failsWith = "after the crossing")
  void theVerdictComesSoonAfterAFadeAndOneCrossing(int roundTripMs) {
    assertVerdictFollows(roundTripMs, roundTripMs * MS / 2);
  }

  @Test
  void soItDoesOnALongPath() {
    assertVerdictFollows(600, 300 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  void onAShortOneThatCrossingIsTheLongestDetour(int roundTripMs) {
    assertVerdictFollows(roundTripMs, 325 * MS);
  }

  private void assertVerdictFollows(int roundTripMs, long crossingUs) {
    connect(roundTripMs, 2, 0);
    talk(20 * SECOND);

    assertThat(cutUntilVerdictUs() - crossingUs)
        .as("after the crossing")
        .isBetween(FADE_US, FADE_US + 100 * MS);
  }

  @ParameterizedTest
  @CsvSource({"20, 0, 0", "80, 10, 0.005", "200, 40, 0.03", "600, 25, 0.03"})
  void noFadeOrPauseEndsABusyLink(int roundTripMs, int jitterMs, double loss) {
    connect(roundTripMs, jitterMs, loss);
    List<Runnable> disturbances =
        List.of(
            pair::cut,
            pair::cutFromAnn,
            () -> pair.network.pause(pair.bob.station.contact().address()));
    for (int fade = 0; fade < FADES; fade++) {
      talk(4 * SECOND + fade % 25 * MS);
      assertThat(pair.ann.promisedUs()).as("the link beats quickly").isLessThan(125 * MS);
      disturbances.get(fade % 3).run();
      talk(FADE_US);
      pair.network.heal();
      talk(SECOND);
      pair.network.run(FORGET_US);
    }

    assertThat(pair.ann.count(Counter.LINKS_DOWN) + pair.bob.count(Counter.LINKS_DOWN)).isZero();
  }

  /** B302: until the first packet comes by the new route, nothing tells this from a cut. */
  @Test
  void aFadeThatEndsOnALongerRouteEndsNoBusyLink() {
    connect(20, 0, 0);
    talk(20 * SECOND);

    pair.cut();
    talk(FADE_US);
    pair.network.set(Weather.calm(300 * MS));
    pair.network.heal();
    talk(2 * SECOND);

    assertThat(pair.ann.count(Counter.LINKS_DOWN)).as("verdicts").isZero();
  }

  @Test
  void norAQuietOne() {
    for (long phaseUs = 0; phaseUs < 250 * MS; phaseUs += 50 * MS) {
      connect(20, 0, 0);
      talk(SECOND);
      pair.network.run(10 * SECOND + phaseUs);

      pair.cut();
      pair.network.run(FADE_US);
      pair.network.set(Weather.calm(300 * MS));
      pair.network.heal();
      pair.network.run(2 * SECOND);

      assertThat(pair.ann.count(Counter.LINKS_DOWN)).as("verdicts").isZero();
    }
  }

  /** After 10 s a link beats four times a second, and after 40 s once in nearly three. */
  @ParameterizedTest
  @CsvSource({"20, 10, 17", "200, 10, 17", "20, 40, 97", "200, 40, 97"})
  void whereverItFallsBetweenTwoBeats(int roundTripMs, int quietS, int stepMs) {
    for (int step = 0; step < 30 * 4; step++) {
      connect(roundTripMs, 0, 0);
      talk(SECOND);
      pair.network.run(quietS * SECOND + step / 4 * stepMs * MS);
      (step % 2 == 0 ? (Runnable) pair::cut : (Runnable) pair::cutFromAnn).run();
      if (step % 4 > 1) {
        pair.ann.sendAndAwait(++sent, 50);
      }
      pair.network.run(FADE_US);
      pair.network.set(Weather.calm(325 * MS));
      pair.network.heal();
      pair.network.run(5 * SECOND);

      assertThat(pair.ann.count(Counter.LINKS_DOWN) + pair.bob.count(Counter.LINKS_DOWN))
          .as("verdicts at step %d", step)
          .isZero();
    }
  }

  /** Such a link is too quiet for quick beats, so its verdict goes by the peer's probes. */
  @ParameterizedTest
  @ValueSource(ints = {20, 50, 140, 400})
  void norOneThatCarriesTenPacketsASecond(int roundTripMs) {
    for (int step = 0; step < 60; step++) {
      connect(roundTripMs, 0, 0);
      murmur(5 * SECOND + step / 2 * 7 * MS);
      assertThat(pair.ann.promisedUs()).as("the link beats slowly").isGreaterThan(125 * MS);
      (step % 2 == 0 ? (Runnable) pair::cut : (Runnable) pair::cutFromAnn).run();
      murmur(FADE_US);
      pair.network.set(Weather.calm(325 * MS));
      pair.network.heal();
      murmur(3 * SECOND);

      assertThat(pair.ann.count(Counter.LINKS_DOWN) + pair.bob.count(Counter.LINKS_DOWN))
          .as("verdicts at step %d", step)
          .isZero();
    }
  }

  @Test
  void whichStillNoticesACutWithinASecond() {
    connect(50, 0, 0);
    murmur(5 * SECOND);

    pair.cut();
    murmur(SECOND);

    assertThat(List.of(pair.ann, pair.bob)).as("given up").allMatch(End::isDown);
  }

  @Test
  @OpenBug(id = "B878", failsWith = "given up")
  void aLinkThatWasLatelyInUseNoticesACutWithinASecond() {
    assertQuietLinkIsDownAfter(SECOND);
  }

  /** The fade may begin just before a beat and end just after a probe. */
  @Test
  void orOnceABeatAFadeAProbeAndTheLongestDetourHavePassed() {
    assertQuietLinkIsDownAfter(250 * MS + FADE_US + FADE_US / 8 + 325 * MS + 10 * MS);
  }

  private void assertQuietLinkIsDownAfter(long cutForUs) {
    connect(20, 0, 0);
    talk(SECOND);
    pair.network.run(20 * SECOND);

    pair.cut();
    pair.network.run(cutForUs);

    assertThat(List.of(pair.ann, pair.bob)).as("given up").allMatch(End::isDown);
  }

  @Test
  void anIdleLinkCostsUnderFiveMegabytesPerDay() {
    connect(20, 0, 0);
    talk(5 * SECOND);
    pair.network.run(FORGET_US);
    long before = bytesWithHeaders();
    pair.network.run(864 * SECOND);

    assertThat(100 * (bytesWithHeaders() - before)).isBetween(1_000_000L, 5_000_000L);
  }

  @Test
  @OpenBug(id = "B878", failsWith = "675000")
  void aPeerThatHasJustStalledIsBorneLongerForAWhile() {
    assertThat(verdictLongAfterStallsUs()).isLessThan(FADE_US + 175 * MS);
  }

  @Test
  void andThenOnlyForADetour() {
    assertThat(verdictLongAfterStallsUs()).isLessThan(FADE_US + (175 + (650 - 80) / 2) * MS);
  }

  private long verdictLongAfterStallsUs() {
    connect(80, 2, 0);
    talk(20 * SECOND);
    for (long stallUs : new long[] {250 * MS, 750 * MS, 1600 * MS}) {
      pair.network.pause(pair.bob.station.contact().address());
      for (long leftUs = stallUs; leftUs > 0; leftUs -= SEND_GAP_US) {
        pair.ann.send(++sent, 200);
        pair.network.run(SEND_GAP_US);
      }
      pair.network.heal();
      talk(300 * MS);
    }
    assertThat(pair.ann.count(Counter.LINKS_DOWN)).isZero();

    talk(FORGET_US);
    return cutUntilVerdictUs();
  }

  private void connect(int roundTripMs, int jitterMs, double loss) {
    pair = new Pair(1, new Weather(roundTripMs * MS / 2, jitterMs * MS, loss, 0));
    for (End end : List.of(pair.ann, pair.bob)) {
      end.links.budget().controller.expect(UplinkRate.declared(10_000_000));
    }
  }

  private long cutUntilVerdictUs() {
    long cutUs = pair.network.nowUs();
    pair.cut();
    while (!(pair.ann.isDown() && pair.bob.isDown()) && pair.network.nowUs() - cutUs < 5 * SECOND) {
      talk(SEND_GAP_US);
    }
    return pair.network.nowUs() - cutUs;
  }

  private void talk(long forUs) {
    sendEvery(SEND_GAP_US, forUs);
  }

  private void murmur(long forUs) {
    sendEvery(100 * MS, forUs);
  }

  private void sendEvery(long gapUs, long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= gapUs) {
      for (End end : List.of(pair.ann, pair.bob)) {
        end.sendAndAwait(++sent, 50);
      }
      pair.network.run(Math.min(leftUs, gapUs));
    }
  }

  private long bytesWithHeaders() {
    return List.of(pair.ann, pair.bob).stream()
        .mapToLong(end -> end.count(Counter.BYTES_SENT) + 28 * end.count(Counter.PACKETS_SENT))
        .sum();
  }
}
