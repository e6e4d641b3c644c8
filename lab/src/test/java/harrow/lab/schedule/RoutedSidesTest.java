package harrow.lab.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sides and touches behind NAT. Nodes 0 and 1 are public, and 2 to 5 are in two camps. */
class RoutedSidesTest {
  private static final int CAMPS = 0;
  private static final int ONE_CAMP = 1;
  private static final int ALL = 2;

  private static Plan plan(boolean relay, String events) {
    String toml =
        """
        name = "sides"
        seed = 1
        duration_s = 100
        site = [{name = "hq", nodes = 2%s}, {name = "camp", count = 2, nodes = 2, nat = true}]
        group = [
          {name = "camps", size = 4, from = "camp-*"},
          {name = "one-camp", size = 2, from = "camp-0"},
          {name = "all", size = %d, from = "*"}]
        event = [%s]
        """
            .formatted(relay ? ", relays = 1" : "", relay ? 5 : 6, events);
    return Plan.of(ScenarioParser.parse(toml), 1);
  }

  /** The sides at the start, and after each touch. */
  private static List<String> sides(Plan plan, int group) {
    Chronicle chronicle = new Chronicle(plan);
    for (Schedule schedule = new Schedule(plan, 0, List::getFirst);
        schedule.nextUs() < Long.MAX_VALUE; ) {
      schedule.take().ifPresent(chronicle::add);
    }
    return chronicle.of(group).epochs().stream()
        .map(epoch -> Arrays.deepToString(epoch.sides().toArray()))
        .toList();
  }

  @Test
  void twoCampsAreOneSideOnlyThroughAPublicMember() {
    Plan plan = plan(false, "{at_s = 5, do = 'crash', sites = 'hq'}");
    assertThat(sides(plan, CAMPS)).containsExactly("[[2, 3], [4, 5]]");
    assertThat(sides(plan, ALL)).containsExactly("[[0, 1, 2, 3, 4, 5]]", "[[2, 3], [4, 5]]");
  }

  @ParameterizedTest
  @CsvSource({"crash", "isolate", "pause"})
  void orThroughARelayWhoseLossTouchesOnlyGroupsThatSpanThem(String verb) {
    Plan plan = plan(true, "{at_s = 5, do = '" + verb + "', nodes = 'hq.0', for_s = 5}");
    assertThat(sides(plan, CAMPS))
        .containsExactly("[[2, 3, 4, 5]]", "[[2, 3], [4, 5]]", "[[2, 3, 4, 5]]");
    assertThat(sides(plan, ALL)).hasSize(3).containsOnly("[[1, 2, 3, 4, 5]]");
    assertThat(sides(plan, ONE_CAMP)).hasSize(1);
  }

  @Test
  void aMovedNodeSharesTheFateOfItsNewSite() {
    Plan plan =
        plan(
            false,
            "{at_s = 5, do = 'move', nodes = 'camp-1.0', to = 'camp-0'}, {at_s = 9, do = 'crash', sites = 'camp-0'}");
    assertThat(sides(plan, CAMPS)).containsExactly("[[2, 3], [4, 5]]", "[[2, 3, 4], [5]]", "[[5]]");
  }

  @Test
  void aNatsNewAddressTouchesOnlyGroupsThatCrossIt() {
    Plan plan = plan(false, "{at_s = 5, do = 'readdress', sites = 'camp-0'}");
    assertThat(sides(plan, ALL)).hasSize(2);
    assertThat(sides(plan, ONE_CAMP)).hasSize(1);
  }

  @Test
  void peersOfOtherSitesArePublic() {
    List<Plan.Node> nodes = plan(false, "").nodes();
    assertThat(nodes.get(1).seeds()).containsExactly(0);
    assertThat(nodes.get(2).seeds()).containsExactlyInAnyOrder(0, 1, 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          do = 'readdress', sites = 'hq'              | event[1].sites: hq has no NAT
          do = 'readdress', nodes = 'hq.0', for_s = 1 | event[1].for_s: unknown key
          do = 'move', nodes = 'hq.0', to = 'camp-*'  | event[1].to: must name one site
          """)
  void anImpossibleEventIsRefusedByItsKey(String event, String error) {
    assertThatThrownBy(() -> plan(false, "{at_s = 1, " + event + "}"))
        .hasMessageStartingWith(error);
  }
}
