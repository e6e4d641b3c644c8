package harrow.lab.direct;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.schedule.Schedule;
import harrow.lab.schedule.Situation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private static final Plan PLAN =
      Plan.of(
          ScenarioParser.parse(
              """
              name = "traffic"
              seed = 1
              duration_s = 20
              site = [{name = "a", nodes = 4}]
              group = [{name = "g", count = 2, size = 4, from = "*"}]
              traffic = [{groups = "*", per_s = 600, bytes = [64, 512], group_skew = 1, sender_skew = 1, from_s = 5, until_s = 15}]
              event = [{at_s = 0, do = "crash", nodes = "a.0"}]
              """),
          2);

  private static Traffic traffic(Plan plan, IntPredicate local) {
    return new Traffic(
        plan,
        0,
        new Traffic.Senders() {
          @Override
          public boolean isLocal(int node) {
            return local.test(node);
          }

          @Override
          public boolean isReady(int node, int group) {
            return true;
          }
        });
  }

  private static List<Arrival> arrivals(Situation situation, IntPredicate local) {
    List<Arrival> arrivals = new ArrayList<>();
    traffic(PLAN, local).drain(Long.MAX_VALUE, situation, arrivals::add);
    return arrivals;
  }

  /** Two groups of two out of eight nodes, with traffic in one, and a join to one. */
  private static Plan withJoin(String busy, String joined) {
    return Plan.of(
        ScenarioParser.parse(
            """
            name = "join"
            seed = 1
            duration_s = 5
            site = [{name = "a", nodes = 8}]
            group = [{name = "g", size = 2, from = "*"}, {name = "h", size = 2, from = "*"}]
            traffic = [{groups = "%s", per_s = 100, bytes = [64, 512]}]
            event = [{at_s = 0, do = "join", groups = "%s", members = 6}]
            """
                .formatted(busy, joined)),
        1);
  }

  private static Situation afterCrash() {
    return new Schedule(PLAN, 0, List::getFirst).take().orElseThrow().after();
  }

  @Test
  void theRateTheWindowAndTheSkewAreAsAsked() {
    List<Arrival> all = arrivals(Situation.initial(PLAN), _ -> true);
    assertThat(all)
        .hasSizeBetween(11_600, 12_400)
        .allMatch(each -> each.dueUs() >= 5_000_000 && each.dueUs() < 15_000_000);
    Map<Integer, Long> byGroup =
        all.stream().collect(Collectors.groupingBy(Arrival::group, Collectors.counting()));
    assertThat(Collections.max(byGroup.values())).isBetween(7_700L, 8_300L);
  }

  @Test
  void theMessagesOfANodeThatIsDownGoToOthers() {
    assertThat(arrivals(afterCrash(), _ -> true))
        .hasSameSizeAs(arrivals(Situation.initial(PLAN), _ -> true))
        .noneMatch(each -> each.node() == 0);
  }

  @Test
  void aDirectorOfSomeNodesSendsExactlyTheirShare() {
    assertThat(arrivals(afterCrash(), node -> node < 2))
        .isEqualTo(
            arrivals(afterCrash(), _ -> true).stream().filter(each -> each.node() < 2).toList());
  }

  @Test
  void aDirectorDrawsNothingForAGroupThatItsNodesCannotJoin() {
    Plan plan = withJoin("g", "h");
    List<Integer> members = plan.groups().getFirst().members();
    assertThat(traffic(plan, node -> !members.contains(node)).nextUs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aDirectorOfJoinersSendsExactlyTheirShare() {
    Plan plan = withJoin("g", "g");
    IntPredicate joins = node -> !plan.groups().getFirst().members().contains(node);
    Situation joined = new Schedule(plan, 0, List::getFirst).take().orElseThrow().after();
    List<Arrival> all = new ArrayList<>();
    List<Arrival> share = new ArrayList<>();
    Map.of(traffic(plan, _ -> true), all, traffic(plan, joins), share)
        .forEach((traffic, arrivals) -> {
          IntStream.range(0, 8).forEach(node -> traffic.admit(0, node));
          traffic.drain(Long.MAX_VALUE, joined, arrivals::add);
        });
    assertThat(share)
        .isNotEmpty()
        .isEqualTo(all.stream().filter(each -> joins.test(each.node())).toList());
  }
}
