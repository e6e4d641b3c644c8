package harrow.lab.draws;

import static harrow.lab.draws.Bar.Figure.EVICTIONS;
import static harrow.lab.draws.Bar.Figure.WAIT_MAX;
import static harrow.lab.draws.Bar.Figure.WAIT_P99;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.protocol.api.Address;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The trials whose scenarios are written here, because they have parameters or checks of their own.
 */
final class Sketches {
  /** The kind of fault of a run that did not show what its scenario is there to show. */
  private static final String UNEXPECTED = "unexpected";

  private static final int CAMPS = 8;
  private static final int NODES_A_CAMP = 3;

  private Sketches() {}

  static List<Trial> all() {
    List<Trial> all = new ArrayList<>();
    for (int seed : List.of(1, 2, 3)) {
      all.add(new Trial("slow-radio-" + seed, draw -> slowRadio(seed, draw)));
      all.add(new Trial("crowd-" + seed, draw -> crowd(seed, draw)));
    }
    for (int sites : List.of(2, 20)) {
      all.add(new Trial("short-freezes-" + sites, draw -> shortFreezes(sites, draw)));
    }
    all.add(new Trial("long-freezes", Sketches::longFreezes));
    all.add(new Trial("couriers", Sketches::couriers));
    return all;
  }

  /**
   * Three nodes at 9,600 bit/s form a group and chat. No deadline is promised on such a link and
   * the judge excuses much, so every message must be held by all three.
   */
  private static Draw slowRadio(int seed, int draw) {
    String scenario =
        """
        name = "slow-radio"
        seed = %d
        duration_s = 120
        site_labels = false
        site = [{name = "post", count = 3, nodes = 1}]
        link = [
          {between = ["*", "*"], rtt_ms = 300, jitter_ms = 50, loss_percent = 2},
          {uplink = "*", kbit_s = 9.6, queue_ms = 5000}]
        group = [{name = "chat", size = 3, from = "*"}]
        traffic = [{groups = "*", per_s = 0.5, bytes = [24, 200]}]
        """;
    Report report = run(scenario.formatted(seed), draw);
    long offered = report.messages().offered();
    return withTraffic(report, WAIT_MAX.below(10_000))
        .demand(report.messages().stable() == offered, "missed", "not every send became stable")
        .demand(report.deliveries() == 3 * offered, "missed", "not all three had every message");
  }

  /** Two hundred join at once, and the twenty who are talking wait briefly. */
  private static Draw crowd(int seed, int draw) {
    String scenario =
        """
        name = "crowd"
        seed = %d
        duration_s = 22
        site_labels = false
        site = [{name = "hq", nodes = 20}, {name = "valley", count = 10, nodes = 20}]
        link = [
          {between = ["*", "*"], rtt_ms = 80, jitter_ms = 20, loss_percent = 0.5},
          {uplink = "*", kbit_s = 2000}]
        group = [{name = "all", size = 20, from = "*"}]
        traffic = [{groups = "*", per_s = 20, bytes = [64, 512]}]
        event = [{at_s = 10, do = "join", groups = "all", members = 200}]
        """;
    Report report = run(scenario.formatted(seed), draw);
    return withTraffic(report, WAIT_MAX.below(2000))
        .demand(report.healMs().judged() == 1, UNEXPECTED, "the join was not judged");
  }

  /** A network of any size waits out a freeze of a second, and still splits in time. */
  private static Draw shortFreezes(int sites, int draw) {
    Report report = freezing(sites, 1000, draw);
    return Draw.of(report, EVICTIONS.atMost(0))
        .demand(report.splitMs().judged() == 1, UNEXPECTED, "the crash was not judged");
  }

  /** A freeze of four seconds is taken for a crash. */
  private static Draw longFreezes(int draw) {
    Report report = freezing(2, 4000, draw);
    return Draw.of(report)
        .ignoring("late", "needless", "missed", "unanswered")
        .demand(report.evictions() > 0, UNEXPECTED, "nobody was evicted");
  }

  /** One small group within a site, on machines whose network freezes now and then. */
  private static Report freezing(int sites, int freezeMs, int draw) {
    String scenario =
        """
        name = "patience"
        seed = 1
        duration_s = 20
        site = [{name = "valley", count = %d, nodes = 60}]
        link = [{between = ["*", "*"], rtt_ms = 20}]
        machines = {nodes = 4, lead_s = 25, freeze_every_s = 30, freeze_ms = %d}
        group = [{name = "ops", size = 40, from = "valley-0"}]
        traffic = [{groups = "*", per_s = 50, bytes = 64}]
        event = [{at_s = 18, do = "crash", nodes = "busiest:ops"}]
        """;
    return run(scenario.formatted(sites, freezeMs), draw);
  }

  /**
   * O10: seven copies would fill the root's uplink twice over, so only couriers can carry this. Two
   * sites cannot reach each other, and a courier crashes.
   */
  private static Draw couriers(int draw) {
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
                CAMPS,
                NODES_A_CAMP,
                CAMPS * NODES_A_CAMP,
                heads.get(2).site(),
                heads.get(5).site(),
                heads.get(3).name());
    Report report = run(scenario, draw);
    return Draw.of(report, EVICTIONS.atMost(0), WAIT_P99.atMost(5000))
        .demand(report.splitMs().judged() == 1, UNEXPECTED, "the crash was not judged");
  }

  static Draw withTraffic(Report report, Bar... bars) {
    return Draw.of(report, bars)
        .demand(report.messages().offered() > 0, UNEXPECTED, "nothing was sent");
  }

  private static Report run(String scenario, int draw) {
    return Trial.simulate(Plan.of(ScenarioParser.parse(scenario), 1), draw);
  }

  /** The first is the root, and the others are its couriers. */
  private static List<Contact> headsByRank() {
    Comparator<Contact> byRank = Comparator.comparingLong(contact -> Rank.of("ops", contact));
    return IntStream.range(0, CAMPS)
        .mapToObj(site -> nodesOf("camp-" + site).stream().min(byRank).orElseThrow())
        .sorted(byRank)
        .toList();
  }

  private static List<Contact> nodesOf(String site) {
    return IntStream.range(0, NODES_A_CAMP)
        .mapToObj(node -> new Contact(site + "." + node, site, Address.v4(0, 0)))
        .toList();
  }
}
