package harrow.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class HoldUpsTest {
  private long nowNs;
  private final HoldUps holdUps = new HoldUps(() -> nowNs);

  @Test
  void aPauseThatMustBeRiddenOutExcusesNothing() {
    nowNs = 500_000_000;
    assertThrows(AssertionError.class, () -> holdUps.unlessPaused(() -> fail("a planted failure")));
  }

  @Test
  void aLongerOneMakesAFailureInconclusive() {
    nowNs = 600_000_000;
    assertThrows(
        TestAbortedException.class, () -> holdUps.unlessPaused(() -> fail("a planted failure")));
  }
}
