package harrow.tak;

import static harrow.tak.Events.xml;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.StoreEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * B2204: a client that connects just after a heal is given no marker that may have been replaced.
 */
class HealTest extends PlayedGroup {
  private static final StoreEvent CAUGHT_UP = new StoreEvent.CaughtUp("ops");
  private static final String TENT = xml("tent", "a-h-G", "h-e", "here");

  @BeforeEach
  void heal() {
    told(value(1, OPEN, false, 3600));
    told(value("cy", "tent", 1, TENT, false, 3600));
    map.on(CAUGHT_UP);
    map.onMerge();
  }

  @Test
  void itGetsTheOtherSidesAsTheyComeAndTheRestWhenAllHave() {
    Phone newcomer = new Phone();
    assertThat(newcomer.news()).isEmpty();
    told(2, CLOSED);
    assertThat(newcomer.news()).containsExactly(CLOSED);
    map.on(CAUGHT_UP);

    assertThat(newcomer.news()).containsExactly(TENT);
    assertThat(new Phone().news()).containsExactly(TENT, CLOSED);
  }

  @Test
  void alertsAndPositionsDoNotWait() {
    String position = xml("truck", "a-f-G", "m-g", "passing");
    heard(position);
    told(value("cy", "sos", 1, xml("sos", "b-a-o-tbl", "h-e", "<emergency/>"), false, 3600));
    map.onMerge();

    assertThat(new Phone().news()).hasSize(2).contains(position).anyMatch(it -> it.contains("sos"));
  }

  @Test
  void itWaitsForEachHealBeforeItAndNoOther() {
    Phone first = new Phone();
    map.onMerge();
    Phone second = new Phone();
    assertThat(catchUps).isOne();

    map.on(CAUGHT_UP);
    assertThat(first.news()).containsExactly(OPEN, TENT);
    assertThat(second.news()).isEmpty();
    assertThat(catchUps).isEqualTo(2);
    map.on(CAUGHT_UP);
    assertThat(second.news()).containsExactly(OPEN, TENT);
  }

  @Test
  void aMemberThatGivesNothingHoldsItUpForOnlySoLong() {
    Phone newcomer = new Phone();
    pass(Picture.HEAL_MS - 1);
    assertThat(newcomer.news()).isEmpty();
    pass(1);
    assertThat(newcomer.news()).containsExactly(OPEN, TENT);
  }

  @Test
  void aNodeThatHasGoneHoldsItUpNoLonger() {
    Phone newcomer = new Phone();
    map.onLeft();
    assertThat(newcomer.news()).containsExactly(OPEN, TENT);
  }
}
