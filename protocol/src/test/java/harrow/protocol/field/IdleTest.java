package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.FADE_US;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What idling costs, and that a metered site still keeps the deadlines (M1 to M4). */
class IdleTest {
  private static final int IP_AND_UDP_BYTES = 28;
  private static final long DAY = 24 * 60 * MINUTE;

  private enum Nat {
    NONE,
    /** The camp is behind one, and the town is not. */
    ONE,
    /** Both are behind carriers' NATs, and meet through a relay. */
    BOTH
  }

  private final Field field = new Field(1);
  private final List<String> groups =
      List.of(GROUP, "0-4", "0-5", "1-5", "1-6", "2-6", "2-7", "3-7");
  private final List<Machine> town = new ArrayList<>();
  private final List<Machine> camp = new ArrayList<>();
  private final List<Machine> all = new ArrayList<>();
  private Machine hub;

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void twoIdleNodesSendAtMost200BytesASecond(int sites, int each) {
    List<Machine> pair = field.group(sites, each);
    field.run(MINUTE);
    long[] bytes = {0};
    pair.forEach(one -> one.tap = (_, datagram) -> bytes[0] += datagram.length + IP_AND_UDP_BYTES);

    field.run(100 * SECOND);

    assertThat(bytes[0] / 100).isLessThanOrEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 30", "ONE, 300", "BOTH, 150"})
  void aMeteredSiteInEightGroupsPaysUnder10MegabytesADayForAnother(Nat nat, int oneWayMs) {
    long paid = paidPerDay(nat, oneWayMs, 0, 4 * MINUTE);

    assertThat((said("town") + said("relay")) / (double) paid)
        .as("what status says, to what is paid")
        .isBetween(0.9, 1.1);
    assertThat(paid - said("relay")).isLessThan(10_000_000);
    assertThat(said("relay")).isLessThan(10_000_000);
  }

  /** Losses are rare, so it takes longer to tell what a day costs. */
  @Test
  void soItDoesIfAShortWayLosesPackets() {
    assertThat(paidPerDay(Nat.NONE, 30, 0.01, 16 * MINUTE)).isLessThan(9_000_000);
  }

  @Test
  @OpenBug(id = "B330", failsWith = "bytes a day")
  void orALongOneThroughARelay() {
    long paid = paidPerDay(Nat.BOTH, 150, 0.01, 4 * MINUTE);

    assertThat(paid - said("relay")).as("bytes a day").isLessThan(10_000_000);
  }

  @Test
  @OpenBug(id = "B330", failsWith = "bytes a day")
  void orWhileAMemberIsMissing() {
    settle(Nat.NONE, 30);
    town.getLast().sleep();
    field.run(3 * MINUTE);

    assertThat(paidPerDay(2 * MINUTE)).as("bytes a day").isLessThan(10_000_000);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 30", "ONE, 300", "BOTH, 150"})
  void itsSplitAndHealAreInTime(Nat nat, int oneWayMs) {
    settle(nat, oneWayMs);

    cutOffTheCamp();
    awaitViews(SPLIT_US, List.of(town, camp));
    field.run(MINUTE);
    field.heal();

    awaitViews(HEAL_US, List.of(all));
  }

  @ParameterizedTest
  @CsvSource({"1", "4", "6"})
  void soIsTheCrashOfASentryOrOfAnother(int victim) {
    settle(Nat.NONE, 300);

    all.remove(victim).kill();

    awaitViews(SPLIT_US, List.of(all));
  }

  @ParameterizedTest
  @CsvSource({"ONE, 300", "BOTH, 40"})
  void neitherAFadeNorANewAddressEndsAView(Nat nat, int oneWayMs) {
    settle(nat, oneWayMs);
    List<Event.View> before = views();

    cutOffTheCamp();
    field.run(FADE_US);
    field.heal();
    field.run(HEAL_US);
    camp.forEach(
        each -> each.replaceNat(Address.v4(0xcb007109, 30_000 + 1000 * camp.indexOf(each))));
    field.run(HEAL_US);
    town.forEach(Machine::send);
    field.run(SPLIT_US);

    assertThat(views()).isEqualTo(before);
    assertThat(town).allMatch(each -> each.sendsNotStable == 0);
  }

  @ParameterizedTest
  @CsvSource({"NONE, false", "BOTH, false", "NONE, true", "BOTH, true"})
  void aNewcomerFindsAGroupThatIsOnlyAtTheCamp(Nat nat, boolean afterACut) {
    settle(nat, 40);
    camp.forEach(each -> each.join("local"));
    if (afterACut) {
      cutOffTheCamp();
      field.run(MINUTE);
      field.heal();
    }
    field.run(2 * MINUTE);

    Machine newcomer = field.add("newcomer", "elsewhere").start(hub).join("local");

    List<Machine> members = Stream.concat(camp.stream(), Stream.of(newcomer)).toList();
    field.await(HEAL_US, "one view", () -> Node.shareView("local", members));
  }

  /** The bytes that enter and leave the idle camp in that time, scaled to a day. */
  private long paidPerDay(Nat nat, int oneWayMs, double loss, long forUs) {
    field.set(new Network.Weather(0, MS, loss, 0));
    settle(nat, oneWayMs);
    return paidPerDay(forUs);
  }

  private long paidPerDay(long forUs) {
    long[] bytes = {0};
    for (Machine from : field.machines) {
      from.tap =
          (to, datagram) -> {
            boolean inward = camp.stream().anyMatch(each -> each.isAt(to, from));
            bytes[0] += inward != camp.contains(from) ? datagram.length + IP_AND_UDP_BYTES : 0;
          };
    }
    field.run(forUs);
    return bytes[0] * (DAY / forUs);
  }

  /** Four devices at each site have long had nothing to say. */
  private void settle(Nat nat, int oneWayMs) {
    field.farUs = oneWayMs * MS;
    if (nat == Nat.BOTH) {
      hub = field.add("relay", "cloud", "");
      hub.relay = true;
      hub.start();
    }
    for (int i = 0; i < 8; i++) {
      String site = i < 4 ? "town" : "camp";
      Machine machine = field.add(site + "-" + i, site);
      machine.metered = i >= 4;
      if (nat == Nat.BOTH || (nat == Nat.ONE && machine.metered)) {
        machine.outside = Address.v4(0xcb007101 + i / 4, 30_000 + 1000 * i);
        machine.onlyDials = true;
        machine.symmetricNat = nat == Nat.BOTH;
      } else {
        machine.moveTo(Address.v4((i < 4 ? 0xc0000201 : 0xc6336401) + i, 7400));
      }
      if (hub == null) {
        hub = machine.start();
      } else {
        machine.start(hub);
      }
      groups.stream().filter(group -> isIn(group, machine)).forEach(machine::join);
      (machine.metered ? camp : town).add(machine);
      all.add(machine);
    }
    field.run(2 * MINUTE + Math.floorMod(field.entropy.nextLong(), 2 * SECOND));
    awaitViews(0, List.of(all));
  }

  /** All are in the first group. Each of the others is named for its two members. */
  private static boolean isIn(String group, Machine machine) {
    return group.equals(GROUP) || group.contains(machine.name.substring(machine.site.length() + 1));
  }

  private void cutOffTheCamp() {
    field.cut((one, other) -> camp.contains(one) && !camp.contains(other));
  }

  private void awaitViews(long withinUs, List<List<Machine>> sides) {
    field.await(
        withinUs,
        "a view of each side in every group",
        () ->
            sides.stream()
                .allMatch(side ->
                    groups.stream()
                        .allMatch(group ->
                            Node.shareView(
                                group, side.stream().filter(each -> isIn(group, each)).toList()))));
  }

  private List<Event.View> views() {
    return all.stream()
        .flatMap(each -> groups.stream().filter(group -> isIn(group, each)).map(each::view))
        .toList();
  }

  /** The bytes a day that the camp's nodes give for the peers whose names begin so. */
  private long said(String prefix) {
    return camp.stream()
        .flatMap(each -> each.status().peers().stream())
        .filter(peer -> peer.name().startsWith(prefix))
        .mapToLong(peer -> peer.way().bytesPerDay())
        .sum();
  }
}
