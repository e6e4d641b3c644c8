package harrow.protocol.roster;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** T13: who forwards within a site, and for whom. */
class DealerTest {
  /** Twelve machines of four nodes each, in four grades. */
  private final Roster valley = onMachines(Crowd.of(1, 48), 4);

  @Test
  void theHeadIsOnAMachineOfTheBestGradeWhateverItsName() {
    assertThat(valley.members()).extracting(member -> member.machine().grade()).isSorted();
  }

  @Test
  void noMachineHasTwoParents() {
    assertThat(parents(valley, Fan.WIDE, busy(valley, 60)).values().stream().distinct())
        .hasSizeGreaterThan(6)
        .extracting(member -> member.machine().tag())
        .doesNotHaveDuplicates();
  }

  @Test
  void aSiteOnOneMachineHasSeveralAllTheSame() {
    Roster roster = onMachines(Crowd.of(1, 30), 30);

    assertThat(new Shape(roster, 0).forwarders(Fan.WIDE)).hasSize(10);
  }

  @ParameterizedTest
  @CsvSource({"WIDE, 30", "WIDE, 95", "NARROW, 60"})
  void oneCopyEntersEachMachineButTheHeads(Fan fan, int percent) {
    assertThat(fedFromOutside(parents(valley, fan, busy(valley, percent))))
        .hasSize(11)
        .extracting(member -> member.machine().tag())
        .doesNotHaveDuplicates();
  }

  @Test
  void aMachineWithMoreMembersThanOneParentCanFeedTakesFurtherCopies() {
    Roster roster = onMachines(Crowd.of(1, 80), 40);
    Map<Member, Member> parents = parents(roster, Fan.WIDE, Loads.NONE);

    assertThat(fedFromOutside(parents)).hasSizeBetween(1, 5);
    assertThat(parents.values().stream().collect(groupingBy(identity(), counting())).values())
        .allMatch(children -> children <= 20);
  }

  @Test
  void machinesThatAreEquallyBusyKeepTheTreeTwoDeep() {
    Map<Member, Member> parents = parents(valley, Fan.WIDE, busy(valley, 70));

    assertThat(valley.members()).allMatch(member -> depthOf(member, parents) <= 2);
  }

  @Test
  void aFullHeadHandsWholeMachinesOn() {
    Map<String, Integer> percents = new HashMap<>(busy(valley, 50).percents());
    percents.put(valley.get(0).name(), 85);

    Map<Member, Member> parents = parents(valley, Fan.WIDE, new Loads(percents));

    assertThat(fedFromOutside(parents))
        .hasSize(11)
        .filteredOn(leader -> parents.get(leader).equals(valley.get(0)))
        .hasSizeLessThan(5);
  }

  @ParameterizedTest
  @CsvSource({"75, 30, false", "95, 60, true", "95, 95, false"})
  void onlyAFullMachineTakesFurtherCopiesAndOnlyFromOneWithRoom(int own, int others, boolean does) {
    Shape mate = new Shape(valley, valley.size() - 1);
    Loads loads = busy(valley, others);
    Member leader = mate.parent(Fan.WIDE, loads, Loyalty.NONE);

    assertThat(mate.relief(Fan.WIDE, loads, own, new Loyalty(leader, 0)) != null).isEqualTo(does);
  }

  @Test
  void aForwarderThatGetsBusierLosesChildrenAndNobodyElseMoves() {
    Roster roster = Roster.of(Crowd.of(1, 24));
    Loads even = busy(roster, 60);
    Map<Member, Member> before = parents(roster, Fan.WIDE, even);
    Member full =
        roster.members().subList(1, 8).stream()
            .filter(before::containsValue)
            .findFirst()
            .orElseThrow();
    Map<String, Integer> percents = new HashMap<>(even.percents());
    percents.put(full.name(), 100);

    Map<Member, Member> after = parents(roster, Fan.WIDE, new Loads(percents));

    assertThat(after).doesNotContainValue(full);
    assertThat(after.keySet())
        .filteredOn(child -> !after.get(child).equals(before.get(child)))
        .allMatch(child -> before.get(child).equals(full));
  }

  @Test
  void loadsThatRiseTogetherMoveNobody() {
    assertThat(parents(valley, Fan.WIDE, busy(valley, 90)))
        .isEqualTo(parents(valley, Fan.WIDE, busy(valley, 55)));
  }

  @ParameterizedTest
  @CsvSource({"1, 12, 3", "1, 300, 8", "14, 22, 7", "100, 3, 7"})
  void aNarrowTreeGivesNobodyMoreThanFourInItsSiteNorFourBeyond(int sites, int each, int deepest) {
    Roster roster = Roster.of(Crowd.of(sites, each));
    Map<Member, Member> parents = parents(roster, Fan.NARROW, Loads.NONE);

    for (boolean near : List.of(true, false)) {
      assertThat(
              parents.entrySet().stream()
                  .filter(
                      edge -> Rank.sameSite(edge.getKey().rank(), edge.getValue().rank()) == near)
                  .map(Map.Entry::getValue)
                  .collect(groupingBy(identity(), counting()))
                  .values())
          .allMatch(children -> children <= 4);
    }
    assertThat(roster.members()).allMatch(member -> depthOf(member, parents) <= deepest);
  }

  @Test
  void inANarrowTreeOnlyTheFastestHeadsFeedOtherSites() {
    List<Member> heads = new ArrayList<>();
    for (Member head : Crowd.of(48, 1)) {
      heads.add(head.on(new Machine(heads.size() % 2 == 0 ? 5 : 7, 1 + heads.size())));
    }
    Roster roster = Roster.of(heads);

    assertThat(parents(roster, Fan.NARROW, Loads.NONE).values())
        .allMatch(parent -> parent.equals(roster.get(0)) || parent.machine().grade() == 5);
  }

  /** Members may lie, and may hear of loads at different times. */
  @ParameterizedTest
  @EnumSource(Fan.class)
  void noLoadsMakeALoopEvenIfEachMemberGoesByOthers(Fan fan) {
    Random random = new Random(1);
    Roster roster = onMachines(Crowd.of(3, 40), 12);
    for (int round = 0; round < 20; round++) {
      Map<Member, Member> parents = new HashMap<>();
      for (int place = 1; place < roster.size(); place++) {
        Map<String, Integer> percents = new HashMap<>();
        roster.members().forEach(each -> percents.put(each.name(), random.nextInt(101)));
        parents.put(
            roster.get(place),
            new Shape(roster, place).parent(fan, new Loads(percents), Loyalty.NONE));
      }

      assertThat(roster.members()).allMatch(member -> depthOf(member, parents) < roster.size());
    }
  }

  /** T18. Each head may also have heard of another fan, and may not have heard of the hub. */
  @ParameterizedTest
  @CsvSource({"3", "5", "12", "40"})
  void noHubMakesALoop(int sites) {
    Random random = new Random(1);
    boolean anyMoved = false;
    for (int large = 0; large < sites; large++) {
      List<Member> members = new ArrayList<>();
      for (Member member : Crowd.of(sites, 6)) {
        if (members.size() < sites || member.contact().site().equals("site-" + large)) {
          members.add(member);
        }
      }
      Roster roster = Roster.of(members);
      for (int round = 0; round < 10; round++) {
        Map<Member, Member> parents = new HashMap<>();
        for (int place = 1; place < roster.size(); place++) {
          Shape shape = new Shape(roster, place);
          Fan fan = Fan.values()[random.nextInt(Fan.values().length)];
          Member usual = shape.parent(fan, Loads.NONE, Loyalty.NONE);
          Member other = shape.parentByHub(fan, Loads.NONE, Loyalty.NONE);
          anyMoved |= other != null && !other.equals(usual);
          parents.put(shape.me(), other != null && random.nextBoolean() ? other : usual);
        }

        assertThat(roster.members()).allMatch(member -> depthOf(member, parents) < roster.size());
      }
    }
    assertThat(anyMoved).isTrue();
  }

  private static Roster onMachines(List<Member> members, int each) {
    List<Member> housed = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      housed.add(members.get(i).on(new Machine(6 + i / each % 4, 1 + i / each)));
    }
    return Roster.of(housed);
  }

  private static List<Member> fedFromOutside(Map<Member, Member> parents) {
    return parents.keySet().stream()
        .filter(child -> parents.get(child).machine().tag() != child.machine().tag())
        .toList();
  }

  private static Loads busy(Roster roster, int percent) {
    Map<String, Integer> percents = new HashMap<>();
    roster.members().forEach(member -> percents.put(member.name(), percent));
    return new Loads(percents);
  }

  private static Map<Member, Member> parents(Roster roster, Fan fan, Loads loads) {
    Map<Member, Member> parents = new HashMap<>();
    IntStream.range(1, roster.size())
        .forEach(at ->
            parents.put(roster.get(at), new Shape(roster, at).parent(fan, loads, Loyalty.NONE)));
    return parents;
  }

  /** It stops counting in a loop. */
  private static int depthOf(Member member, Map<Member, Member> parents) {
    int depth = 0;
    for (Member up = parents.get(member); up != null && depth <= parents.size(); depth++) {
      up = parents.get(up);
    }
    return depth;
  }
}
