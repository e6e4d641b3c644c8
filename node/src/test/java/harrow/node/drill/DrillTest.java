package harrow.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrillTest {
  @Test
  void everyFaultAndHealLeadsToItsViews() {
    assertThat(Drill.run(_ -> {})).isTrue();
  }
}
