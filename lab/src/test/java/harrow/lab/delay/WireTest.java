package harrow.lab.delay;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.network.Links;
import harrow.lab.network.Losses;
import harrow.lab.network.Network;
import harrow.lab.network.UplinkQueue;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The delay line's arithmetic, without its devices or its clock. */
class WireTest {
  private static final Plan PLAN = plan("");

  private static Links links(String entries) {
    return Network.initial(plan(entries)).links();
  }

  private static Plan plan(String entries) {
    String scenario =
        """
        name = "wire"
        seed = 1
        duration_s = 1
        site = [{name = "a", nodes = 2}, {name = "b", nodes = 1}]
        group = [{name = "g", size = 3, from = "*"}]
        link = [%s]
        """;
    return Plan.of(ScenarioParser.parse(scenario.formatted(entries)), 1);
  }

  /** When each of a burst of 1,000-byte packets from site a arrives. */
  private static List<Long> arrivalsUs(Links links, int toSite, int packets) {
    return arrivalsUs(links, toSite, packets, new byte[1000], 0);
  }

  private static List<Long> arrivalsUs(
      Links links, int toSite, int packets, byte[] packet, long gapUs) {
    List<Wire.Gate> gates =
        Stream.generate(() -> new Wire.Gate(new UplinkQueue(), new UplinkQueue()))
            .limit(2)
            .toList();
    Wire wire = new Wire(gates, new Losses(PLAN), new SplittableRandom(1));
    for (int i = 0; i < packets; i++) {
      wire.send(i * gapUs, packet, PLAN.nodes().getFirst(), PLAN.nodes().get(1 + toSite), links);
    }
    List<Long> arrivals = new ArrayList<>();
    wire.release(Long.MAX_VALUE - 1, links, (_, dueUs) -> arrivals.add(dueUs));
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

  @Test
  void anUplinkQueuesAsLongAsItIsToldAndAlwaysHasRoomForOnePacket() {
    for (String site : List.of("a", "b")) {
      String uplink = "{uplink = '" + site + "', kbit_s = 800, queue_ms = %d}";
      assertThat(arrivalsUs(links(uplink.formatted(2000)), 1, 300)).hasSize(201);
      assertThat(arrivalsUs(links(uplink.formatted(1)), 1, 300)).containsExactly(10_000L, 20_000L);
    }
  }

  @Test
  void theRateForWhatLeavesDoesNotBindWhatEnters() {
    String uplink = "{uplink = '%s', kbit_s = 800, out_kbit_s = 80}";
    assertThat(arrivalsUs(links(uplink.formatted("a")), 1, 1)).containsExactly(100_000L);
    assertThat(arrivalsUs(links(uplink.formatted("b")), 1, 1)).containsExactly(10_000L);
  }

  @Test
  void anMtuDropsLargerPacketsAndEveryFragment() {
    Links narrow = links("{between = ['*', '*'], mtu = 900}");
    byte[] first = new byte[100];
    first[6] = 0x20;
    byte[] last = new byte[100];
    last[7] = 1;
    byte[] unfragmentable = new byte[900];
    unfragmentable[6] = 0x40;
    assertThat(DelayLine.affects(narrow, 0, 1)).isTrue();
    assertThat(arrivalsUs(narrow, 1, 1, unfragmentable, 0)).hasSize(1);
    for (byte[] packet : List.of(new byte[901], first, last)) {
      assertThat(arrivalsUs(narrow, 1, 1, packet, 0)).isEmpty();
      assertThat(arrivalsUs(narrow, 0, 1, packet, 0)).hasSize(1);
    }
  }

  @Test
  void lossesComeInBursts() {
    Links links = links("{between = ['*', '*'], loss_percent = 10, loss_burst_ms = 50}");
    List<Long> arrivals = arrivalsUs(links, 1, 100_000, new byte[100], 1000);
    assertThat(arrivals).hasSizeBetween(88_000, 92_000);
    assertThat(
            IntStream.range(1, arrivals.size())
                .filter(i -> arrivals.get(i) - arrivals.get(i - 1) > 1000))
        .hasSizeBetween(180, 201);
  }
}
