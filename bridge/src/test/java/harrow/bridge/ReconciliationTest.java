package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Send;
import harrow.testing.OpenBug;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three bridges whose clocks began years apart. The test plays the group {@code g}. */
class ReconciliationTest {
  private record Sent(Send send, CompletableFuture<Outcome> outcome) {}

  private final Deque<Sent> sent = new ArrayDeque<>();

  /** The true time of each send's date, which the nodes tell each bridge on its own clock. */
  private final Map<Payload, Long> datesMs = new IdentityHashMap<>();

  private final Peer ana = new Peer("ana", 0);
  private final Peer ben = new Peer("ben", 1L << 36);
  private final Peer cho = new Peer("cho", -1L << 36);
  private final List<Peer> all = List.of(ana, ben, cho);
  private long nowMs;
  private int views;
  private int seq;

  ReconciliationTest() {
    view(ana, ben, cho);
    sent.clear();
    publish("4.2", ana, ben, cho);
    view(ana, ben);
    view(cho);
    deliverAll(ana, ben);
  }

  @Test
  void aValueThatOneSideMissedReplacesItsStaleOne() {
    publish("9.9", ana, ben);
    heal();
    assertThat(all).allMatch(peer -> peer.serves("9.9"));
  }

  @Test
  void whenBothSidesPublishedTheLaterWins() {
    publish("5.0", ana, ben);
    publish("6.0", ana, ben);
    publish("7.0", cho);
    heal();
    assertThat(all).allMatch(peer -> peer.serves("7.0"));
  }

  @Test
  void aClearedTopicStaysClear() {
    publish("", cho);
    heal();
    assertThat(all).allMatch(Peer::serves);
  }

  @Test
  void whatIsPublishedAfterTheHealBeatsWhatIsSentAgain() {
    publish("9.9", cho);
    view(ana, ben, cho);
    publish("1.0", ana, ben, cho);
    deliverAll(ana, ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("1.0"));
  }

  /** Ben's clock makes his value younger than Cho's, or older, while Ana's says the opposite. */
  @ParameterizedTest
  @ValueSource(ints = {-3000, 3000})
  void bridgesAgreeThoughTheirClocksOrderTheValuesDifferently(int driftMs) {
    publish(driftMs < 0 ? "5.0" : "6.0", driftMs < 0 ? new Peer[] {ana, ben} : new Peer[] {cho});
    publish(driftMs < 0 ? "6.0" : "5.0", driftMs < 0 ? new Peer[] {cho} : new Peer[] {ana, ben});
    ben.offsetMs += driftMs;
    view(cho, ana, ben);
    deliverAll(cho, ana, ben);
    assertThat(all).allMatch(peer -> peer.serves(driftMs < 0 ? "6.0" : "5.0"));
  }

  /** A busy node refuses bulk first. Three digests come before the two values. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void whatTheNodeRefusesIsSentAgain(int refusedFrom) {
    publish("9.9", ana, ben);
    view(ana, ben, cho);
    for (int i = 0; i < refusedFrom; i++) {
      deliverNext(ana, ben, cho);
    }
    for (Sent next; (next = sent.poll()) != null; ) {
      next.outcome().complete(new Outcome.Refused("too many sends are waiting"));
    }

    deliver(new Payload.Text("one of those that kept the node busy"), ana, ben, cho);
    deliverAll(ana, ben, cho);

    assertThat(all).allMatch(peer -> peer.serves("9.9"));
  }

  /** Cho is behind a thin uplink, or has a long flush, and sees the round begin 4 s after Ana. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLaterWinsThoughTheBridgesSeeTheRoundBeginSecondsApart(boolean byAsk) {
    deliver(ana.publishes("open"), ana);
    nowMs += 1000;
    deliver(cho.publishes("shut"), cho);
    if (byAsk) {
      view(ana, cho);
      sent.clear();
      comeLate(cho, ana);
      Event.Message ask = deliver(sent.remove().send().payload(), ana);
      nowMs += 4000;
      cho.reads(ask);
    } else {
      view(ana);
      List<Member> both = List.of(ana.me, cho.me);
      for (Peer peer : List.of(ana, cho)) {
        nowMs += 4000;
        peer.view = "far";
        peer.broker.on(new Event.View("g", "far", peer.me, both, both, "key", 1));
      }
    }
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aBridgeThatHadNothingLearnsTheValue() {
    Peer dev = new Peer("dev", 0);
    view(ana, dev);
    deliverAll(ana, dev);
    assertThat(dev.serves("4.2")).isTrue();
  }

  @Test
  void bridgesThatAgreeSendOnlyTheirDigests() {
    publish("9.9", ana, ben);
    heal();
    view(ana, ben, cho);
    assertThat(deliverAll(ana, ben, cho)).isEqualTo(3);
  }

  @Test
  void aBridgeThatComesLateIntoAViewKeepsItsValues() {
    view(ana);
    comeLate(cho, ana);
    deliverAll(cho);
    assertThat(cho.serves("4.2")).isTrue();
  }

  @Test
  void aBridgeThatComesLateIntoAViewLearnsWhatItMissed() {
    view(ana, ben);
    deliverAll(ana, ben);
    publish("9.9", ana, ben);
    comeLate(cho, ana);
    deliverAll(ana, ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("9.9"));
  }

  /** The others are at any step of their own comparison: two digests, then two values. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aBridgeThatComesLateIntoAViewBringsWhatTheOthersMissed(int steps) {
    publish("5.0", ben);
    publish("9.9", cho);
    view(ana, ben);
    for (int i = 0; i < steps; i++) {
      deliverNext(ana, ben);
    }
    nowMs += 60_000;
    comeLate(cho, ana);
    deliverAll(ana, ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("9.9"));
  }

  @Test
  void aValueThatWasReadLateDoesNotBeatTheOneThatReplacedIt() {
    heal();
    Event.Message open = publish("open", ana, cho);
    view(ana, cho);
    deliverAll(ana, cho);
    publish("shut", ana, cho);
    nowMs += 5000;
    ben.reads(open);
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norDoesItHoweverManyViewsHavePassed() {
    heal();
    Event.Message open = deliver(ana.publishes("open"), ana);
    for (int i = 0; i < 100; i++) {
      view(ana);
      deliver(ana.publishes("shut"), ana);
    }
    nowMs += 5000;
    ben.reads(open);
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norAtABridgeThatOnlyHeardOfTheReplacement() {
    Event.Message open = publish("open", ana);
    view(ana);
    publish("shut", ana);
    view(ana, cho);
    deliverAll(ana, cho);
    ben.reads(open);
    view(ben, cho);
    deliverAll(ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aValueThatWasReadLateDoesNotBeatALaterOneOfAnotherSide() {
    Event.Message open = deliver(ana.publishes("open"), ana);
    benReadsItAfterChoShutsAndTheyMeet(open);
    assertThat(List.of(ben, cho)).allMatch(peer -> peer.serves("shut"));
  }

  /** Ana's send ended unknown, though Ben delivered it, and so she sends it again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondCopyDoesNotBeatTheValueThatReplacedTheFirst(boolean afterTheHeal) {
    Payload open = ana.publishes("open");
    deliver(open, ben);
    deliver(ben.publishes("shut"), ben);
    view(ana);
    if (afterTheHeal) {
      view(ana, ben);
      deliver(open, ana, ben);
    } else {
      deliver(open, ana);
      view(ana, ben);
    }
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aBridgeThatStoodStillAcrossAHealDoesNotTakeItsValueForOlder() {
    deliver(ben.publishes("open"), ben);
    nowMs += 5000;
    deliver(cho.publishes("shut"), cho);
    readTheHealLate(cho, ben);
    assertThat(List.of(ben, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norDoesItTakeAnothersValueForYounger() {
    Peer dev = new Peer("dev", 0);
    deliver(ben.publishes("open"), ben);
    nowMs += 5000;
    deliver(cho.publishes("shut"), cho);
    readTheHealLate(dev, ben);
    assertThat(dev.serves("open")).isTrue();
    view(dev, cho);
    deliverAll(dev, cho);
    assertThat(List.of(dev, cho)).allMatch(peer -> peer.serves("shut"));
  }

  /** Ana's node holds two values across the heal, and delivers them at any step of the round. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aValueThatWaitedAtItsNodeDoesNotBeatALaterOne(int steps) {
    List<Payload> held = List.of(ana.publishes("half"), ana.publishes("open"));
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    view(ana, cho);
    for (int i = 0; i < steps; i++) {
      deliverNext(ana, cho);
    }
    held.forEach(payload -> deliver(payload, ana, cho));
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut"));
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  /** Another view ends the round at any step, and whatever was still to be sent in it is lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void norIfTheRoundIsCutShort(int steps) {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho, ben);
    view(ben, ana, cho);
    deliver(held, ben, ana, cho);
    for (int i = 0; i < steps; i++) {
      deliverNext(ben, ana, cho);
    }
    sent.clear();
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norIfItsBridgeOnceStoodStillAndAsksForAnotherRound() {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    ana.broker.tick();
    view(ana, cho);
    deliver(held, ana, cho);
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void butItBeatsAnEarlierOne() {
    deliver(cho.publishes("open"), cho);
    Payload held = ana.publishes("shut");
    nowMs += 8000;
    view(ana, cho);
    deliver(held, ana, cho);
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void ifTheBridgeThatSpeaksForADigestStopsAnotherTakesOver() {
    publish("9.9", ana, ben);
    view(ana, ben, cho);
    all.forEach(peer -> peer.broker.tick());
    for (int digests = 0; digests < 3; digests++) {
      deliverNext(ana, ben, cho);
    }
    assertThat(sent.remove().send().payload().toString()).contains("9.9");
    deliverAll(ben, cho);

    int takenOver = 0;
    for (long endMs = nowMs + 60_000; nowMs < endMs; nowMs += Clocks.TICK_MS) {
      List.of(ben, cho).forEach(peer -> peer.broker.tick());
      takenOver += deliverAll(ben, cho);
    }

    assertThat(cho.serves("9.9")).isTrue();
    assertThat(takenOver).isOne();
  }

  @Test
  void andItBeatsOneThatItReplacedHoweverYoungThatSeems() {
    Payload open = ana.publishes("open");
    Payload held = ana.publishes("shut");
    nowMs += 8000;
    view(ben);
    deliver(open, ben);
    view(ana, ben);
    deliver(held, ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  /** The will waits behind a backlog, while its client is already back at Ben's bridge. */
  @Test
  void aWillDoesNotReplaceWhatWasPublishedElsewhereAfterItFellDue() {
    heal();
    nowMs += 60_000;
    Payload will = ana.isStoppedWithAWill("gone");
    nowMs -= 900; // Publishing takes a second, so it comes 100 ms after the will.
    deliver(ben.publishes("here"), ana, ben);
    deliver(will, ana, ben);
    assertThat(ana.broker.stop()).as("whether all has gone out").isFalse();
    deliverAll(ana, ben);
    assertThat(ana.broker.stop()).isTrue();
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("here"));
  }

  @Test
  void norIfItGoesOutLateInTheStop() {
    heal();
    Payload will = ana.isStoppedWithAWill("gone");
    nowMs -= 900;
    deliver(ben.publishes("here"), ana, ben);
    nowMs += 7000;
    deliver(will, ana, ben);
    assertThat(ana.broker.isOutOfTime()).isFalse();
    assertThat(sent).map(each -> each.send().priority()).containsExactly(Priority.URGENT);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("here"));
  }

  @Test
  void norIfTheOtherBridgeSawTheViewAMomentLater() {
    List<Member> both = List.of(ana.me, ben.me);
    for (Peer peer : List.of(ana, ben)) {
      nowMs += 300;
      peer.view = "far";
      peer.broker.on(new Event.View("g", "far", peer.me, both, both, "key", 1));
    }
    deliverAll(ana, ben);
    Payload will = ana.isStoppedWithAWill("gone");
    nowMs -= 900;
    deliver(ben.publishes("here"), ana, ben);
    deliver(will, ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("here"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWillThatCannotGoOutIsKeptOnlyIfItIsTheLater(boolean isLater) {
    Payload before = ben.publishes("here");
    nowMs += 3000;
    ana.dialsWithAWill("gone").close();
    Sent will = sent.remove();
    deliver(isLater ? before : ben.publishes("here"), ana, ben);
    ana.broker.on(new Event.Left("g", Event.Left.SHUTDOWN, true));
    will.outcome().complete(new Outcome.Refused("the node is stopping"));
    heal();
    assertThat(all).allMatch(peer -> peer.serves(isLater ? "gone" : "here"));
  }

  /** Its client has given up on the paused bridge, and gone to Ben's. */
  @Test
  void aWillThatFellDueWhileItsBridgeWasPausedGivesWayToWhatCameMeanwhile() {
    EmbeddedChannel client = ana.dialsWithAWill("gone");
    ana.broker.tick();
    nowMs += 5000;
    Event.Message here = deliver(ben.publishes("here"), ben);
    nowMs += 5000;
    ana.broker.tick();
    client.close();
    ana.reads(here);
    deliver(sent.remove().send().payload(), ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("here"));
  }

  @Test
  void butItReplacesWhatWasPublishedBefore() {
    heal();
    deliver(ben.publishes("here"), ana, ben);
    nowMs += 1;
    deliver(ana.isStoppedWithAWill("gone"), ana, ben);
    assertThat(deliverAll(ana, ben)).isZero();
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("gone"));
  }

  /** They wait through a pause and a heal, or only behind a backlog. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valuesThatWaitedDoNotBeatOneThatWasPublishedLaterInTheSameView(boolean acrossAView) {
    List<Payload> held = List.of(ana.publishes("half"), ana.publishes("open"));
    nowMs += 8000;
    if (acrossAView) {
      view(ana, ben);
      deliverAll(ana, ben);
    }
    deliver(ben.publishes("shut"), ana, ben);
    for (Payload payload : held) {
      deliver(payload, ana, ben);
      deliverAll(ana, ben);
    }
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  /** The next view brings Cho, with a value from between the two or after both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfTheViewEndsBeforeTheUndoing(boolean choIsLast) {
    Payload held = ana.publishes("open");
    nowMs += 4000;
    deliver(cho.publishes("half"), cho);
    nowMs += 4000;
    deliver(ben.publishes("shut"), ana, ben);
    deliver(held, ana, ben);
    sent.remove().outcome().complete(new Outcome.Unknown());
    if (choIsLast) {
      nowMs += 4000;
      deliver(cho.publishes("last"), cho);
    }
    heal();
    assertThat(all).allMatch(peer -> peer.serves(choIsLast ? "last" : "shut"));
    view(ana, ben, cho);
    assertThat(deliverAll(ana, ben, cho)).as("digests alone").isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfTheNodeRefusesTheUndoing(boolean roundEnds) {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(ben.publishes("shut"), ana, ben);
    deliver(held, ana, ben);
    Sent undoing = sent.remove();
    if (roundEnds) {
      comeLate(new Peer("dev", 0), ana);
      deliverNext(ana, ben);
    }
    undoing.outcome().complete(new Outcome.Refused("too many sends are waiting"));
    nowMs += 1000;
    ana.broker.tick();
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norIfTheirBridgeIsKilledBeforeTheUndoing() {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(ben.publishes("shut"), ana, ben);
    deliver(held, ana);
    sent.clear();
    deliver(held, ben);
    idle(ben);
    assertThat(ben.serves("shut")).as("the later value is served").isTrue();
  }

  @Test
  void norIfTheLaterOnesBridgeIsGoneTooAndTheViewEnds() {
    heal();
    List<Payload> held = List.of(ana.publishes("half"), ana.publishes("open"));
    nowMs += 8000;
    deliver(ben.publishes("shut"), ben, cho);
    held.forEach(payload -> deliver(payload, cho));
    view(cho);
    idle(cho);
    assertThat(cho.serves("shut")).isTrue();
  }

  /** Ana has or has not read her own value by then. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfTheirBridgeIsPutOutBeforeTheUndoingAndComesBack(boolean read) {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(ben.publishes("shut"), ana, ben);
    deliver(held, read ? new Peer[] {ana, ben} : new Peer[] {ben});
    sent.clear();
    ana.broker.on(new Event.Left("g", Event.Left.SLOW, false));
    heal();
    idle(ana, ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  /** Ana's clock has stood still, and she has yet to read the value that came before hers. */
  @Test
  void aBridgeThatIsStillThereHasTheLastWordOnItsOwnValue() {
    nowMs += 10_000;
    ana.offsetMs -= 4000;
    Payload open = ben.publishes("open");
    Payload shut = ana.publishes("shut");
    deliver(open, ana, ben);
    deliver(shut, ana, ben);
    idle(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void andIfItIsGoneItsValueStillBeatsTheOneThatItHadSeen() {
    nowMs += 10_000;
    ana.offsetMs -= 4000;
    deliver(ben.publishes("open"), ana, ben);
    deliver(ana.publishes("shut"), ben);
    idle(ben);
    assertThat(ben.serves("shut")).isTrue();
  }

  /** Dev is killed at any step, and all that it had yet to send is lost. */
  @Test
  void wheneverABridgeDiesInABacklogTheLastValueThatWasDeliveredWins() {
    Random random = new Random(1);
    heal();
    for (int last = 1009; last < 3000; last += 10) {
      Peer dev = new Peer("dev", random.nextInt());
      List<Peer> peers = List.of(dev, ana, ben);
      Peer[] side = {ana, ben, dev};
      view(side);
      deliverAll(side);
      List<Queue<Payload>> backlogs =
          List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
      Map<Payload, Integer> values = new IdentityHashMap<>();
      for (int value = last - 9; value <= last; value++) {
        int at = random.nextInt(3);
        Payload payload = peers.get(at).publishes("" + value);
        backlogs.get(at).add(payload);
        values.put(payload, value);
        nowMs += 1000;
      }
      int latest = 0;
      int dies = random.nextInt(20);
      for (int step = 0; step <= dies || !backlogs.stream().allMatch(Queue::isEmpty); step++) {
        int at = random.nextInt(4);
        if (step == dies) {
          side = new Peer[] {ana, ben};
          backlogs.getFirst().clear();
          sent.removeIf(each -> dev.sends.contains(each));
        } else if (at == 3 && !sent.isEmpty()) {
          deliverNext(side);
        } else if (at < 3 && backlogs.get(at).poll() instanceof Payload next) {
          latest = Math.max(latest, values.get(next));
          deliver(next, side);
        }
      }
      idle(side);
      String expected = "" + latest;
      assertThat(side).as(expected).allMatch(peer -> peer.serves(expected));
    }
  }

  /** To Ben this looks like a wait. Each freeze is too short to end the view. */
  @Test
  void aValueFromABridgeWhoseClockStoodStillIsNotTakenForOneThatWaited() {
    deliver(ana.publishes("open"), ana, ben);
    for (int freezes = 0; freezes < 5; freezes++) {
      nowMs += 2000;
      ana.offsetMs -= 800;
    }
    deliver(ben.publishes("half"), ana, ben);
    deliver(ana.publishes("shut"), ana, ben);
    idle(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoValuesThatABacklogDisplacedTheLaterIsRestored(boolean sameBridge) {
    heal();
    List<Payload> backlog = List.of(ben.publishes("old1"), ben.publishes("old2"));
    nowMs += 5000;
    deliver(ana.publishes("open"), ana, ben, cho);
    nowMs -= 800;
    Payload shut = (sameBridge ? ana : cho).publishes("shut");
    for (Payload payload : List.of(backlog.get(0), shut, backlog.get(1))) {
      deliver(payload, ana, ben, cho);
    }
    deliverAll(ana, ben, cho);
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void howeverTheBacklogsOfThreeBridgesInterleaveTheLastValueWins(boolean viewsEnd) {
    Random random = new Random(1);
    heal();
    for (int last = 1009; last < 9000; last += 10) {
      List<Queue<Payload>> backlogs =
          List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
      for (int value = last - 9; value <= last; value++) {
        int at = random.nextInt(3);
        backlogs.get(at).add(all.get(at).publishes("" + value));
        nowMs += 1000;
      }
      while (!sent.isEmpty() || !backlogs.stream().allMatch(Queue::isEmpty)) {
        int at = random.nextInt(4);
        if (viewsEnd && random.nextInt(20) == 0) {
          sent.clear();
          view(ana, ben, cho);
        } else if (at == 3 && !sent.isEmpty()) {
          deliverNext(ana, ben, cho);
        } else if (at < 3 && !backlogs.get(at).isEmpty()) {
          deliver(backlogs.get(at).remove(), ana, ben, cho);
        }
      }
      String expected = "" + last;
      assertThat(all).as(expected).allMatch(peer -> peer.serves(expected));
    }
  }

  /** Nothing has been said in the view, so its next number is still 1. */
  @Test
  void aBridgeThatStartsInAQuietViewDoesNotTakeThatForItsBeginning() {
    Peer dev = new Peer("dev", 0);
    view(ana, ben);
    sent.clear();
    nowMs += 60_000;
    deliver(cho.publishes("open"), cho);
    nowMs += 10_000;
    dev.view = ana.view;
    dev.broker.on(
        new Event.View("g", ana.view, ben.me, List.of(ana.me, ben.me), List.of(), "key", 1));
    deliver(dev.publishes("shut"), ana, ben, dev);
    deliverAll(ana, ben, dev);
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aBridgeThatOnceStoodStillStillTakesAnUndoing() {
    Peer dev = new Peer("dev", 0);
    view(dev);
    dev.broker.tick();
    nowMs += 2000;
    dev.broker.tick();
    view(ana, ben, dev);
    sent.clear();
    Payload held = ana.publishes("open");
    nowMs += 5000;
    deliver(ben.publishes("shut"), ana, ben, dev);
    deliver(held, ana, ben, dev);
    deliverAll(ana, ben, dev);
    assertThat(List.of(ana, ben, dev)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aBacklogDoesNotBeatTheLaterValueByWhichABridgeJoins() {
    Peer dev = new Peer("dev", 0);
    Payload held = ana.publishes("open");
    nowMs += 5000;
    Payload shut = dev.publishes("shut");
    comeLate(dev, ana);
    deliverNext(ana, ben, dev);
    deliver(shut, ana, ben, dev);
    deliver(held, ana, ben, dev);
    deliverAll(ana, ben, dev);
    assertThat(List.of(ana, ben, dev)).allMatch(peer -> peer.serves("shut"));
  }

  /** Ana's second value waits at her bridge until the first is confirmed. */
  @Test
  void norIfItWaitedAtItsBridgeAndIsTheFirstThatThisOneHearsFromThere() {
    Peer dev = new Peer("dev", 0);
    String opening = "330f" + "0007" + hex("g/level");
    var _ = ana.dials(opening + "0001" + hex("half") + opening + "0002" + hex("open"));
    Sent first = sent.remove();
    deliver(first.send().payload(), ana, ben);
    nowMs += 5000;
    Payload shut = dev.publishes("shut");
    nowMs += 2000;
    first.outcome().complete(new Outcome.Stable(ana.view, seq, List.of()));
    Payload held = sent.remove().send().payload();
    comeLate(dev, ana);
    deliver(held, ana, ben, dev);
    deliver(shut, ana, ben, dev);
    deliverAll(ana, ben, dev);
    assertThat(List.of(ana, ben, dev)).allMatch(peer -> peer.serves("shut"));
  }

  /** Dev has no reading of Ana's clock yet, and has shared no round with her value. */
  @Test
  void norIfItsValueIsTheFirstThatThisBridgeHearsOfItsAuthor() {
    aBacklogMeetsAJoinThatTakes(2000);
  }

  /** In an old view, the nodes cannot tell a wait in the network from the drift of a clock. */
  @Test
  void aValueThatWaitedInTheNetworkIsDatedByItsBridgesEarlierStamps() {
    Payload open = ana.publishes("open");
    itReachesBenAfterChoShutsAndTheyMeet(open);
    deliverAll(ben, cho);
    assertThat(List.of(ben, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void andThoughItsBridgeHadPublishedNothingForADay() {
    for (int s = 0; s < 24 * 3600; s++) {
      nowMs += 1000;
      ana.broker.tick();
      ben.broker.tick();
      cho.broker.tick();
      sent.removeIf(each -> each.send().view().equals(Optional.of(cho.view)));
      deliverAll(ana, ben);
    }
    assertThat(ana.sends).hasSizeLessThan(60);
    aValueThatWaitedInTheNetworkIsDatedByItsBridgesEarlierStamps();
  }

  @Test
  @OpenBug(id = "B131", failsWith = "the later value is served")
  void andThoughThereAreNone() {
    Payload open = new Peer("dev", 0).publishes("open");
    itReachesBenAfterChoShutsAndTheyMeet(open);
    idle(ben, cho);
    assertThat(cho.serves("shut")).as("the later value is served").isTrue();
  }

  /** Dev's node was paused, which its bridge cannot know. */
  @Test
  void aValueThatWasSentAgainIsNotTakenForYoungerWhereTheRoundWasReadLate() {
    Peer dev = new Peer("dev", 0);
    view(dev);
    sent.clear();
    deliver(ben.publishes("open"), ben);
    nowMs += 3000;
    deliver(cho.publishes("shut"), cho);
    view(ana, ben);
    List<Event.Message> unread = new ArrayList<>();
    while (sent.poll() instanceof Sent next) {
      unread.add(deliver(next.send().payload(), ana, ben));
    }
    nowMs += 8000;
    dev.broker.on(
        new Event.View("g", ben.view, dev.me, List.of(ben.me, dev.me), List.of(), "key", 1));
    unread.forEach(dev::reads);
    sent.clear();
    assertThat(dev.serves("open")).isTrue();
    view(dev, cho);
    deliverAll(dev, cho);
    assertThat(List.of(dev, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norIfThatJoinIsQuick() {
    aBacklogMeetsAJoinThatTakes(500);
  }

  private void aBacklogMeetsAJoinThatTakes(long joinMs) {
    Peer dev = new Peer("dev", 0);
    Payload held = ana.publishes("open");
    nowMs += 5000;
    Payload shut = dev.publishes("shut");
    nowMs += joinMs;
    comeLate(dev, ana);
    deliver(held, ana, ben, dev);
    deliver(shut, ana, ben, dev);
    deliverAll(ana, ben, dev);
    assertThat(ben.serves("shut")).as("the later value is served").isTrue();
  }

  @Test
  void theValueByWhichABridgeJoinsBeatsTheOneJustBeforeThoughItSeesTheViewLater() {
    Peer dev = new Peer("dev", 0);
    deliver(ana.publishes("open"), ana, ben);
    nowMs -= 950;
    Payload shut = dev.publishes("shut");
    view(ana, ben);
    nowMs += 300;
    dev.view = ana.view;
    dev.broker.on(
        new Event.View("g", ana.view, dev.me, List.of(ana.me, dev.me), List.of(), "key", 1));
    deliver(shut, ana, ben, dev);
    dev.offsetMs += 300;
    deliverNext(ana, ben, dev);
    deliverNext(ana, ben, dev);
    deliverAll(ana, ben, dev);
    assertThat(List.of(ana, ben, dev)).allMatch(peer -> peer.serves("shut"));
  }

  /** Rounds are cut short, and bridges come late into views. */
  @Test
  void afterAnyHistoryOfSplitsTheLastValueWinsEverywhere() {
    Random random = new Random(1);
    String last = "4.2";
    for (int step = 1000; step < 9000; step++) {
      List<Peer> some = new ArrayList<>(all);
      Collections.shuffle(some, random);
      Peer[] side = some.subList(0, 1 + random.nextInt(3)).toArray(Peer[]::new);
      sent.clear();
      Payload value = random.nextBoolean() ? side[0].publishes(last = "" + step) : null;
      view(side);
      if (side.length < 3 && random.nextInt(4) == 0) {
        comeLate(some.getLast(), side[0]);
        side = Stream.concat(Stream.of(side), Stream.of(some.getLast())).toArray(Peer[]::new);
      }
      for (int i = random.nextInt(6); i > 0 && !sent.isEmpty(); i--) {
        deliverNext(side);
      }
      if (value != null) {
        deliver(value, side);
      }
      for (int i = random.nextInt(4); i > 0 && !sent.isEmpty(); i--) {
        deliverNext(side);
      }
      if (step % 7 == 0) {
        sent.clear();
        heal();
        String expected = last;
        assertThat(all).as("step %d", step).allMatch(peer -> peer.serves(expected));
      }
    }
  }

  @Test
  void aValueThatWaitedLosesThoughTheLaterOnesBridgeIsGoneAndTheRoundIsCutShort() {
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho, ben);
    view(ana, ben);
    deliver(held, ana, ben);
    sent.clear();
    view(ana, ben);
    deliverAll(ana, ben);
    assertThat(ben.serves("shut")).as("the later value is served").isTrue();
  }

  @Test
  void aValueThatWasReadLateLosesThoughItBoreItsBridgesFirstStampInTheView() {
    view(ana, ben);
    sent.clear();
    Event.Message open = deliver(ana.publishes("open"), ana);
    benReadsItAfterChoShutsAndTheyMeet(open);
    assertThat(cho.serves("shut")).as("the later value is served").isTrue();
  }

  @Test
  void aValueThatWasDroppedForRoomDoesNotLetTheOneBeforeItBack() {
    publish("9.9", ana);
    String large = "{\"mqtt\":\"g/%d\",\"text\":\"%s\",\"retain\":true}";
    for (int i = 0; i < 150; i++) {
      deliver(new Payload.Text(large.formatted(i, "x".repeat(60_000))), ana);
    }
    view(cho, ana);
    deliverAll(cho, ana);
    boolean isBack =
        ana.broker.retained("g/level").stream()
            .anyMatch(kept -> new String(kept.body(), UTF_8).equals("4.2"));
    assertThat(isBack).as("the replaced value is served").isFalse();
  }

  @Test
  void norDoesTheOtherSideGoOnServingIt() {
    publish("9.9", ana);
    fill("g", ana, 150);
    view(cho, ana);
    deliverAll(cho, ana);
    assertThat(cho.broker.retained("g/level")).isEmpty();
    assertThat(cho.broker.retained("g/#"))
        .hasSizeGreaterThan(130)
        .map(Publication::topic)
        .hasSameElementsAs(ana.broker.retained("g/#").stream().map(Publication::topic).toList());
    view(cho, ana);
    assertThat(deliverAll(cho, ana)).as("digests alone").isEqualTo(2);
  }

  /** Each new bridge has its values from the one before, and never drops any itself. */
  @Test
  void norDoesItComeBackOnceTheBridgeThatDroppedItIsGone() {
    nowMs += 5000;
    publish("9.9", ana);
    fill("g", ana, 150);
    Peer dev = new Peer("dev", 0);
    view(ana, dev);
    deliverAll(ana, dev);
    Peer eve = new Peer("eve", 0);
    view(dev, eve);
    deliverAll(dev, eve);
    view(eve, cho);
    deliverAll(eve, cho);
    for (Peer peer : List.of(eve, cho)) {
      assertThat(peer.broker.retained("g/level")).isEmpty();
      assertThat(peer.broker.retained("g/#")).hasSizeGreaterThan(130);
    }
  }

  @Test
  void aHorizonThatIsPassedBackDoesNotCreepForward() {
    fill("g", ana, 150);
    int held = ana.broker.retained("g/#").size();
    for (int i = 0; i < 3; i++) {
      view(ana, cho);
      deliverAll(ana, cho);
      cho.offsetMs -= 300;
      deliver(cho.publishes("news"), cho);
    }
    assertThat(ana.broker.retained("g/#")).hasSizeGreaterThanOrEqualTo(held);
  }

  @Test
  void valuesThatHaveExpiredDoNotPushALiveOneOut() {
    String photo = "{\"mqtt\":\"g/%d\",\"text\":\"%s\",\"retain\":true,\"expiry_s\":1}";
    for (int i = 0; i < 150; i++) {
      nowMs += 100;
      deliver(new Payload.Text(photo.formatted(i, "x".repeat(60_000))), ana);
    }
    nowMs += 2000;
    assertThat(ana.serves("4.2")).isTrue();
  }

  /** Cho was away, and Dev is new. */
  @Test
  void norDoTopicsThatWereCleared() {
    clearMany(ana, ben);
    Peer dev = new Peer("dev", 0);
    view(ana, ben, cho, dev);
    deliverAll(ana, ben, cho, dev);
    assertThat(List.of(ana, ben, cho, dev)).allMatch(peer -> peer.serves("4.2"));
  }

  /** Dev has only heard that clearings were forgotten. */
  @Test
  void andAValueStaysClearedThoughThatIsForgotten() {
    publish("", ana);
    clearMany(ana);
    Peer dev = new Peer("dev", 0);
    view(ana, dev);
    deliverAll(ana, dev);
    view(cho, dev);
    deliverAll(cho, dev);
    assertThat(List.of(cho, dev)).allMatch(Peer::serves);
  }

  @Test
  void norDoTheyCostTheOtherSideWhatItPublishedInTheSplit() {
    deliver(cho.publishes("shut"), cho);
    nowMs += 1000;
    deliver(new Payload.Text("{\"mqtt\":\"g/config\",\"text\":\"42\",\"retain\":true}"), cho);
    clearMany(ana);
    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut", "42"));
  }

  @Test
  void norIfThatSidesBridgeWasOutOfTheGroupMeanwhile() {
    deliver(cho.publishes("shut"), cho);
    cho.broker.on(new Event.Left("g", "shutdown", true));
    view(cho);
    deliverAll(cho);
    clearMany(ana);
    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void norIfTheSidesHaveNeverMet() {
    Peer dev = new Peer("dev", 0);
    view(dev);
    deliverAll(dev);
    deliver(dev.publishes("shut"), dev);
    clearMany(ana);
    view(ana, dev);
    deliverAll(ana, dev);
    assertThat(List.of(ana, dev)).allMatch(peer -> peer.serves("shut"));
  }

  /** Ana had not seen it, so only the clearing's date could beat it. */
  @Test
  void aForgottenClearingBeatsWhatTheOtherSideSetEarlierInTheSplit() {
    deliver(cho.publishes("shut"), cho);
    nowMs += 5000;
    publish("", ana);
    clearMany(ana);
    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(cho.serves()).as("it stays cleared").isTrue();
  }

  /** Ana may stop at any moment. */
  @Test
  void aBridgeThatMissedAClearingKeepsItsValuesUntilTheyHaveComeAgain() {
    heal();
    deliver(cho.publishes("shut"), ana, cho);
    splitsAfterChoHasSetAJob();
    healsAfterAnaHasClearedItAndMany();
    assertThat(cho.broker.retained("g/level")).hasSize(1);
    while (!sent.isEmpty()) {
      deliverNext(ana, cho);
      assertThat(cho.broker.retained("g/level")).as("the value that nobody cleared").hasSize(1);
    }
  }

  /** It waited in its outbox, and a later value of the same bridge reached Ana first. */
  @Test
  void aValueThatWasOvertakenIsNotTakenForCleared() {
    heal();
    cho.dials("310c0008" + hex("g/config42")).finishAndReleaseAll();
    Payload waiting = sent.remove().send().payload();
    splitsAfterChoHasSetAJob();
    deliver(waiting, cho);
    deliverAll(cho);
    healsAfterAnaHasClearedItAndMany();
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("4.2", "42"));
  }

  /** Cho is cut off already, but Ana's view has yet to show it. */
  @Test
  void aClearingJustBeforeTheViewIsRememberedToo() {
    heal();
    deliver(job("due"), ana, cho);
    deliver(job(""), ana);
    nowMs += 4000;
    view(ana);
    clearMany(ana);
    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(List.of(ana, cho)).allMatch(peer -> peer.serves("4.2"));
  }

  @Test
  void aBridgeThatOnlyHeardOfAClearingRemembersItAsLong() {
    publish("", ana);
    nowMs += 60_000;
    Peer dev = new Peer("dev", 0);
    view(ana, dev);
    deliverAll(ana, dev);
    clearMany(dev);
    view(cho, dev);
    deliverAll(cho, dev);
    assertThat(List.of(cho, dev)).allMatch(Peer::serves);
  }

  @Test
  void aValueThatIsClearedWhileItWaitsToBeSentAgainStaysCleared() {
    deliver(job("due"), ana);
    Peer dev = new Peer("dev", 0);
    List<Member> both = List.of(ana.me, dev.me);
    for (Peer peer : List.of(ana, dev)) {
      peer.view = "grown";
      peer.broker.on(new Event.View("g", "grown", peer.me, both, List.of(ana.me, ben.me), "k", 1));
    }
    deliver(job(""), ana, dev);
    clearMany(ana, dev);
    deliverAll(ana, dev);
    assertThat(List.of(ana, dev)).allMatch(peer -> peer.serves("4.2"));
  }

  @Test
  void clearingsTakeNoRoomFromLiveValues() {
    fill("g", ana, 120);
    clearMany(ana);
    assertThat(ana.broker.retained("g/#").size()).isEqualTo(121);
  }

  /** Nothing tells Ana that this one, of all her clearings, will be needed. */
  @Test
  @OpenBug(id = "B188", failsWith = "it stays cleared")
  void aTopicThatBothSidesFirstSetInTheSplitStaysCleared() {
    deliver(job("due"), cho);
    nowMs += 5000;
    deliver(job("due"), ana);
    deliver(job(""), ana);
    clearMany(ana);
    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(cho.serves("4.2")).as("it stays cleared").isTrue();
  }

  private static Payload job(String text) {
    return new Payload.Text("{\"mqtt\":\"g/job\",\"text\":\"%s\",\"retain\":true}".formatted(text));
  }

  private void splitsAfterChoHasSetAJob() {
    nowMs += 1000;
    cho.dials("31080005672f6a6f6231").finishAndReleaseAll();
    deliver(sent.removeLast().send().payload(), ana, cho);
    for (Peer side : List.of(ana, cho)) {
      view(side);
      deliverAll(side);
    }
  }

  private void healsAfterAnaHasClearedItAndMany() {
    nowMs += 1000;
    deliver(new Payload.Text("{\"mqtt\":\"g/job\",\"text\":\"\",\"retain\":true}"), ana);
    clearMany(ana);
    view(ana, cho);
  }

  /** Ana has less room, so she has forgotten more. Her set would take long to send again. */
  @Test
  void aBridgeThatMissedNoClearingKeepsItsValues() {
    fill("h", ana, 10);
    deliver(new Payload.Text("{\"mqtt\":\"g/job\",\"text\":\"due\",\"retain\":true}"), ana, ben);
    deliver(new Payload.Text("{\"mqtt\":\"g/job\",\"text\":\"\",\"retain\":true}"), ana, ben);
    publish("4.3", ana, ben);
    clearMany(ana, ben);
    view(ana, ben);
    while (!sent.isEmpty()) {
      deliverNext(ana, ben);
      assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("4.3"));
    }
  }

  @Test
  void clearingsInOtherGroupsDoNotPushALiveValueOut() {
    fill("g", ana, 50);
    String clearing = "{\"mqtt\":\"%s/%d/%s\",\"text\":\"\",\"retain\":true}";
    for (int i = 0; i < 300; i++) {
      String group = "h" + i % 3;
      Payload payload = new Payload.Text(clearing.formatted(group, i, "x".repeat(50_000)));
      ana.broker.on(new Event.Message(group, ana.view, ++seq, ana.me, payload));
    }
    assertThat(ana.broker.retained("g/#")).hasSize(51);
  }

  private void clearMany(Peer... side) {
    String clearing = "{\"mqtt\":\"g/%d/%s\",\"text\":\"\",\"retain\":true}";
    for (int i = 0; i < 300; i++) {
      nowMs += 1000;
      deliver(new Payload.Text(clearing.formatted(i, "x".repeat(50_000))), side);
    }
  }

  @Test
  void aGroupThatRetainsLittleLosesNothingToOneThatRetainsMuch() {
    fill("h", ana, 150);
    assertThat(ana.serves("4.2")).isTrue();
  }

  private void fill(String group, Peer peer, int count) {
    String large = "{\"mqtt\":\"%s/%d\",\"text\":\"%s\",\"retain\":true}";
    for (int i = 0; i < count; i++) {
      nowMs += 10;
      Payload payload = new Payload.Text(large.formatted(group, i, "x".repeat(60_000)));
      peer.broker.on(new Event.Message(group, peer.view, ++seq, peer.me, payload));
    }
  }

  @Test
  void aBridgeThatJoinsOthersWhoRetainNothingSaysNothing() {
    view(new Peer("dev", 0), new Peer("eve", 0));
    assertThat(sent).isEmpty();
  }

  @Test
  void aSecondBridgeAtANodeThatIsAloneInAQuietViewLearnsTheValues() {
    Peer dev = new Peer("dev", 0);
    dev.view = cho.view;
    dev.broker.on(new Event.View("g", cho.view, cho.me, List.of(cho.me), List.of(), "key", 1));
    deliverAll(cho, dev);
    assertThat(dev.serves("4.2")).isTrue();
  }

  @Test
  void aBridgeThatStartsInTheMiddleOfAViewLearnsTheValues() {
    Peer dev = new Peer("dev", 0);
    comeLate(dev, ana);
    deliverAll(ana, ben, dev);
    assertThat(dev.serves("4.2")).as("the value is served").isTrue();
  }

  /** Nothing was retained before, so Ben has never seen a stamp of Dev's. */
  @Test
  void aValueThatWasReadLateLosesThoughItBoreItsBridgesFirstStampOfAll() {
    Peer dev = new Peer("dev", 12_345);
    view(dev);
    isReadLateAndLoses(dev);
  }

  /** Dev cannot tell how old the view is that it joins, so its value has no date by the round. */
  @Test
  void andThoughThatWasItsBridgesFirstView() {
    isReadLateAndLoses(new Peer("dev", 12_345));
  }

  private void isReadLateAndLoses(Peer dev) {
    view(dev, ben);
    sent.clear();
    Event.Message open = deliver(dev.publishes("open"), dev);
    sent.clear();
    benReadsItAfterChoShutsAndTheyMeet(open);
    assertThat(List.of(ben, cho))
        .as("the later value is served")
        .allMatch(peer -> peer.serves("shut"));
  }

  /** Eve's node is paused, with her value in it, before she has read Dev's. */
  @Test
  void bridgesThatJoinedAQuietViewCanDateEachOthersFirstValues() {
    Peer dev = new Peer("dev", 12_345);
    Peer eve = new Peer("eve", 0);
    view(dev, eve);
    deliverAll(dev, eve);
    Event.Message open = deliver(dev.publishes("open"), dev);
    sent.clear();
    nowMs += 3000;
    Payload shut = eve.publishes("shut");
    nowMs += 4000;
    eve.reads(open);
    sent.clear();
    view(dev, eve);
    deliver(shut, dev, eve);
    deliverAll(dev, eve);
    assertThat(List.of(dev, eve)).allMatch(peer -> peer.serves("shut"));
  }

  /** Cho has forgotten Ana's clock in the split, and wakes to a client before it reads the heal. */
  @Test
  void aBridgeThatStoodStillAcrossAHealDoesNotTakeWhatItReadsThenForNew() {
    deliver(cho.publishes("half"), cho);
    cho.broker.tick();
    view(ana);
    Event.Message open = deliver(ana.publishes("open"), ana);
    nowMs += 5000;
    Payload shut = cho.publishes("shut");
    nowMs += 10;
    cho.broker.tick();
    comeLate(cho, ana);
    cho.reads(open);
    deliver(shut, ana, cho);
    deliverAll(ana, cho);
    assertThat(ana.serves("shut")).as("the later value is served").isTrue();
  }

  /** Ben's node was paused, which his bridge cannot know. */
  @Test
  void andThoughItsViewWasReadLateToo() {
    view(ana);
    Event.Message open = deliver(ana.publishes("open"), ana);
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    nowMs += 5000;
    List<Member> both = List.of(ana.me, ben.me);
    ben.broker.on(new Event.View("g", ana.view, ben.me, both, both, "key", 1));
    ben.reads(open);
    sent.clear();
    view(ben, cho);
    deliverAll(ben, cho);
    assertThat(List.of(ben, cho)).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void aBridgeWhoseClockWasFrozenDoesNotHaveItsNextValueTakenForOld() {
    nowMs += 60_000;
    ana.offsetMs -= 60_000;
    view(ana, ben);
    deliverAll(ana, ben);
    deliver(cho.publishes("open"), cho);
    nowMs += 5000;
    deliver(ana.publishes("shut"), ana, ben);
    view(ben, cho);
    deliverAll(ben, cho);
    assertThat(List.of(ben, cho)).allMatch(peer -> peer.serves("shut"));
  }

  /** Cho has shared no round with Dev, and Ben has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueThatWaitedIsComparedByItsAgeThoughItsOwnBridgeIsGoneAtOnce(boolean isLater) {
    Peer dev = new Peer("dev", 12_345);
    view(dev);
    waitsAndIsComparedWithoutItsBridge(dev, isLater);
  }

  @Test
  void ifItWaitedInItsBridgesFirstViewItStillLosesToALaterOne() {
    waitsAndIsComparedWithoutItsBridge(new Peer("dev", 12_345), false);
  }

  @Test
  void andStillBeatsAnEarlierOne() {
    waitsAndIsComparedWithoutItsBridge(new Peer("dev", 12_345), true);
  }

  private void waitsAndIsComparedWithoutItsBridge(Peer dev, boolean isLater) {
    view(dev, ben);
    sent.clear();
    deliver(cho.publishes("cho1"), cho);
    nowMs += 5000;
    Payload held = dev.publishes("dev1");
    nowMs += 5000;
    if (!isLater) {
      deliver(cho.publishes("cho2"), cho);
    }
    view(dev, ben, cho);
    deliver(held, ben, cho);
    sent.clear();
    view(ben, cho);
    idle(ben, cho);
    assertThat(List.of(ben, cho))
        .as("the later value is served")
        .allMatch(peer -> peer.serves(isLater ? "dev1" : "cho2"));
  }

  @Test
  void itIsAcknowledgedOnlyOnceItsAgeIsKnownToo() {
    EmbeddedChannel client = ana.dials("3310" + "0007" + hex("g/level") + "0001" + hex("12345"));
    Sent held = sent.remove();
    view(ana, cho);
    deliver(held.send().payload(), ana, cho);
    held.outcome().complete(new Outcome.Stable(ana.view, seq, List.of()));
    sent.clear();
    assertThat(heard(client)).isEmpty();

    view(ana, cho);
    deliverAll(ana, cho);
    assertThat(heard(client)).isEqualTo("40020001");
  }

  @Test
  void theValueThatBeatsALateOneDoesNotWaitBehindTheRestOfItsSet() {
    Payload held = ana.publishes("open");
    fill("g", cho, 100);
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    view(ana, cho);
    deliver(held, ana, cho);
    for (int i = 0; i < 10; i++) {
      deliverNext(ana, cho);
    }
    assertThat(ana.broker.retained("g/level"))
        .map(kept -> new String(kept.body(), UTF_8))
        .containsExactly("shut");
  }

  /** Ana has 200 values that Cho lacks, and a stream of news. A round has time for 20 messages. */
  @Test
  void bridgesAgreeInTheEndThoughEveryRoundIsCutShort() {
    String small = "{\"mqtt\":\"g/%d\",\"text\":\"x\",\"retain\":true}";
    for (int i = 0; i < 200; i++) {
      nowMs += 10;
      deliver(new Payload.Text(small.formatted(i)), ana);
    }
    for (int rounds = 0; rounds < 100; rounds++) {
      sent.clear();
      view(ana, cho);
      for (int i = 0; i < 20; i++) {
        deliver(new Payload.Text(small.formatted(i)), ana, cho);
        if (!sent.isEmpty()) {
          deliverNext(ana, cho);
        }
      }
    }
    assertThat(cho.broker.retained("g/#").size()).isEqualTo(201);
  }

  @Test
  void andWhatChangedInTheSplitGoesFirst() {
    fill("g", ana, 100);
    heal();
    view(ana);
    deliver(ana.publishes("shut"), ana);
    view(ana, cho);
    for (int i = 0; i < 6; i++) {
      deliverNext(ana, cho);
    }
    assertThat(cho.broker.retained("g/level"))
        .map(kept -> new String(kept.body(), UTF_8))
        .containsExactly("shut");
  }

  @Test
  void aValueThatIsConfirmedAfterItsBridgeWasPutOutIsRetained() {
    EmbeddedChannel client = ana.dials("330f" + "0007" + hex("g/level") + "0001" + hex("shut"));
    Sent open = sent.remove();
    ana.broker.on(new Event.Left("g", Event.Left.SLOW, false));
    open.outcome().complete(new Outcome.Stable(ana.view, ++seq, List.of()));
    assertThat(heard(client)).isEqualTo("40020001");
    heal();
    assertThat(all).allMatch(peer -> peer.serves("shut"));
  }

  @Test
  void subscribersHearAValueOnceThoughItWaitedForAView() {
    EmbeddedChannel client = ben.dials("820c" + "0001" + "0007" + hex("g/level") + "00");
    Payload held = ana.publishes("shut");
    var _ = heard(client);
    view(ana, ben, cho);
    deliver(held, ana, ben, cho);
    idle(ana, ben, cho);
    assertThat(heard(client)).isEqualTo("300d0007" + hex("g/levelshut"));
  }

  @Test
  void andAreNotLeftWithOneThatLost() {
    EmbeddedChannel client = cho.dials("820c" + "0001" + "0007" + hex("g/level") + "00");
    Payload held = ana.publishes("open");
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    view(ana, cho);
    deliver(held, ana, cho);
    deliverAll(ana, cho);
    assertThat(heard(client)).contains(hex("open")).endsWith(hex("shut"));
  }

  /** An MQTT 5 client at Cho's bridge has subscribed with No Local. */
  @Test
  void notEvenIfTheWinnerIsTheirOwn() {
    EmbeddedChannel client = cho.dials5("820d" + "000100" + "0007" + hex("g/level") + "04");
    Payload held = ana.publishes("open");
    nowMs += 8000;
    client.writeInbound(
        Unpooled.wrappedBuffer(
            HexFormat.of().parseHex("310e0007" + hex("g/level") + "00" + hex("shut"))));
    deliver(sent.remove().send().payload(), cho);
    assertThat(heard(client)).doesNotContain(hex("shut"));
    view(ana, cho);
    deliver(held, ana, cho);
    deliverAll(ana, cho);
    assertThat(heard(client)).contains(hex("open")).endsWith(hex("shut"));
  }

  @Test
  void aRetainedValueThatExpiredOnItsWayReplacesTheLastButIsNotHeard() {
    EmbeddedChannel client = ben.dials("820c" + "0001" + "0007" + hex("g/level") + "00");
    var _ = heard(client);
    var _ = ana.dials5("31130007" + hex("g/level") + "050200000002" + hex("open"));
    nowMs += 8000;
    deliver(sent.remove().send().payload(), ana, ben);
    assertThat(heard(client)).isEmpty();
    assertThat(ben.serves()).isTrue();
  }

  /** It is good for 5 s, and waits for its turn, at a node, or at the subscriber's bridge. */
  @ParameterizedTest
  @ValueSource(ints = {3, 15})
  void aPublicationThatIsNotRetainedAgesOnItsWayToo(int waitS) {
    EmbeddedChannel client = ben.dials5("820d" + "000100" + "0007" + hex("g/level") + "00");
    var _ = heard(client);
    var _ = ana.dials5("30130007" + hex("g/level") + "050200000005" + hex("open"));
    nowMs += waitS * 1000L;
    deliver(sent.remove().send().payload(), ana, ben);
    assertThat(heard(client))
        .isEqualTo(waitS < 5 ? "30130007" + hex("g/level") + "050200000002" + hex("open") : "");
  }

  @Test
  void aFreshPublicationIsHeardThoughItsSendersClockHasLostTime() {
    assertThat(heardOfOneThatIsDatedTooEarly("30")).endsWith("050200000005" + hex("open"));
  }

  @Test
  void andSoIsARetainedOne() {
    assertThat(heardOfOneThatIsDatedTooEarly("31")).as("the fresh value").endsWith(hex("open"));
  }

  /** Ben alone is left to tell Cho of it, and later all three compare their dates. */
  @Test
  void andItIsServedForItsWholeTimeWhereverItIsSentAgain() {
    nowMs += 60_000;
    var _ = heardOfOneThatIsDatedTooEarly("31");
    view(ben, cho);
    deliverAll(ben, cho);
    heal();
    nowMs += 2999;
    assertThat(all).allMatch(peer -> peer.serves("open"));
    nowMs += 1;
    assertThat(all).allMatch(Peer::serves);
  }

  private String heardOfOneThatIsDatedTooEarly(String header) {
    EmbeddedChannel client = ben.dials5("820d" + "000100" + "0007" + hex("g/level") + "00");
    var _ = heard(client);
    ben.tooEarlyMs = 7000;
    var _ = ana.dials5(header + "130007" + hex("g/level") + "050200000005" + hex("open"));
    deliver(sent.remove().send().payload(), ana, ben);
    return heard(client);
  }

  /**
   * The client is back in 200 ms, the will's date is late by a trip of 400, and the root stalls.
   */
  @Test
  void aClientThatFailsOverFasterThanItsWillTravelsDoesNotGiveWayToIt() {
    failsOverAheadOfAWillThatIsDatedLateBy(400);
  }

  @Test
  @OpenBug(id = "B249", failsWith = "the connected client's value")
  void norIfTheWillTravelsOverASecondLonger() {
    failsOverAheadOfAWillThatIsDatedLateBy(1400);
  }

  @Test
  void butAValueThatWaitedGivesWayToAWillThatIsSurelyLater() {
    heal();
    var _ = ben.dials("310d0007" + hex("g/level" + "here"));
    givesWayToAWillAfter(1001);
  }

  /** It has left Ben's bridge with a DISCONNECT, and dies at Ana's. */
  @Test
  void andToAnyLaterWillIfItsClientHasGone() {
    heal();
    var _ = ben.dials("310d0007" + hex("g/level" + "here") + "e000").close();
    givesWayToAWillAfter(500);
  }

  /** A controller at Ben's bridge, and a watchdog that dies at Ana's. */
  @Test
  void orIfItIsAnotherClients() {
    heal();
    var _ = ben.dials("310d0007" + hex("g/level" + "open"));
    nowMs += 500;
    ana.dialsWithAWill("shut").close();
    nowMs += 1000;
    deliver(sent.removeLast().send().payload(), ana, ben);
    deliver(sent.remove().send().payload(), ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("shut"));
  }

  /** No bridge is stopped: its connection breaks, and it brings the same will to Ben's. */
  @Test
  void butNotToItsOwnClientsThatOnlySeemsLater() {
    heal();
    ana.dialsWithAWill("gone").close();
    datesMs.put(sent.element().send().payload(), nowMs + 400);
    nowMs += 200;
    byte[] back = HexFormat.of().parseHex("310d0007" + hex("g/level" + "here"));
    ben.dialsWithAWill("gone").writeInbound(Unpooled.wrappedBuffer(back));
    nowMs += 1500;
    deliver(sent.remove().send().payload(), ana, ben);
    deliver(sent.remove().send().payload(), ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("here"));
  }

  private void givesWayToAWillAfter(long ms) {
    Payload held = sent.remove().send().payload();
    nowMs += ms;
    deliver(ana.isStoppedWithAWill("gone"), ana, ben);
    nowMs += 1000;
    deliver(held, ana, ben);
    deliverAll(ana, ben);
    assertThat(List.of(ana, ben)).allMatch(peer -> peer.serves("gone"));
  }

  private void failsOverAheadOfAWillThatIsDatedLateBy(long lateMs) {
    Peer dev = new Peer("dev", 0);
    view(dev, ben);
    sent.clear();
    Payload will = dev.isStoppedWithAWill("gone");
    datesMs.put(will, nowMs + lateMs);
    nowMs += 200;
    var _ = ben.dials("310d0007" + hex("g/level" + "here"));
    Payload back = sent.remove().send().payload();
    nowMs += 1500;
    deliver(will, dev, ben);
    deliver(back, dev, ben);
    deliverAll(dev, ben);
    assertThat(ben.serves("here")).as("the connected client's value").isTrue();
  }

  /** The others get all that Ana's bridge sent while it lived. */
  @Test
  @OpenBug(id = "B250", failsWith = "the will")
  void theWillsOfAKilledBridgeGoOut() {
    var _ = ana.dialsWithAWill("gone");
    deliverAll(ana, ben);
    view(ben);
    nowMs += 60_000;
    ben.broker.tick();
    deliverAll(ben);
    assertThat(ben.serves("gone")).as("the will").isTrue();
  }

  /** Its expiry of 20 s counts from when it goes out, or is kept because it cannot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetainedWillDoesNotExpireWhileItWaitsBehindItsClientsReadings(boolean kept) {
    String will = "050200000014" + "0007" + hex("g/level") + "0004" + hex("gone");
    String reading = "320700016700010031";
    ana.dials("102200044d5154540526000000" + "0000" + will, reading + reading).close();
    nowMs += 30_000;
    for (int i = 0; i < 2; i++) {
      sent.remove().outcome().complete(new Outcome.Stable(ana.view, seq, List.of()));
    }
    if (kept) {
      sent.remove().outcome().complete(new Outcome.Refused("the node is stopping"));
    } else {
      deliver(sent.remove().send().payload(), ana, ben);
    }
    deliverAll(ana, ben);
    for (Peer peer : List.of(ana, ben)) {
      assertThat(peer.broker.retained("g/#"))
          .map(Publication::expiryS)
          .containsExactly(OptionalLong.of(20));
    }
    nowMs += 20_000;
    assertThat(List.of(ana, ben)).allMatch(Peer::serves);
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }

  private static String heard(EmbeddedChannel client) {
    StringBuilder hex = new StringBuilder();
    for (ByteBuf packet; (packet = client.readOutbound()) != null; packet.release()) {
      hex.append(ByteBufUtil.hexDump(packet));
    }
    return hex.toString();
  }

  private void idle(Peer... side) {
    for (long endMs = nowMs + 30_000; nowMs < endMs; nowMs += Clocks.TICK_MS) {
      Stream.of(side).forEach(peer -> peer.broker.tick());
      deliverAll(side);
    }
  }

  private void benReadsItAfterChoShutsAndTheyMeet(Event.Message open) {
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    nowMs += 5000;
    ben.reads(open);
    view(ben, cho);
    deliverAll(ben, cho);
  }

  private void itReachesBenAfterChoShutsAndTheyMeet(Payload open) {
    nowMs += 8000;
    deliver(cho.publishes("shut"), cho);
    nowMs += 5000;
    datesMs.put(open, nowMs);
    deliver(open, ben);
    view(ben, cho);
  }

  private void readTheHealLate(Peer late, Peer other) {
    List<Member> both = List.of(late.me, other.me);
    Event view = new Event.View("g", "healed", late.me, both, List.of(), "key", 1);
    late.view = other.view = "healed";
    late.broker.tick();
    other.broker.on(view);
    nowMs += 8000;
    late.broker.tick();
    late.broker.on(view);
    deliverAll(late, other);
  }

  private void comeLate(Peer late, Peer to) {
    late.view = to.view;
    late.broker.on(
        new Event.View("g", to.view, late.me, List.of(to.me, late.me), List.of(late.me), "key", 5));
  }

  private void heal() {
    view(ana, ben, cho);
    deliverAll(ana, ben, cho);
  }

  private void view(Peer... side) {
    nowMs += 1000;
    String id = "v" + ++views;
    List<Member> members = Stream.of(side).map(peer -> peer.me).toList();
    for (Peer peer : side) {
      peer.view = id;
      peer.broker.on(new Event.View("g", id, peer.me, members, List.of(peer.me), "key", 1));
    }
  }

  private Event.Message publish(String text, Peer... side) {
    nowMs += 1000;
    return deliver(
        new Payload.Text("{\"mqtt\":\"g/level\",\"text\":\"%s\",\"retain\":true}".formatted(text)),
        side);
  }

  private int deliverAll(Peer... side) {
    int count = 0;
    for (; !sent.isEmpty(); count++) {
      deliverNext(side);
    }
    return count;
  }

  private void deliverNext(Peer... side) {
    Sent next = sent.remove();
    assertThat(next.send().view()).contains(side[0].view);
    deliver(next.send().payload(), side);
    next.outcome().complete(new Outcome.Stable(side[0].view, seq, List.of()));
  }

  private Event.Message deliver(Payload payload, Peer... side) {
    Event.Message message = new Event.Message("g", side[0].view, ++seq, ana.me, payload);
    for (Peer peer : side) {
      peer.reads(message);
    }
    return message;
  }

  private final class Peer implements Groups {
    final Member me;
    final Broker broker;
    final List<Sent> sends = new ArrayList<>();
    long offsetMs;
    long tooEarlyMs;
    String view = "";

    Peer(String name, long startMs) {
      me = Member.parse(name + "/1");
      offsetMs = startMs;
      broker = new Broker(_ -> {}, this, () -> nowMs + offsetMs);
    }

    /** Returns what this bridge sends when a client of its own publishes four letters, retained. */
    Payload publishes(String text) {
      nowMs += 1000;
      String connect = "100c00044d515454040200000000";
      String publish = "310d0007" + HexFormat.of().formatHex(("g/level" + text).getBytes(UTF_8));
      EmbeddedChannel channel = new EmbeddedChannel();
      Bridge.serve(channel.pipeline(), broker, this);
      channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(connect + publish)));
      channel.finishAndReleaseAll();
      return sent.removeLast().send().payload();
    }

    /** Returns a client that has connected, had its CONNACK, and sent these packets. */
    EmbeddedChannel dials(String packets) {
      return dials("100c00044d515454040200000000", packets);
    }

    EmbeddedChannel dials5(String packets) {
      return dials("100d00044d51545405020000000000", packets);
    }

    private EmbeddedChannel dials(String connect, String packets) {
      EmbeddedChannel channel = new EmbeddedChannel();
      Bridge.serve(channel.pipeline(), broker, this);
      channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(connect)));
      var _ = heard(channel);
      channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(packets)));
      return channel;
    }

    /** Returns a client whose will is four letters, retained. */
    EmbeddedChannel dialsWithAWill(String text) {
      HexFormat hex = HexFormat.of();
      String topic = "0007" + hex.formatHex("g/level".getBytes(UTF_8));
      String connect =
          "101b00044d515454042600000000" + topic + "0004" + hex.formatHex(text.getBytes(UTF_8));
      EmbeddedChannel channel = new EmbeddedChannel();
      Bridge.serve(channel.pipeline(), broker, this);
      channel.writeInbound(Unpooled.wrappedBuffer(hex.parseHex(connect)));
      return channel;
    }

    /** Returns what it sends for such a client. */
    Payload isStoppedWithAWill(String text) {
      EmbeddedChannel channel = dialsWithAWill(text);
      var _ = broker.stop();
      channel.finishAndReleaseAll();
      Sent will = sent.remove();
      will.outcome().complete(new Outcome.Stable(view, seq, List.of()));
      return will.send().payload();
    }

    void reads(Event.Message m) {
      OptionalLong dateMs =
          datesMs.get(m.payload()) instanceof Long trueMs
              ? OptionalLong.of(trueMs + offsetMs)
              : OptionalLong.empty();
      OptionalLong estimateMs = dateMs.stream().map(ms -> ms - tooEarlyMs).findAny();
      broker.on(
          new Event.Message(
              m.group(), m.view(), m.seq(), m.from(), m.payload(), estimateMs, dateMs));
    }

    boolean serves(String... values) {
      return broker.retained("g/#").stream()
          .map(publication -> new String(publication.body(), UTF_8))
          .toList()
          .equals(List.of(values));
    }

    @Override
    public CompletableFuture<Optional<String>> join(String group) {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<Outcome> send(Send send) {
      send.dateMs().ifPresent(dateMs -> datesMs.put(send.payload(), dateMs - offsetMs));
      Sent entry = new Sent(send, new CompletableFuture<>());
      sent.add(entry);
      sends.add(entry);
      return entry.outcome();
    }
  }
}
