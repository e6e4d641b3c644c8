package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Says in seconds, without a simulation, whether code has moved from under a planted fault. */
class PlantsFitTest {
  static Stream<List<Edit>> plants() {
    return Stream.concat(
        Stream.of(Fault.values()).map(fault -> fault.edits),
        Stream.of(
                Fault.TAP,
                Fault.VIEW_OPENS_WITH_A_LEAVER,
                Fault.SEALS_AFTER_A_VERDICT,
                Fault.LOST_MESSAGES_COUNT_AS_ARRIVED,
                Fault.ORDERED_COUNTS_AS_PROVED,
                Fault.SUMS_LEAVE_OUT_THE_CHILDREN)
            .map(List::of));
  }

  @ParameterizedTest
  @MethodSource("plants")
  void appliesAndCompiles(List<Edit> edits) {
    assertThat(Editor.compile(edits)).containsKey("harrow." + edits.getFirst().type());
  }
}
