package harrow.lab.sim;

import static harrow.lab.draws.Bar.Figure.EVICTIONS;
import static harrow.lab.draws.Bar.Figure.WAIT_P99;

import harrow.lab.draws.OpenBugs;
import org.junit.jupiter.api.Test;

/** Cold nodes look far from each other at first, so a group may form before its sites are found. */
class LateSiteTest {
  private static final int THREADS = 4;

  @Test
  void aSiteThatIsFoundAfterTheViewTakesOneCopy() throws Throwable {
    OpenBugs.check("late-site", 1, THREADS, EVICTIONS.atMost(0), WAIT_P99.atMost(2000));
  }
}
