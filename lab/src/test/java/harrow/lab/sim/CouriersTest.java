package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.protocol.api.Address;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** O10: seven copies would fill the root's uplink twice over, so only couriers can carry this. */
class CouriersTest {
  private static final int THREADS = 4;
  private static final int SITES = 8;
  private static final int NODES = 3;

  @Test
  void twoSitesCannotReachEachOtherAndACourierCrashes() {
    List<Contact> heads = headsByRank();
    String scenario =
        """
        name = "couriers"
        seed = 1
        duration_s = 45
        site = [{name = "camp", count = %d, nodes = %d}]
        link = [
          {between = ["*", "*"], rtt_ms = 80, jitter_ms = 20, loss_percent = 1},
          {uplink = "*", kbit_s = 500},
        ]
        group = [{name = "ops", size = %d, from = "*"}]
        traffic = [{groups = "*", per_s = 45, bytes = 400}]
        event = [
          {at_s = 12, do = "cut", from = "%s", to = "%s"},
          {at_s = 28, do = "crash", nodes = "%s"},
        ]
        """
            .formatted(
                SITES,
                NODES,
                SITES * NODES,
                heads.get(2).site(),
                heads.get(5).site(),
                heads.get(3).name());
    Plan plan = Plan.of(ScenarioParser.parse(scenario), 1);
    Report report = Simulation.run(plan, Rig.ENGINE, THREADS, (_, _) -> {}).judge().report();

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.evictions()).isZero();
    assertThat(report.splitMs().judged()).isOne();
    assertThat(report.waitMs().p99()).isLessThanOrEqualTo(5000);
  }

  /** The first is the root, and the others are its couriers. */
  private static List<Contact> headsByRank() {
    Comparator<Contact> byRank = Comparator.comparingLong(contact -> Rank.of("ops", contact));
    return IntStream.range(0, SITES)
        .mapToObj(site -> nodesOf("camp-" + site).stream().min(byRank).orElseThrow())
        .sorted(byRank)
        .toList();
  }

  private static List<Contact> nodesOf(String site) {
    return IntStream.range(0, NODES)
        .mapToObj(node -> new Contact(site + "." + node, site, Address.v4(0, 0)))
        .toList();
  }
}
