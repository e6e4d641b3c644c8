package harrow.lab.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossesTest {
  private static final int SPAN_MS = 2_000_000;

  /** Nodes 0 to 2 are of one site, and 3 to 5 of the other. */
  private static final Plan PLAN =
      Plan.of(
          ScenarioParser.parse(
              """
              name = "losses"
              seed = 1
              duration_s = 1
              site = [{name = "s", count = 2, nodes = 3}]
              group = [{name = "g", size = 6, from = "*"}]
              """),
          1);

  /** The milliseconds in which a packet would be lost. */
  private static BitSet lost(double percent, double burstMs, int from, int to) {
    Conditions link = new Conditions(0, 0, percent, 0, 0, burstMs, 1500);
    Losses losses = new Losses(PLAN);
    SplittableRandom random = new SplittableRandom(from);
    BitSet lost = new BitSet();
    for (int ms = 0; ms < SPAN_MS; ms++) {
      if (losses.loses(link, PLAN.nodes().get(from), PLAN.nodes().get(to), ms * 1000L, random)) {
        lost.set(ms);
      }
    }
    return lost;
  }

  @ParameterizedTest
  @CsvSource({"3, 20", "2, 80", "10, 300"})
  void outagesTakeTheirShareOfTheTimeAndHaveTheirMeanLength(double percent, double burstMs) {
    BitSet lost = lost(percent, burstMs, 0, 3);
    IntSummaryStatistics lengthsMs = new IntSummaryStatistics();
    lost.stream()
        .filter(ms -> ms == 0 || !lost.get(ms - 1))
        .forEach(ms -> lengthsMs.accept(lost.nextClearBit(ms) - ms));
    assertThat(100.0 * lost.cardinality() / SPAN_MS).isCloseTo(percent, withinPercentage(10));
    assertThat(lengthsMs.getAverage()).isCloseTo(burstMs, withinPercentage(10));
    assertThat(lengthsMs.getMax()).isLessThanOrEqualTo(400);
  }

  @Test
  void totalLossIsTotal() {
    assertThat(lost(100, 80, 0, 3).cardinality()).isEqualTo(SPAN_MS);
  }

  @Test
  void twoSitesShareTheirOutagesOneWayAndNodesOfOneSiteHaveTheirOwn() {
    assertThat(lost(3, 80, 0, 3)).isEqualTo(lost(3, 80, 1, 4)).isNotEqualTo(lost(3, 80, 3, 0));
    assertThat(lost(3, 80, 0, 1)).isNotEqualTo(lost(3, 80, 0, 2)).isNotEqualTo(lost(3, 80, 0, 3));
  }
}
