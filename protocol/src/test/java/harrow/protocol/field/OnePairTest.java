package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Memory;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T8: two sides heal through a single pair of members, whichever they are (B61). */
@Tag("long")
class OnePairTest {
  @ParameterizedTest
  @CsvSource({"10, 10, 1", "9, 11, 1", "4, 16, 1", "1, 19, 1", "10, 10, 2", "8, 12, 4"})
  void aGroupOfTwentyIsInTime(int east, int west, int sitesEach) {
    for (int seed = 1; seed <= 5; seed++) {
      new Sides(seed, east, west, sitesEach).healWithin(HEAL_US);
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 11", "4, 16", "1, 19"})
  void evenIfOnlyTheLargerSideCanDial(int east, int west) {
    for (int seed = 1; seed <= 5; seed++) {
      Sides sides = new Sides(seed, east, west, 1);
      sides.west.forEach(member -> member.onlyDials = true);
      sides.healWithin(HEAL_US);
    }
  }

  /** A second for every twenty pairs, and five for the merge. */
  @Test
  void aLargerOneTakesABoundedTime() {
    for (int seed = 1; seed <= 3; seed++) {
      new Sides(seed, 15, 25, 1).healWithin(15 * 25 * SECOND / 20 + HEAL_US / 2);
    }
  }

  @Test
  @OpenBug(id = "B61", failsWith = "not within .* one view")
  void butIsLate() {
    for (int seed = 1; seed <= 10; seed++) {
      new Sides(seed, 15, 25, 1).healWithin(HEAL_US);
    }
  }

  /** Each answers from another address than the one that is dialled (S16). */
  @Test
  void evenIfThePairHaveDockedMeanwhile() {
    List<Long> tookUs = new ArrayList<>();
    for (int seed = 1; seed <= 10; seed++) {
      Sides sides = new Sides(seed, 10, 10, 1);
      sides.field.machines.forEach(Machine::dock);
      sides.field.run(HEAL_US);
      long healedUs = sides.field.nowUs();
      sides.healWithin(30 * HEAL_US);
      tookUs.add(sides.field.nowUs() - healedUs);
    }

    List<Long> late = tookUs.stream().filter(us -> us > HEAL_US).toList();
    assertThat(late).as("heals that took over 10 s").isEmpty();
  }

  @Test
  void aNewcomerOnEachSideChangesNothing() {
    for (int seed = 1; seed <= 10; seed++) {
      Sides sides = new Sides(seed, 5, 5, 1);
      Machine here = sides.east.getLast();
      Machine there = sides.west.getLast();
      sides.addTo(sides.east, "east-0");
      sides.addTo(sides.west, "west-0");
      sides.healThrough(here, there, HEAL_US);
    }
  }

  /** The other side has never heard of it, so the tries are left to it (T12). */
  @Test
  void theWayAcrossMayBeANewcomerOfTheSmallerSide() {
    for (int seed = 1; seed <= 10; seed++) {
      Sides sides = new Sides(seed, 4, 8, 1);
      sides.healThrough(sides.addTo(sides.east, "east-0"), sides.west.getLast(), HEAL_US);
    }
  }

  @Test
  void orOfTheLarger() {
    for (int seed = 1; seed <= 10; seed++) {
      Sides sides = new Sides(seed, 8, 4, 1);
      sides.healThrough(sides.addTo(sides.east, "east-0"), sides.west.getLast(), HEAL_US);
    }
  }

  @Test
  void theTriesLeaveMostOfAThinUplinkFree() {
    Sides sides = new Sides(1, 10, 10, 2);
    long before = sides.bytesSent();
    sides.field.run(MINUTE);

    long perSiteAndSecond = (sides.bytesSent() - before) / 2 / 60;
    assertThat(perSiteAndSecond).as("local traffic included").isLessThan(4000);
  }

  /** One member there is still on, and needs the link. */
  @Test
  void norDoTheyFillTheLinkOfASiteWhoseMachinesAreOff() {
    Field field = new Field(1);
    List<Machine> members = field.group(2, 10);
    List<Machine> off = members.subList(11, 20);
    off.forEach(Machine::kill);
    field.run(20 * SECOND);
    field.awaitView(0, members.subList(0, 11));
    long[] bytes = {0};
    for (Machine far : members.subList(0, 10)) {
      far.tap =
          (to, datagram) ->
              bytes[0] += off.stream().anyMatch(each -> each.isAt(to, far)) ? datagram.length : 0;
    }
    field.run(MINUTE);

    assertThat(bytes[0] / 60).as("bytes a second: a quarter of 64 kbit/s (T8)").isLessThan(2000);
  }

  /** Other groups may need that link. */
  @ParameterizedTest
  @CsvSource({"10, 10", "11, 9", "5, 15"})
  void evenIfAllOfThemAre(int on, int off) {
    Sides sides = new Sides(1, on, off, 1);
    sides.west.forEach(Machine::kill);
    sides.field.run(20 * SECOND);
    long[] bytes = {0};
    for (Machine far : sides.east) {
      far.tap =
          (to, datagram) ->
              bytes[0] +=
                  sides.west.stream().anyMatch(each -> each.isAt(to, far)) ? datagram.length : 0;
    }
    sides.field.run(MINUTE);

    assertThat(bytes[0] / 60).as("bytes a second: a quarter of 64 kbit/s (T8)").isLessThan(2000);
  }

  @Test
  void evenIfTheCutRunsThroughTheSiteThatTheLargerSideMustDial() {
    for (int seed = 1; seed <= 10; seed++) {
      Field field = new Field(seed);
      List<Machine> members = field.group(2, 10);
      List<Machine> larger = members.subList(0, 11);
      List<Machine> smaller = members.subList(11, 20);
      members.subList(0, 10).forEach(member -> member.onlyDials = true);
      field.cut((one, other) -> larger.contains(one) && smaller.contains(other));
      field.run(MINUTE);
      field.awaitView(0, larger);
      Machine here = larger.get(seed - 1);
      Machine there = smaller.get(seed % 9);

      field.cut((one, other) ->
          larger.contains(one) && smaller.contains(other) && (one != here || other != there));

      field.awaitView(HEAL_US, members);
    }
  }

  /** It misses nobody, so the tries are left to the others. */
  @Test
  void orIfTheOneThatWasCutOffHasRestarted() {
    for (int seed = 1; seed <= 10; seed++) {
      Field field = new Field(seed);
      List<Machine> members = field.group(2, 10);
      Machine laptop = members.getLast();
      Machine across = members.get(seed - 1);
      field.cut((one, _) -> one == laptop);
      field.run(HEAL_US);
      laptop.disk = Memory.EMPTY;
      laptop.start().join(GROUP);
      field.run(MINUTE);

      field.cut((one, other) -> one == laptop && other != across);

      field.awaitView(HEAL_US, members);
    }
  }

  private static final class Sides {
    final Field field;
    final Random dice;
    final List<Machine> east = new ArrayList<>();
    final List<Machine> west = new ArrayList<>();

    Sides(int seed, int inEast, int inWest, int sitesEach) {
      field = new Field(seed);
      dice = new Random(seed * 7919L);
      for (int i = 0; i < inEast + inWest; i++) {
        Machine member = field.add("n" + i, (i < inEast ? "east-" : "west-") + i % sitesEach);
        (i == 0 ? member.start() : member.start(field.machines.getFirst())).join(GROUP);
        (i < inEast ? east : west).add(member);
      }
      field.run(30 * SECOND);
      field.awaitView(0, field.machines);
      field.cut((one, other) -> east.contains(one) && west.contains(other));
      field.run(10 * SECOND + dice.nextLong(MINUTE));
      field.awaitView(0, east);
    }

    void healWithin(long withinUs) {
      Machine here = east.get(dice.nextInt(east.size()));
      Machine there = west.get(dice.nextInt(west.size()));
      healThrough(here, there, withinUs);
    }

    Machine addTo(List<Machine> side, String site) {
      Machine member = field.add("n" + field.machines.size(), site);
      side.add(member);
      member.start(side.getFirst()).join(GROUP);
      field.run(15 * SECOND);
      field.awaitView(0, side);
      return member;
    }

    void healThrough(Machine here, Machine there, long withinUs) {
      field.cut((one, other) ->
          east.contains(one) && west.contains(other) && (one != here || other != there));
      field.awaitView(withinUs, field.machines);
    }

    long bytesSent() {
      return east.stream().mapToLong(node -> node.status().counters().get("bytes_sent")).sum();
    }
  }
}
