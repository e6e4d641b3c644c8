package harrow.protocol.path;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** B162: a path of 300 ms each way is short for a moment. */
class RouteChangeTest {
  private final PathEstimator estimator = new PathEstimator();
  private long nowUs;

  @Test
  void oneEchoThatWentTheShortWayOutLeavesNoFalseQueue() {
    echo(10, 300, 300);
    echo(1, 5, 300);

    echo(10, 300, 300);

    assertThat(estimator.queueUs()).isZero();
  }

  @Test
  void aFallThatLaterEchoesBearOutIsBelieved() {
    echo(10, 300, 300);
    echo(6, 5, 300);

    echo(10, 300, 300);

    assertThat(estimator.queueUs()).isEqualTo(295 * MS);
  }

  /** The way out then has a short queue, so only the way back is as it was. */
  @Test
  void aSpellThatBothWaysSawEndsAsALongerRoute() {
    echo(10, 300, 300);
    echo(2, 5, 5);

    echo(6, 450, 300);
    echo(10, 300, 300);

    assertThat(estimator.queueUs()).isZero();
  }

  private void echo(int times, long outMs, long backMs) {
    for (int i = 0; i < times; i++) {
      nowUs += 200 * MS;
      estimator.onEcho(nowUs, (outMs + backMs) * MS, backMs * MS);
    }
  }
}
