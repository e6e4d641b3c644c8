package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

/** O8: how far the numbering runs ahead of an endless flood, on a path of 600 ms. */
class LimitTest {
  private static final Entry KILOBYTE = new Entry(0, 1, new byte[952]);
  private static final Limit.Path CALM = new Limit.Path(600 * MS, 8000, 8000, false, false);
  private static final Limit.Path CONGESTED = new Limit.Path(600 * MS, 8000, 8000, false, true);
  private static final Limit.Path AMPLE = new Limit.Path(600 * MS, 1_000_000, 100_000, true, false);

  private final Agenda agenda = new Agenda(0);
  private final Log log = new Log(0);
  private final Limit limit = new Limit(agenda);
  private final RateSampler sampler = new RateSampler(log, limit);

  /** All that was numbered takes 7 s to be acknowledged, and most of it is in the last moment. */
  @Test
  void acknowledgementsThatComeInALumpAreNotTakenForSpeed() {
    limit.setPath(CALM);
    poll(0, 0);
    poll(SECOND, 1);
    long first = log.weight();
    long end = log.end();

    poll(6900 * MS, 2);
    poll(7 * SECOND, end);

    assertThat(limit.weight()).isLessThan(first);
  }

  /** The network carries 20 messages a second, and each takes a second at least to be stable. */
  @Test
  void aLastingFloodIsNumberedLittleAheadOfUrgentMessages() {
    limit.setPath(CONGESTED);
    long[] ends = new long[600];
    long stable = 0;
    long most = 0;
    for (int tenth = 0; tenth < ends.length; tenth++) {
      stable = Math.min(stable + 2, tenth < 10 ? 0 : ends[tenth - 10]);
      limit.onUrgent();
      poll(tenth * 100 * MS, stable);
      ends[tenth] = log.end();
      most = Math.max(most, log.end() - stable);
    }

    assertThat(most).as("messages ahead of what is stable").isLessThan(60);
    assertThat(stable).isGreaterThan(1100);
  }

  /** The same network, but repairs let acknowledgements through only once in 1.4 s. */
  @Test
  void repairsAreNotTakenForAQueueAheadOfUrgentMessages() {
    limit.setPath(CONGESTED);
    long[] ends = new long[600];
    long arrived = 0;
    long stable = 0;
    for (int tenth = 0; tenth < ends.length; tenth++) {
      arrived = Math.min(arrived + 2, tenth < 12 ? 0 : ends[tenth - 12]);
      stable = tenth % 14 == 0 ? arrived : stable;
      limit.onUrgent();
      poll(tenth * 100 * MS, stable);
      ends[tenth] = log.end();
    }

    assertThat(stable).isGreaterThan(900);
  }

  @Test
  void noMoreIsPresumedOfAThinPathWhileABurstIsOverdue() {
    limit.setPath(CALM);

    limit.setPath(CALM.presuming(16_000), 1300 * MS);
    assertThat(limit.rate()).isEqualTo(8000);

    limit.setPath(CALM.presuming(16_000), 600 * MS);
    assertThat(limit.rate()).isEqualTo(16_000);
  }

  @Test
  void thePaceMayDoubleUntilAQueueShows() {
    limit.setPath(CONGESTED);
    limit.onSample(8000, 2500 * MS, 8000);
    long whileQueueing = limit.pacedRoom();
    limit.onSample(8000, 1200 * MS, 8000);
    assertThat(limit.pacedRoom()).isBetween(whileQueueing * 3 / 2 - 2, whileQueueing * 3 / 2 + 2);
  }

  @Test
  void littleIsNumberedBesideKeysOnlyOnACongestedPath() {
    limit.setPath(CONGESTED);
    assertThat(limit.weightBesideKeys()).as("about a second of the path").isLessThan(8500);

    limit.setPath(CALM);
    assertThat(limit.weightBesideKeys()).isEqualTo(limit.weight());
  }

  @Test
  void aNewSiteOnAnAmpleNetworkCostsNoSlowStart() {
    limit.setPath(AMPLE);
    limit.onCarried(500_000);

    limit.onNewSite();

    assertThat(limit.rate()).isEqualTo(500_000);
    assertThat(limit.pacedRoom()).isEqualTo(Limit.NONE);
    assertThat(limit.forSenders(1_000_000)).isEqualTo(Limit.NONE);
  }

  @Test
  void besideUrgentMessagesSendersAreLimitedToWhatAnAmpleUplinkCarries() {
    limit.onUrgent();

    limit.setPath(AMPLE);
    assertThat(limit.forSenders(0)).isEqualTo(Limit.LEAST_WEIGHT + 3_900_000);

    limit.setPath(Backpressure.localPath(MS));
    assertThat(limit.forSenders(0)).isEqualTo(Limit.NONE);
  }

  @Test
  void aRateOutlastsHalfAMinuteOfChurn() {
    limit.setPath(CONGESTED);
    limit.onCarried(20_000);

    for (int seconds = 3; seconds <= 30; seconds += 3) {
      agenda.moveTo(seconds * SECOND);
      limit.onNewView();
      limit.onCarried(2000);
    }

    assertThat(limit.rate()).isEqualTo(20_000);
  }

  @Test
  void onAnAmplePathItOutlastsASplitThatTakesTheSendersAway() {
    limit.setPath(AMPLE);
    limit.onCarried(400_000);

    limit.setPath(Backpressure.localPath(MS));
    for (int seconds = 1; seconds <= 60; seconds++) {
      agenda.moveTo(seconds * SECOND);
      limit.onSample(8000, MS, limit.rate());
    }
    limit.setPath(AMPLE.doubted());
    limit.onNewSite();
    assertThat(limit.rate()).isEqualTo(400_000);

    limit.setPath(CONGESTED);
    assertThat(limit.rate()).as("if the sites return by a thin way").isEqualTo(8000);
  }

  @Test
  void aNewSequencerOfAnAmplePathGoesByTheBestViewThatItHasSeen() {
    limit.onWitnessed(300_000);
    agenda.moveTo(30 * SECOND);
    limit.onWitnessed(20_000);

    limit.setPath(AMPLE);
    limit.onNewView();
    assertThat(limit.rate()).isEqualTo(300_000);

    limit.onSample(0, 2 * 3900 * MS, limit.rate());
    limit.onNewView();
    assertThat(limit.rate()).as("until it knows better").isEqualTo(150_000);
  }

  @Test
  void oneOfAThinPathDoesNot() {
    limit.onWitnessed(300_000);

    limit.setPath(CALM);
    limit.onNewView();

    assertThat(limit.rate()).isEqualTo(8000);
  }

  @Test
  void oneLateMessageOfAQuietGroupIsNoMeasureOfThePath() {
    limit.setPath(AMPLE);

    limit.onSample(100, 7800 * MS, limit.rate());

    assertThat(limit.rate()).isEqualTo(50_000);
  }

  /** The uplinks are wide, but one member's processor is slow. */
  @Test
  void whatWasPresumedOfAnAmplePathDoesNotOutlastALateEntry() {
    limit.setPath(AMPLE);
    log.append(KILOBYTE);
    sampler.onNumbered(0);

    poll(5 * SECOND, 1);

    assertThat(limit.rate()).isLessThan(Limit.CAUTIOUS_RATE);
  }

  @Test
  void norIsItPresumedWhileAnEntryIsOverdue() {
    limit.setPath(AMPLE, 2000 * MS);
    assertThat(limit.rate()).isEqualTo(100_000);

    limit.setPath(AMPLE, 2400 * MS);
    assertThat(limit.rate()).isEqualTo(Limit.CAUTIOUS_RATE);
  }

  @Test
  void whereNodesBatchNoEntryIsOverdueWithinTheHorizon() {
    Limit.Path path = new Limit.Path(50 * MS, 1_000_000, 100_000, true, false);
    limit.onPressed();

    limit.setPath(path, 2 * SECOND);
    limit.setPath(path, 2 * SECOND);
    assertThat(limit.rate()).isEqualTo(100_000);

    limit.setPath(path, 3100 * MS);
    assertThat(limit.rate()).isEqualTo(Limit.CAUTIOUS_RATE);
  }

  /** The network carries 400 messages a second, and five levels of relays delay each by 2.2 s. */
  @Test
  void theDelayOfADeepTreeIsNotTakenForAQueue() {
    limit.setPath(new Limit.Path(50 * MS, 1_000_000, 100_000, true, false));
    long[] ends = new long[900];
    long stable = 0;
    for (int tenth = 0; tenth < ends.length; tenth++) {
      stable = Math.min(stable + 40, tenth < 22 ? 0 : ends[tenth - 22]);
      poll(tenth * 100 * MS, stable);
      ends[tenth] = log.end();
    }

    assertThat(ends[899] - ends[799]).as("numbered in the last 10 s").isGreaterThan(3600);
    assertThat(log.end() - stable).as("ahead of what is stable").isLessThan(1300);
  }

  /** Its slowest member is still flushing, and has acknowledged nothing in this view. */
  @Test
  void aViewThatEndsOverdueLeavesTheNextOneLess() {
    limit.setPath(new Limit.Path(50 * MS, 1_000_000, Limit.CAUTIOUS_RATE, true, false));
    poll(0, 0);
    long first = limit.weight();

    agenda.moveTo(6 * SECOND);
    sampler.onEnded(agenda.nowUs());
    limit.onNewView();

    assertThat(limit.weight()).isLessThan(first / 2);
  }

  @Test
  void oneThatAPromptVerdictEndsLeavesItAll() {
    limit.setPath(AMPLE);
    poll(0, 0);
    long first = limit.weight();

    agenda.moveTo(2 * SECOND);
    sampler.onEnded(agenda.nowUs());
    limit.onNewView();

    assertThat(limit.weight()).isEqualTo(first);
  }

  @Test
  void soDoesAnyOnAThinPathWhereVerdictsAreSlow() {
    limit.setPath(CONGESTED);
    poll(0, 0);
    long first = limit.weight();

    agenda.moveTo(5 * SECOND);
    sampler.onEnded(agenda.nowUs());
    limit.onNewView();

    assertThat(limit.weight()).isEqualTo(first);
  }

  @Test
  void aBusySequencersIdleMomentDoesNotShortenAnAmplePathsHorizon() {
    Limit.Path path = new Limit.Path(50 * MS, 1_000_000, 100_000, true, true);
    limit.onPressed();

    agenda.moveTo(2 * SECOND);
    limit.setPath(path);
    assertThat(limit.weight()).isGreaterThan(300_000);

    agenda.moveTo(11 * SECOND);
    limit.setPath(path);
    assertThat(limit.weight()).isLessThan(100_000);
  }

  private void poll(long nowUs, long stable) {
    agenda.moveTo(nowUs);
    log.dropUpTo(stable);
    sampler.poll(nowUs);
    long before = log.carried();
    while (log.weight() < limit.weight() && limit.pacedRoom() > 0) {
      log.append(KILOBYTE);
      limit.onNumbered(KILOBYTE.weight());
    }
    if (log.carried() > before) {
      sampler.onNumbered(nowUs);
    }
  }
}
