package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;

/** What a shortage of processor time does to the time that it takes to notice a cut. */
class WatchTest {
  private static final long RTT_US = 60 * MS;
  private static final long OLD_US = 60 * Agenda.SECOND;

  @Test
  void aPressedPeerIsAllowedItsLongerTicksButNotAnotherFade() {
    assertThat(verdictUs(Level.FULL, OLD_US) - verdictUs(Level.IDLE, OLD_US))
        .isBetween(2 * Level.FULL.restUs(), Promised.FADE_US);
  }

  @Test
  void norIsOneOnAYoungLink() {
    assertThat(verdictUs(Level.FULL, 0) - verdictUs(Level.IDLE, 0)).isLessThan(Promised.FADE_US);
  }

  /** A cold node is starved while its links are young, and says so (L20). */
  @Test
  void unlessItIsStarved() {
    assertThat(verdictUs(Level.OVERRUN, 0) - verdictUs(Level.IDLE, 0))
        .isGreaterThan(5 * Promised.FADE_US / 2);
  }

  /** B66: heavy loss had asked for twelve probes, and a congested uplink spaces them widely. */
  @Test
  void lossDoesNotPutOffTheVerdictWhenNobodyAtAllIsHeard() {
    Uplink lossy = new Uplink(0);
    for (int packet = 0; packet < 1000; packet++) {
      lossy.health.onPacket(packet % 2);
    }
    assertThat(verdictUs(Level.IDLE, OLD_US, lossy)).isEqualTo(verdictUs(Level.IDLE, OLD_US));

    lossy.onHeard(OLD_US + Promised.SPLIT_US);
    assertThat(verdictUs(Level.IDLE, OLD_US, lossy)).isGreaterThan(verdictUs(Level.IDLE, OLD_US));
  }

  /** B66: a queue would keep packets coming, so a spell of long round trips explains no silence. */
  @Test
  void norDoesALongRoundTrip() {
    long longUs = Promised.DEEPEST_QUEUE_US;
    assertThat(verdictUs(Level.IDLE, OLD_US, new Uplink(0), longUs) - OLD_US)
        .isLessThan(Promised.SPLIT_US - Promised.FADE_US);

    Uplink busy = new Uplink(0);
    busy.onHeard(OLD_US + 2 * Promised.SPLIT_US);
    assertThat(verdictUs(Level.IDLE, OLD_US, busy, longUs) - OLD_US)
        .isGreaterThan(Promised.SPLIT_US);
  }

  /** A starved root put off the verdicts of all sites that were cut off from it by two seconds. */
  @Test
  void norDoesAStallWhenManyFarPeersAreSilentAndTheSiteIsHeard() {
    assertThat(patienceForAStallUs(3, true)).isZero();
    assertThat(patienceForAStallUs(2, true)).isGreaterThan(2 * Promised.FADE_US);
    assertThat(patienceForAStallUs(3, false)).isGreaterThan(2 * Promised.FADE_US);
  }

  /** A site's groups waited for their quietest link, long after its busy ones had been given up. */
  @Test
  void nobodyWaitsForALongerRouteOnceOtherLinksHaveShownThatItIsNoFade() {
    assertThat(verdictAfterOthersUs(1)).isEqualTo(verdictAfterOthersUs(0));
    assertThat(verdictAfterOthersUs(2)).isLessThan(verdictAfterOthersUs(0) - 400 * MS);
    assertThat(verdictAfterOthersUs(2)).isGreaterThan(OLD_US + Promised.FADE_US + RTT_US);
  }

  private static long verdictAfterOthersUs(int verdicts) {
    Uplink uplink = new Uplink(0);
    uplink.onHeard(OLD_US);
    uplink.count(0, 3);
    uplink.onHeardNearby(OLD_US + Promised.FADE_US + MS);
    for (int verdict = 0; verdict < verdicts; verdict++) {
      uplink.onVerdict();
    }
    return verdictUs(Level.IDLE, OLD_US, uplink);
  }

  private static long patienceForAStallUs(int farLinks, boolean siteIsHeard) {
    return verdictUs(Level.OVERRUN, OLD_US, silent(farLinks, siteIsHeard))
        - verdictUs(Level.IDLE, OLD_US, silent(farLinks, siteIsHeard));
  }

  private static Uplink silent(int farLinks, boolean siteIsHeard) {
    Uplink uplink = new Uplink(0);
    uplink.onHeard(0);
    uplink.count(0, farLinks);
    uplink.onHeardNearby(siteIsHeard ? OLD_US : 0);
    return uplink;
  }

  /** One slow node had made every crash in its site take twice as long, for half a minute. */
  @Test
  void aBusyPeerThatIsSomewhatLateHasNotFrozen() {
    assertThat(seemsFrozen(Level.IDLE, 600 * MS)).isTrue();
    assertThat(seemsFrozen(Level.FULL, 600 * MS)).isFalse();
    assertThat(seemsFrozen(Level.FULL, 1000 * MS)).isTrue();
  }

  private static boolean seemsFrozen(Level level, long lateUs) {
    Agenda agenda = new Agenda(0);
    Uplink uplink = new Uplink(0);
    Path path = new Path(uplink);
    path.onHandshake(0, MS, LONG_AGO, false);
    Watch watch = new Watch(agenda, path, uplink, new NetworkHealth());
    for (long nowUs = OLD_US; nowUs < OLD_US + lateUs; nowUs += MS) {
      agenda.moveTo(nowUs);
      path.onHeader(nowUs, saying(nowUs, level), false, LONG_AGO, 0);
      watch.renew(MS);
      watch.review(true);
      watch.detector.onAsked(nowUs);
    }
    return watch.onAnswered(agenda.nowUs());
  }

  private static long verdictUs(Level level, long ageUs) {
    return verdictUs(level, ageUs, new Uplink(0));
  }

  private static long verdictUs(Level level, long ageUs, Uplink uplink) {
    return verdictUs(level, ageUs, uplink, RTT_US);
  }

  private static long verdictUs(Level level, long ageUs, Uplink uplink, long rttUs) {
    Agenda agenda = new Agenda(0);
    Path path = new Path(uplink);
    path.onHandshake(0, rttUs, LONG_AGO, false);
    Watch watch = new Watch(agenda, path, uplink, new NetworkHealth());
    for (long nowUs = ageUs; nowUs < ageUs + 2 * Promised.SPLIT_US; nowUs += MS) {
      agenda.moveTo(nowUs);
      path.onHeader(nowUs, saying(nowUs, level), false, LONG_AGO, 0);
      watch.renew(RTT_US);
      watch.review(true);
      if (watch.detector.probeAtUs() <= nowUs) {
        watch.detector.onAsked(nowUs);
      }
      if (watch.detector.deadAtUs() <= nowUs) {
        return nowUs;
      }
    }
    throw new AssertionError("no verdict");
  }

  private static Header saying(long nowUs, Level level) {
    Header.Means means = new Header.Means(level, 0, 0, 0);
    return new Header(
        false, false, 0, Header.stampAt(nowUs), Header.NONE, 0, 0, 0, 0, Header.NONE, means, null);
  }
}
