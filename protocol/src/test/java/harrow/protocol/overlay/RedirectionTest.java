package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.roster.Roster;
import org.junit.jupiter.api.Test;

/** T13: how long a child stays with its delegate. */
class RedirectionTest {
  @Test
  void theLeaseDoesNotRunDuringASurge() {
    Camp camp = new Camp(1, 2);
    camp.formOnLocalNetwork();
    Roster roster = camp.nodes.getFirst().internals().view(Camp.GROUP).roster();

    assertThat(secondsAway(roster, 0)).isBetween(60L, 120L);
    assertThat(secondsAway(roster, 200)).isEqualTo(secondsAway(roster, 0) + 200);
  }

  private static long secondsAway(Roster roster, int surgeSeconds) {
    Redirection redirection = new Redirection();
    redirection.begin(0, roster.get(0), roster.get(1));
    long second = 0;
    long messages = 0;
    while (!redirection.expire(second * SECOND)) {
      messages += ++second <= surgeSeconds ? 1200 : 50;
      redirection.onCarried(second * SECOND, messages);
    }
    return second;
  }
}
