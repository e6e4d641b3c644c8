package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** R6: that new nodes first hear their peers' revocations does not make their groups late. */
class ColdStartTest {
  @Test
  void groupsOfNewNodesOnRadiosFormInTime() throws Throwable {
    assertThat(OpenBugs.check("regressions/cold-start", 1, 1).detail().formedS()).isLessThan(10);
  }
}
