package harrow.lab.delay;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.network.Links;
import harrow.lab.network.Network;
import harrow.lab.network.UplinkQueue;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The delay line's arithmetic, without its devices or its clock. */
class WireTest {
  private static Links links(String entries) {
    String scenario =
        """
        name = "wire"
        seed = 1
        duration_s = 1
        site = [{name = "a", nodes = 2}, {name = "b", nodes = 1}]
        group = [{name = "g", size = 3, from = "*"}]
        link = [%s]
        """;
    return Network.initial(Plan.of(ScenarioParser.parse(scenario.formatted(entries)), 1)).links();
  }

  /** When each of a burst of 1,000-byte packets from site a arrives. */
  private static List<Long> arrivalsUs(Links links, int toSite, int packets) {
    List<Wire.Gate> gates =
        Stream.generate(() -> new Wire.Gate(new UplinkQueue(), new UplinkQueue()))
            .limit(2)
            .toList();
    Wire wire = new Wire(gates, new SplittableRandom(1));
    for (int i = 0; i < packets; i++) {
      wire.send(0, new byte[1000], 0, toSite, links);
    }
    List<Long> arrivals = new ArrayList<>();
    wire.release(10_000_000, links, (_, dueUs) -> arrivals.add(dueUs));
    return arrivals;
  }

  @Test
  void eachWayTakesHalfTheRoundTripAndHalfTheJitterAndTheWholeLoss() {
    Links links = links("{between = ['*', '*'], rtt_ms = 80, jitter_ms = 20, loss_percent = 3}");
    List<Long> arrivals = arrivalsUs(links, 1, 10_000);
    assertThat(arrivals).hasSizeBetween(9650, 9750).isSorted();
    assertThat(arrivals.getFirst()).isBetween(40_000L, 40_100L);
    assertThat(arrivals.getLast()).isBetween(49_900L, 50_000L);
  }

  @Test
  void anUplinkQueuesAQuarterOfASecondInEitherDirection() {
    for (String site : List.of("a", "b")) {
      List<Long> arrivals = arrivalsUs(links("{uplink = '" + site + "', kbit_s = 800}"), 1, 100);
      assertThat(arrivals).hasSize(26).startsWith(10_000L, 20_000L).endsWith(260_000L);
    }
  }

  @Test
  void trafficWithinASitePassesNoUplinkAndNeedsNoLine() {
    Links links = links("{uplink = 'a', kbit_s = 8}");
    assertThat(arrivalsUs(links, 0, 100)).hasSize(100).containsOnly(0L);
    assertThat(DelayLine.affects(links, 0, 0)).isFalse();
    assertThat(DelayLine.affects(links, 1, 0)).isTrue();
  }
}
