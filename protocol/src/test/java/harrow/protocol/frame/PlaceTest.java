package harrow.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.TreeFrame.Place;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T4: of the members that hang from each other in a loop, exactly one lets go. */
class PlaceTest {
  @Test
  void aPathWithoutTheMemberIsTakenAsItIs() {
    Place place = new Place(List.of(1L, 5L), true);
    assertThat(place.without(7)).isEqualTo(place);
  }

  @Test
  void theBestOfALoopLetsGo() {
    assertThat(new Place(List.of(1L, 3L, 5L, 7L), true).without(3).canCarry(3)).isFalse();
  }

  @Test
  void theOthersStayAndPassOnAPathFromTheBest() {
    Place place = new Place(List.of(1L, 5L, 7L, 3L, 9L), true).without(5);
    assertThat(place).isEqualTo(new Place(List.of(3L, 9L), false));
    assertThat(place.canCarry(5)).isTrue();
    assertThat(place.below(5, true).below(7, true).without(3).canCarry(3)).isFalse();
  }

  @Test
  void aPathThatRepeatsTheMemberAfterTheBestIsRefused() {
    assertThat(new Place(List.of(5L, 3L, 5L), true).without(5).canCarry(5)).isFalse();
  }
}
