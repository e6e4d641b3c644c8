package harrow.protocol.station;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** O9: two groups share a ration of 1,000 bytes, which they have overdrawn. */
class RationTest {
  private final Ration ration = new Ration(1000);

  @Test
  void whatCannotBeShedIsNotBlamedForWhatCan() {
    count(1500, 400);

    assertThat(ration.isOverdrawnBy(600)).isTrue();
    assertThat(ration.isOverdrawnFirmlyBy(600)).isFalse();
  }

  @Test
  void butIsOnceItTakesHalfByItself() {
    count(1500, 600);

    assertThat(ration.isOverdrawnFirmlyBy(600)).isTrue();
    assertThat(ration.isOverdrawnFirmlyBy(400)).as("within its share").isFalse();
  }

  private void count(long used, long firm) {
    ration.isOverdrawnBy(used);
    ration.notePassing(used - firm);
    ration.endPoll(2);
  }
}
