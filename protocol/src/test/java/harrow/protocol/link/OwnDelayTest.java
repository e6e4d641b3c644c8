package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A cold node is slow, and that must not be taken for a queue at its uplink. */
class OwnDelayTest {
  private static final long NOW_US = 10 * SECOND;
  private static final int REPORTS = 8;

  private final Uplink uplink = new Uplink(0);

  @Test
  void slowHandshakesAreCongestion() {
    shakeHands(LONG_AGO, false);
    assertTrue(congestedUs() > LONG_AGO);
  }

  @Test
  void butNotAcrossOurOwnPause() {
    shakeHands(NOW_US - 100 * MS, false);
    assertEquals(LONG_AGO, congestedUs());
  }

  @Test
  void norWhileWeAreShortOfProcessorTime() {
    shakeHands(LONG_AGO, true);
    assertEquals(LONG_AGO, congestedUs());
  }

  @Test
  void aNodeThatIsAlwaysLateGoesOnMeasuring() {
    Path path = new Path(uplink);
    path.onHandshake(0, 50 * MS, LONG_AGO, false);
    for (long sentUs = SECOND; sentUs < NOW_US; sentUs += 100 * MS) {
      long readUs = sentUs + 200 * MS + 300 * MS;
      int stamp = Header.stampAt(sentUs);
      Header echo =
          new Header(
              false, false, 0, stamp, stamp, 0, 0, 0, 0, Header.NONE, Header.Means.UNKNOWN, null);
      path.onHeader(readUs, echo, false, readUs, 300 * MS);
    }

    assertEquals(200 * MS, path.estimator().smoothedRttUs(), (double) MS);
  }

  private void shakeHands(long resumedUs, boolean pressed) {
    for (int i = 0; i < REPORTS; i++) {
      new Path(uplink).onHandshake(NOW_US, 2 * SECOND, resumedUs, pressed);
    }
  }

  private long congestedUs() {
    return uplink.budget.controller.congestedUs();
  }
}
