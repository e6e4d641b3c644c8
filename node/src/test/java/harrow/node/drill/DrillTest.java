package harrow.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrillTest {
  @Test
  void everyFaultAndHealLeadsToItsViews() {
    assertThat(Drill.run(_ -> {}, () -> true)).isTrue();
  }

  /** B873. */
  @Test
  void itGoesNoFurtherOnceItsTimeIsUp() {
    List<Event> events = new ArrayList<>();

    assertThat(Drill.run(events::add, events::isEmpty)).isFalse();
    assertThat(events).noneMatch(Event.Message.class::isInstance);
  }
}
