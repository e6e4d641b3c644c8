package harrow.protocol.roster;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass(name = "{0} sites of {1}")
@CsvSource({"1, 3", "1, 300", "1, 1200", "10, 30", "40, 8", "300, 1", "12, 100"})
class ShapeTest {
  private final int sites;
  private final Roster roster;
  private final Map<Member, Member> parents;

  ShapeTest(int sites, int perSite) {
    this.sites = sites;
    roster = Roster.of(Crowd.of(sites, perSite));
    parents = idealParents(roster);
  }

  @Test
  void everyoneButTheBestHangsFromABetter() {
    assertThat(parents).hasSize(roster.size() - 1).doesNotContainKey(roster.get(0));
    parents.forEach((child, parent) -> assertThat(parent).isLessThan(child));
  }

  @Test
  void onlyTheFirstFiveOfEachSiteDialTheirStandbysAtOnce() {
    assertThat(IntStream.range(0, roster.size()))
        .filteredOn(place -> new Shape(roster, place).likelierHeads() == 0)
        .hasSize(Math.min(roster.size(), 5 * sites));
  }

  @Test
  void oneEdgeEntersEachSite() {
    assertThat(parents.keySet())
        .filteredOn(child -> !child.contact().site().equals(parents.get(child).contact().site()))
        .hasSize(sites - 1);
  }

  @Test
  void theTreeIsShallowAndNobodyCarriesACrowd() {
    for (Member member : roster.members()) {
      int depth = 0;
      for (Member above = parents.get(member); above != null; above = parents.get(above)) {
        depth++;
      }
      assertThat(depth).isLessThanOrEqualTo(6);
    }
    assertThat(parents.values().stream().collect(groupingBy(identity(), counting())).values())
        .allMatch(children -> children <= 64);
  }

  @Test
  void theLeaveOfALeafMovesFewOthers() {
    List<Member> staying = new ArrayList<>(roster.members());
    staying.remove(
        staying.stream().skip(roster.size() / 2).filter(this::isLeaf).findFirst().orElseThrow());
    Map<Member, Member> after = idealParents(Roster.of(staying));
    assertThat(after.keySet())
        .filteredOn(child -> !after.get(child).equals(parents.get(child)))
        .hasSizeLessThanOrEqualTo(roster.size() / 20);
  }

  @Test
  void anOrphanTriesOnlyBettersAndEachOnce() {
    for (int i = 1; i < roster.size(); i++) {
      Member orphan = roster.get(i);
      Shape shape = new Shape(roster, i);
      assertThat(shape.inTurn(shape.betters(), 2, 64))
          .hasSizeBetween(1, 64)
          .doesNotHaveDuplicates()
          .allMatch(better -> better.compareTo(orphan) < 0);
    }
  }

  private boolean isLeaf(Member member) {
    return !parents.containsValue(member);
  }

  private static Map<Member, Member> idealParents(Roster roster) {
    Map<Member, Member> parents = new HashMap<>();
    for (int i = 0; i < roster.size(); i++) {
      if (new Shape(roster, i).parent(Fan.WIDE, Loads.NONE, Loyalty.NONE)
          instanceof Member parent) {
        parents.put(roster.get(i), parent);
      }
    }
    return parents;
  }
}
