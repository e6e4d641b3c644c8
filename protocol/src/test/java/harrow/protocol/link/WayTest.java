package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WayTest {
  private final Way way = new Way("camp");
  private final RoundTrip link = new RoundTrip(way);
  private long nowUs;

  @Test
  void aQueueThatSpillsDoesNotBecomeTheFloor() {
    carry(1, 150, 0);
    carry(30, 400, 1);

    assertThat(link.floorUs()).isLessThan(200 * MS);
    assertThat(way.excusesSilenceSince(nowUs)).isTrue();
  }

  @Test
  void aLinkBegunInThatQueueLearnsTheFloorFromTheOthers() {
    carry(1, 150, 0);
    carry(5, 400, 1);
    RoundTrip late = new RoundTrip(way);
    late.sample(nowUs, 400 * MS);

    assertThat(late.floorUs()).isLessThan(200 * MS);
  }

  @Test
  void aQueueThatWasAlwaysThereIsKnownByItsLoss() {
    carry(1, 400, 1);
    assertThat(link.isVeryFar()).isTrue();

    carry(3, 400, 1);
    assertThat(link.isVeryFar()).isFalse();
  }

  @Test
  void aWayThatWasSeenCalmAndLongStaysLong() {
    carry(6, 600, 0);
    carry(5, 850, 1);

    assertThat(link.isVeryFar()).isTrue();
  }

  @Test
  void aLongWayIsBelievedOnceTheLossIsOver() {
    carry(1, 5, 0);
    carry(5, 600, 1);
    carry(13, 600, 0);

    assertThat(link.isVeryFar()).isTrue();
    assertThat(way.isCrowded(nowUs)).isFalse();
  }

  @Test
  void aFadeIsNoJam() {
    carry(1, 150, 0);
    way.lost(nowUs, 50);
    carry(1, 150, 0);

    assertThat(way.excusesSilenceSince(nowUs)).isFalse();
  }

  /** Ten echoes a second, each after so many lost packets. */
  private void carry(int seconds, int roundTripMs, int lost) {
    for (long untilUs = nowUs + seconds * SECOND; nowUs < untilUs; nowUs += 100 * MS) {
      way.lost(nowUs, lost);
      link.sample(nowUs, roundTripMs * MS);
      way.echoed(nowUs, link.latestQueueUs());
    }
  }
}
