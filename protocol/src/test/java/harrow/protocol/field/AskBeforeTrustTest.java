package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.StoreFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R7: ben is revoked at ana while others are away. They then hear ben sooner than ana. */
class AskBeforeTrustTest {
  private static final long LAG_US = 900 * MS;

  private final Field field = new Field(1);
  private final Machine ana = field.add("ana", "camp");
  private final Machine ben = field.add("ben", "camp");

  @Test
  void aNodeThatRestartsAsksThePeersThatItRemembers() {
    Machine cho = field.add("cho", "hill");
    form(List.of(cho));
    cho.sleep();
    revokeBen();

    cho.wake();
    cho.start().join(GROUP);
    meetBenFirst(List.of(cho));
  }

  /** This network's TCP needs no connection, so the longest way stands for the time of that. */
  @ParameterizedTest
  @ValueSource(ints = {20, 200, 300, 450})
  void andARelayThatOnlyTcpReaches(int oneWayMs) {
    field.farUs = oneWayMs * MS;
    Machine relay = field.add("relay", "cloud", "");
    relay.relay = true;
    relay.moveTo(Address.v4(0xcb007101, 7400));
    relay.start().revoke(ben);
    field.onlyTcpPort = 443;
    ana.tcp = true;
    ben.start().join(GROUP);
    field.run(Promised.SPLIT_US);

    ana.start(ben, relay).join(GROUP);
    field.run(Promised.HEAL_US);

    assertNoViewWithBen(ana);
  }

  @Test
  void aNewNodeAsksItsLocalNetwork() {
    field.broadcasts = true;
    form(List.of());
    revokeBen();

    meetBenFirst(List.of(field.add("cho", "camp").start().join(GROUP)));
  }

  /** Of these names, some outrank ben and some do not. */
  @ParameterizedTest
  @CsvSource({"cho, camp", "dan, camp", "eve, hill", "fay, hill", "cho dan, camp", "eve fay, hill"})
  void nodesThatComeBackIntoRangeAskThoseThatTheyLost(String names, String site) {
    List<Machine> away = Stream.of(names.split(" ")).map(name -> field.add(name, site)).toList();
    form(away);
    field.cut((one, other) -> away.contains(one) && !away.contains(other));
    revokeBen();

    meetBenFirst(away);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cho", "dan", "eve", "fay"})
  void soDoesOneWhoseLidWasClosed(String name) {
    Machine sleeper = field.add(name, "camp");
    form(List.of(sleeper));
    sleeper.sleep();
    revokeBen();

    sleeper.wake();
    meetBenFirst(List.of(sleeper));
  }

  /** B2402: ana is not off, but stands still for so long after ben has been heard. */
  @ParameterizedTest
  @CsvSource({
    "cho, camp, false, 2000",
    "eve, hill, false, 4000",
    "cho, camp, true, 4000",
    "cho dan, camp, false, 3000",
    "eve fay, hill, true, 3000"
  })
  void aPeerThatIsOnlyStalledIsWaitedFor(String names, String site, boolean restart, int stallMs) {
    List<Machine> away = Stream.of(names.split(" ")).map(name -> field.add(name, site)).toList();
    form(away);
    field.cut((one, other) -> away.contains(one) && !away.contains(other));
    revokeBen();
    if (restart) {
      away.forEach(each -> each.start().join(GROUP));
    }

    meetBenFirst(away, stallMs * MS);
  }

  @Test
  void evenByThreeThatWereAwayTogether() {
    List<Machine> away =
        Stream.of("cho", "dan", "eve").map(name -> field.add(name, "camp")).toList();
    form(away);
    field.cut((one, other) -> away.contains(one) && !away.contains(other));
    revokeBen();

    meetBenFirst(away, 4 * SECOND);
  }

  /** B2711: vic has left the group and still answers, which is no sign that a side is back. */
  @Test
  void andByThreeBesideAPastVisitor() {
    List<Machine> away =
        Stream.of("cho", "dan", "eve").map(name -> field.add(name, "camp")).toList();
    Machine vic = field.add("vic", "camp");
    field.machines.forEach(each -> each.start(othersThan(each)).join(GROUP));
    field.run(30 * SECOND);
    field.awaitView(0, field.machines);
    vic.leave(GROUP);
    field.run(2 * SECOND);
    field.cut((one, other) -> (one == ana || one == ben) && (other == vic || away.contains(other)));
    revokeBen();

    away.forEach(Machine::forgetEvents);
    field.cut((one, _) -> one == ana);
    field.await(Promised.HEAL_US, "ben hears them", () -> away.stream().anyMatch(this::answersBen));
    field.run(4 * SECOND);
    field.heal();

    field.awaitView(Promised.HEAL_US, Stream.concat(Stream.of(ana), away.stream()).toList());
    away.forEach(AskBeforeTrustTest::assertNoViewWithBen);
  }

  /** B2712: ben had left, so nobody seeks him, and only cho's disk says that they have met. */
  @Test
  void andByOneThatRestartedLongBefore() {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    ben.leave(GROUP);
    field.run(2 * SECOND);
    field.cut((one, _) -> one == cho);
    cho.start(ana, ben).join(GROUP);
    revokeBen();

    ben.start(cho).join(GROUP);
    meetBenFirst(List.of(cho), 4 * SECOND);
  }

  /** Ben was stolen first, and the others went out of range later. */
  @ParameterizedTest
  @ValueSource(strings = {"camp", "hill"})
  void andByASiteThatHadLostHimBeforeItWentAway(String site) {
    List<Machine> away = IntStream.range(0, 6).mapToObj(i -> field.add("n" + i, site)).toList();
    form(away);
    field.cut((one, _) -> one == ben);
    field.run(30 * SECOND);
    field.cut((one, other) -> one == ben || (one == ana && other != ben));
    revokeBen();

    meetBenFirst(away, 4 * SECOND);
  }

  /** Its view still lists them, but they are as silent as ana. */
  @Test
  void andByOneThatWakesWhileTheRestAreOff() {
    List<Machine> rest = Stream.of("dan", "eve").map(name -> field.add(name, "camp")).toList();
    Machine cho = field.add("cho", "camp");
    form(Stream.concat(rest.stream(), Stream.of(cho)).toList());
    cho.sleep();
    rest.forEach(Machine::kill);
    revokeBen();

    cho.wake();
    meetBenFirst(List.of(cho), 3 * SECOND);
  }

  @Test
  void andByOneThatHasNeverSharedAViewWithHim() {
    Machine cho = field.add("cho", "camp");
    ana.start().join(GROUP);
    cho.start(ana).join(GROUP);
    field.awaitView(Promised.HEAL_US, List.of(ana, cho));
    field.cut((one, _) -> one == cho);
    revokeBen();

    ben.start(cho).join(GROUP);
    meetBenFirst(List.of(cho), 4 * SECOND);
  }

  /** Ana was out of range first, and was told of the theft there. */
  @Test
  void andByThoseWhoLostHimLongAfterHer() {
    List<Machine> rest = Stream.of("cho", "dan", "eve").map(it -> field.add(it, "camp")).toList();
    form(rest);
    field.cut((one, _) -> one == ana);
    field.run(30 * SECOND);
    field.cut((one, _) -> one == ana || one == ben);
    revokeBen();

    meetBenFirst(rest, 4 * SECOND);
  }

  /** His companions have not heard either. Larger sides leave less time to wait. */
  @ParameterizedTest
  @CsvSource({"1, 4000", "6, 3000"})
  void andIfHeComesBackInCompany(int companions, int stallMs) {
    List<Machine> away = Stream.of("cho", "dan", "eve").map(it -> field.add(it, "camp")).toList();
    List<Machine> his =
        IntStream.range(0, companions).mapToObj(i -> field.add("hal" + i, "camp")).toList();
    field.machines.forEach(each -> each.start(othersThan(each)).join(GROUP));
    field.run(30 * SECOND);
    field.awaitView(0, field.machines);
    field.cut((one, other) -> one == ana || (away.contains(one) && !away.contains(other)));
    revokeBen();

    away.forEach(Machine::forgetEvents);
    field.cut((one, _) -> one == ana);
    field.run(stallMs * MS);
    field.heal();

    field.awaitView(
        Promised.HEAL_US, Stream.of(List.of(ana), away, his).flatMap(List::stream).toList());
    away.forEach(AskBeforeTrustTest::assertNoViewWithBen);
  }

  /** Only the joiner was given the peer that is off, so it alone waits. None outranks the root. */
  @ParameterizedTest
  @ValueSource(strings = {"eve", "gus", "hal"})
  void aLeaveDoesNotSitOutAJoinersWait(String name) {
    Machine leaver = field.add("cho", "camp");
    form(List.of(leaver));
    Machine off = field.add("off", "camp");
    Machine joiner = field.add(name, "camp").start(ana, ben, off).join(GROUP);
    field.run(2 * SECOND);

    leaver.leave(GROUP);

    field.awaitView(1500 * MS, List.of(ana, ben));
    field.awaitView(Promised.SPLIT_US, List.of(ana, ben, joiner));
  }

  /** Its first dial is lost. Of these names, the last outranks the root. */
  @ParameterizedTest
  @ValueSource(strings = {"cho", "dan", "eve", "fay"})
  void norDoesTheJoinerCallTheRollMeanwhile(String name) {
    form(List.of());
    Machine off = field.add("off", "camp");

    field.cut((_, other) -> other.name.equals(name));
    Machine joiner = field.add(name, "camp").start(ana, ben, off).join(GROUP);
    field.run(Promised.FADE_US);
    field.heal();

    int withoutKeyMs = 0;
    for (int ms = 0; ms < 7000; ms += 10) {
      field.run(10 * MS);
      withoutKeyMs += ana.view(GROUP) == null ? 10 : 0;
    }

    assertThat(withoutKeyMs).isLessThan(100);
    field.awaitView(0, List.of(ana, ben, joiner));
  }

  /** His first contact lets nobody in, and is over before the second begins. */
  @Test
  @OpenBug(id = "B2855", failsWith = "views with ben")
  void hisOwnBriefContactDoesNotSpendTheWait() {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    field.cut((one, _) -> one == cho);
    revokeBen();
    field.cut((one, other) -> one == ana && other == cho);
    field.await(Promised.HEAL_US, "ben hears cho", () -> answersBen(cho));
    field.run(1500 * MS);
    field.cut((one, _) -> one == cho);
    field.run(4 * SECOND);
    assertThat(cho.view(GROUP).members()).hasSize(1);

    meetBenFirst(List.of(cho), 3 * SECOND);
  }

  @Test
  void aStallIsWaitedOutSecondsAfterTheSplit() {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    field.cut((one, _) -> one == cho);
    ana.revoke(ben);
    field.run(3 * SECOND);

    meetBenFirst(List.of(cho), 4 * SECOND);
  }

  @Test
  void aPeerThatIsOffSlowsAnothersReturnByHalfAHealAtMost() {
    List<Machine> rest = Stream.of("cho", "dan", "eve").map(it -> field.add(it, "camp")).toList();
    form(rest);
    ana.kill();
    field.run(30 * SECOND);
    field.cut((one, _) -> one == ben);
    field.run(30 * SECOND);

    field.heal();
    field.await(Promised.HEAL_US, "ben hears them", () -> rest.stream().anyMatch(this::answersBen));
    field.awaitView(Promised.HEAL_US / 2, Stream.concat(Stream.of(ben), rest.stream()).toList());
  }

  @Test
  void byOneThatWasOnlyOutOfRange() {
    returnWhileAnaIsStalled(false);
  }

  @Test
  void andByOneThatLeftAndJoinsAgain() {
    returnWhileAnaIsStalled(true);
  }

  private void returnWhileAnaIsStalled(boolean leaves) {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    if (leaves) {
      cho.leave(GROUP);
    }
    field.run(SECOND);
    field.cut((one, _) -> one == cho);
    revokeBen();

    cho.forgetEvents();
    field.cut((one, other) -> one == ana && other == cho);
    if (leaves) {
      cho.join(GROUP);
    }
    meetBenFirst(List.of(cho), 3 * SECOND);
  }

  @Test
  void anOnlyPeerCannotHideTheRestOfTheLocalNetwork() {
    field.broadcasts = true;
    Machine dan = field.add("dan", "camp").start(ana).join(GROUP);
    ana.start(dan).join(GROUP);
    revokeBen();
    ben.start().join(GROUP);
    Machine cho = field.add("cho", "camp");
    field.cut((one, other) -> one == cho && other != ben);
    cho.start(ben).join(GROUP);
    field.run(20 * SECOND);

    field.heal();
    field.awaitView(Promised.HEAL_US, List.of(ana, dan, cho));
  }

  /** It asks three far ones at a time, and a round of questions lasts two fades. */
  @Test
  void aNodeWhosePeersAllAnswerDoesNotWaitForASecondRound() {
    field.farUs = 5 * MS;
    List<Machine> others = field.group(10, 1);
    // A node that has been quite alone must wait in any case, for its local network.
    List<Machine> away = List.of(field.add("cho", "hill"), field.add("dan", "hill"));
    for (Machine each : away) {
      each.disk = new Memory(others.stream().map(Machine::address).toList(), List.of());
      each.start().join(GROUP);
    }
    List<Machine> all = Stream.concat(others.stream(), away.stream()).toList();
    field.awaitView(Promised.HEAL_US, all);
    field.run(20 * SECOND);
    field.cut((one, other) -> away.contains(one) && others.contains(other));
    field.run(Promised.SPLIT_US);

    field.heal();
    field.awaitView(2 * Promised.FADE_US, all);
  }

  @Test
  void aNodeWhoseOtherPeersAreOffStillTakesAnHonestOneInTime() {
    Machine cho = field.add("cho", "hill");
    form(List.of(cho));
    field.cut((_, _) -> true);
    field.run(20 * SECOND);

    field.cut((one, _) -> one == ana);
    field.awaitView(Promised.HEAL_US, List.of(ben, cho));
  }

  /** B2403: ana's answer keeps ben waiting for as long as the first questions count. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 2500})
  void soDoesOneWhosePeerAnswersOnceAndGoesOff(int afterMs) {
    field.farUs = 300 * MS;
    Machine cho = field.add("cho", "hill");
    Machine relayThatIsOff = field.add("relay", "cloud", "");
    relayThatIsOff.moveTo(Address.v4(0xcb007101, 7400));
    cho.tcp = true;
    field.cut((one, _) -> one == ana);
    ana.start();
    ben.start().join(GROUP);
    cho.start(ana, ben, relayThatIsOff).join(GROUP);
    field.run(afterMs * MS);
    int[] answers = {0};
    field.block((from, to) -> from == ana && (to != cho || answers[0]++ > 0));

    field.awaitView(2 * Promised.HEAL_US, List.of(ben, cho));
  }

  /** Each node has a far given peer in its view, who has not heard either. */
  @Test
  void soDoTwoSidesThatEachSpanSites() {
    Machine hal = field.add("hal", "port");
    Machine gus = field.add("gus", "coast");
    Machine eve = field.add("eve", "hill");
    meetInPairs(hal, gus, eve, false);
  }

  @Test
  void soDoNodesWithCompanyOnAThinUplink() {
    meetInPairs(field.add("hal", "camp"), field.add("gus", "hill"), field.add("eve", "hill"), true);
  }

  /**
   * The far given peer that has spoken may be ben himself, and his companion then brings him in.
   */
  @Test
  void andThoseOnAWideOne() {
    meetInPairs(
        field.add("hal", "camp"), field.add("gus", "hill"), field.add("eve", "hill"), false);
  }

  private void meetInPairs(Machine hal, Machine gus, Machine eve, boolean thin) {
    List<Machine> away = List.of(gus, eve);
    field.cut((one, other) -> one == ana || (away.contains(one) && !away.contains(other)));
    ana.start().join(GROUP);
    ben.start(hal).join(GROUP);
    hal.start(ben).join(GROUP);
    gus.start(eve, ana, ben).join(GROUP);
    eve.start(gus, ana, ben).join(GROUP);
    revokeBen();
    for (Machine each : thin ? List.of(ben, hal, gus, eve) : List.<Machine>of()) {
      each.internals().links().budget().controller.adopt(each.clockUs(), 8000, each.clockUs());
    }

    field.cut((one, _) -> one == ana);
    field.await(Promised.HEAL_US, "ben hears them", () -> away.stream().anyMatch(this::answersBen));
    field.run(LAG_US);
    field.heal();
    field.run(Promised.HEAL_US);

    assertNoViewWithBen(eve);
  }

  /** Ben's program is changed, so that it attaches without a greeting. */
  @Test
  void aDeviceThatAttachesJustAfterAnotherWasAdmittedIsVettedToo() {
    Machine eve = field.add("eve", "hill");
    form(List.of(eve));
    Machine fay = field.add("fay", "hill");
    field.cut((one, other) -> (one == ana || one == ben) && (other == eve || other == fay));
    revokeBen();
    ben.kill();
    fay.start(eve).join(GROUP);
    field.awaitView(Promised.HEAL_US, List.of(eve, fay));
    field.cut((one, _) -> one == ana);
    ben.disk = Memory.EMPTY;
    ben.start(eve);
    field.await(Promised.HEAL_US, "ben hears eve", () -> answersBen(eve));
    List<Frame> told = new ArrayList<>();
    ben.wiretap()
        .intercept((_, frame) -> {
          told.add(Codec.decode(new Reader(frame)));
          return told.getLast() instanceof Frame.ForGroup ? List.of() : List.of(frame);
        });
    BitSet nobody = new BitSet();
    ben.say(eve, new TreeFrame.Attach(GROUP));
    ben.say(eve, new Report(GROUP, 0, 0, nobody, nobody, nobody, 1, Need.MERGE));
    field.run(LAG_US);

    assertThat(told).as("ben is called").noneMatch(RollCallFrame.class::isInstance);
    field.await(
        Promised.SPLIT_US,
        "nobody knows better, so he is called",
        () -> told.stream().anyMatch(RollCallFrame.class::isInstance));
  }

  /** Each has met a device that the other has not, so their registers differ. */
  @ParameterizedTest
  @CsvSource({"cho, camp", "dan, camp", "eve, hill", "fay, hill", "gus, coast", "hal, port"})
  void heIsNotToldWhoBelongsMeanwhile(String name, String site) {
    Machine away = field.add(name, site);
    form(List.of(away));
    Machine later = field.add("zed", site);
    field.cut((one, other) -> (one == ana || one == ben) && (other == away || other == later));
    later.start(away).join(GROUP);
    field.awaitView(Promised.HEAL_US, List.of(away, later));
    field.run(Promised.SPLIT_US);
    later.kill();
    revokeBen();
    List<Frame> told = new ArrayList<>();
    ben.wiretap()
        .intercept((_, frame) -> {
          told.add(Codec.decode(new Reader(frame)));
          return List.of(frame);
        });

    meetBenFirst(List.of(away));

    assertThat(told).anyMatch(TreeFrame.class::isInstance);
    assertThat(told).filteredOn(RegisterFrame.class::isInstance).isEmpty();
  }

  /** A leave brings a roll call, which passes the new edge while that is being vetted. */
  @ParameterizedTest
  @CsvSource({"cho, camp", "dan, camp", "eve, hill", "fay, hill", "gus, coast", "hal, port"})
  void aCallForAnotherCauseDoesNotTakeHimIn(String name, String site) {
    Machine stayer = field.add(name, site);
    Machine leaver = field.add("zed", site);
    List<Machine> away = List.of(stayer, leaver);
    form(away);
    field.cut((one, other) -> away.contains(one) && !away.contains(other));
    revokeBen();

    stayer.forgetEvents();
    field.cut((one, other) -> one == ana || (one == ben && other == leaver));
    field.await(Promised.HEAL_US, "ben hears the stayer", () -> answersBen(stayer));
    field.run(LAG_US / 3);
    leaver.leave(GROUP);
    field.run(LAG_US * 2 / 3);
    field.heal();

    field.awaitView(Promised.HEAL_US, List.of(ana, stayer));
    assertNoViewWithBen(stayer);
  }

  @Test
  void soDoesOneThatWasAloneOnlyForAMoment() {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    field.cut((one, _) -> one == cho);
    field.awaitView(Promised.SPLIT_US, List.of(cho));
    ana.revoke(ben);
    field.run(2 * SECOND);

    meetBenFirst(List.of(cho));
  }

  @Test
  void evenIfItHadOnlyJustAskedAboutHim() {
    field.broadcasts = true;
    ana.start();
    ben.start(ana).join(GROUP);
    Machine cho = field.add("cho", "camp").start(ana).join(GROUP);
    field.awaitView(Promised.HEAL_US, List.of(ben, cho));
    field.cut((one, _) -> one == cho);
    ana.revoke(ben);
    field.run(Promised.SPLIT_US);

    cho.forgetEvents();
    field.cut((one, other) -> one == ana && other == cho);
    field.await(Promised.HEAL_US, "ben hears cho", () -> answersBen(cho));
    field.run(LAG_US);

    assertNoViewWithBen(cho);
  }

  /** H10: ben belongs, is in no view, and asks cho's store for kept messages. */
  @Test
  void aDeviceThatFetchesFromOutsideTheViewIsVettedToo() {
    Machine cho = field.add("cho", "camp");
    form(List.of(cho));
    ben.leave(GROUP);
    List<Bulk.Outsider> outsiders = new ArrayList<>();
    List<byte[]> heeded = new ArrayList<>();
    Bulk store = cho.engine().bulk();
    store.listen(
        new Bulk.Listener() {
          @Override
          public void onNeighbours(String group, Bulk.View view, List<Neighbour> all) {}

          @Override
          public void onPiece(String group, long neighbour, byte[] piece) {
            heeded.add(piece);
          }

          @Override
          public void onOutsiders(String group, boolean isMember, List<Bulk.Outsider> all) {
            outsiders.addAll(all);
          }
        });
    store.open(GROUP);
    field.cut((one, _) -> one == cho);
    revokeBen();
    field.cut((one, _) -> one == ana);
    field.run(2 * Promised.HEAL_US);
    byte[] piece = {3, 1, 0, 1};
    store.send(GROUP, outsiders.getLast().neighbour().id(), 0, List.of(piece));
    field.run(LAG_US / 3);

    ben.say(cho, new StoreFrame(GROUP, piece));
    field.run(LAG_US / 9);

    assertThat(heeded).as("heeded while ana may yet answer").isEmpty();
    field.await(Promised.SPLIT_US, "nobody knows better", () -> !heeded.isEmpty());
  }

  private void form(List<Machine> others) {
    ana.start().join(GROUP);
    ben.start(ana).join(GROUP);
    others.forEach(each -> each.start(ben).join(GROUP));
    field.run(30 * SECOND);
    field.awaitView(0, field.machines);
  }

  private Machine[] othersThan(Machine one) {
    return field.machines.stream().filter(each -> each != one).toArray(Machine[]::new);
  }

  private void revokeBen() {
    field.run(15 * SECOND);
    ana.revoke(ben);
    field.run(15 * SECOND);
  }

  private void meetBenFirst(List<Machine> back) {
    meetBenFirst(back, LAG_US);
  }

  private void meetBenFirst(List<Machine> back, long lagUs) {
    back.forEach(Machine::forgetEvents);
    field.cut((one, other) -> one == ana && back.contains(other));
    field.await(Promised.HEAL_US, "ben hears them", () -> back.stream().anyMatch(this::answersBen));
    field.run(lagUs);
    field.heal();

    field.awaitView(Promised.HEAL_US, Stream.concat(Stream.of(ana), back.stream()).toList());
    back.forEach(AskBeforeTrustTest::assertNoViewWithBen);
  }

  private static void assertNoViewWithBen(Machine machine) {
    assertThat(machine.all(Event.View.class))
        .flatMap(Event.View::members)
        .as("views with ben")
        .noneMatch(member -> member.startsWith("ben"));
  }

  private boolean answersBen(Machine machine) {
    return ben.status().peers().stream()
        .anyMatch(peer -> peer.name().equals(machine.name) && peer.reach() == Status.Reach.UP);
  }
}
