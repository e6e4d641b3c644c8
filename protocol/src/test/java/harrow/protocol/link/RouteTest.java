package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class RouteTest {
  @Test
  void aSteadyRiseBothWaysIsARoute() {
    assertThat(lengthens(_ -> 250, _ -> 250)).isTrue();
  }

  @Test
  void aRiseOneWayIsAQueue() {
    assertThat(lengthens(_ -> 250, _ -> 0)).isFalse();
  }

  @Test
  void soIsOneThatComesAndGoes() {
    assertThat(lengthens(i -> 150 + i % 3 * 50, i -> 150 + i % 3 * 50)).isFalse();
  }

  /** Over two seconds of echoes, each so many milliseconds late on its way out and back. */
  private static boolean lengthens(IntUnaryOperator outMs, IntUnaryOperator backMs) {
    Route route = new Route();
    boolean lengthened = false;
    for (int i = 0; i < 20; i++) {
      long backUs = backMs.applyAsInt(i) * MS;
      lengthened |= route.hasLengthened(i * 100 * MS, outMs.applyAsInt(i) * MS + backUs, backUs);
    }
    return lengthened;
  }
}
