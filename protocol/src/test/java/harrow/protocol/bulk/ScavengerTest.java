package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScavengerTest {
  /** What goes in the fourth round trip of a second each, from a start at 10 kB a second. */
  private static int kilobytesBehind(long queueUs) {
    Scavenger pace = new Scavenger(20_000);
    int sent = 0;
    for (long nowUs = SECOND; nowUs < 5 * SECOND; nowUs += MS) {
      if (pace.allows(nowUs)) {
        pace.spend(nowUs, 1000, 10 * MS, SECOND - queueUs - 10 * MS, queueUs);
        sent += nowUs >= 4 * SECOND ? 1 : 0;
      }
    }
    return sent;
  }

  @Test
  void thePaceGrowsByHalfOnAnEmptyPathAndByATenthOnceAQueueBegins() {
    assertThat(kilobytesBehind(0)).isBetween(32, 35);
    assertThat(kilobytesBehind(80 * MS)).isBetween(12, 14);
  }
}
