package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Pair.Client;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Status;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SwitchboardTest {
  private final Pair pair = new Pair();
  private final Client ana = pair.join(pair.ana);
  private final Client bo = pair.join(pair.bo);
  private Event.View first;

  @BeforeEach
  void form() {
    bo.awaitMembers(2);
    first = ana.awaitMembers(2);
  }

  @Test
  void aLatecomerSharesTheMembershipFromTheNextMessage() {
    bo.send("1");
    ana.await(Notice.Message.class);
    Client late = pair.join(pair.ana);
    bo.send("2");
    assertThat(late.await(Notice.Message.class).message().seq()).isEqualTo(2);
    assertThat(late.heard.getFirst())
        .isEqualTo(
            new Notice.View(first.withAbsence(new Status.Absence(List.of(), true, List.of())), 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStatusListsOnlyWhatWasAskedFor(boolean peers) {
    ana.ask(new Request.Status(!peers, peers));
    Status status = ana.await(Notice.Report.class).status();
    assertThat(status.peers()).hasSize(peers ? 1 : 0);
    assertThat(status.groups()).hasSize(peers ? 0 : 1);
  }

  @Test
  void oneOfSeveralLeavesUnconfirmedAndStillHearsItsOutcomes() {
    Client other = pair.join(pair.ana).send("r").leave();
    assertThat(other.await(Notice.Left.class).confirmed()).isFalse();
    assertThat(other.await(Notice.Outcome.class).result()).isInstanceOf(Result.Stable.class);
    assertThat(ana.all(Notice.Outcome.class)).isEmpty();
    assertThat(ana.await(Notice.View.class).view()).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaves", "disconnects", "falls behind", "has no room for a view"})
  void heldSendsEndWithTheirClientsMembershipAndOthersStay(String how) {
    Client other = pair.join(pair.ana);
    Request.Send held = new Request.Send(GROUP, "r", new Payload(new byte[1], false), 60_000, 3);
    other.ask(held).send("behind it");
    ana.ask(held);
    switch (how) {
      case "leaves" -> other.leave();
      case "disconnects" -> pair.ana.disconnect(pair.nowUs, other.session);
      case "falls behind" -> other.backlogBytes = Pace.LIMIT_BYTES / Pace.FULL_AT;
      default -> {
        other.backlogBytes = Pace.LIMIT_BYTES;
        bo.leave();
      }
    }
    pair.runFor(3_000_000);
    assertThat(other.session.awaitsOutcomes()).isFalse();
    assertThat(other.all(Notice.Outcome.class))
        .allMatch(each -> each.result() instanceof Result.Refused);
    assertThat(ana.all(Notice.Message.class)).isEmpty();
    assertThat(pair.ana.protocol().status(pair.nowUs).groups().getFirst().heldSends()).isOne();
  }

  @Test
  void aJoinDuringALeaveBeginsANewMembershipAndHoldsItsSends() {
    ana.heard.clear();
    ana.leave().join().ask(new Request.Send(GROUP, "r", new Payload(new byte[1], false), 9000, 2));
    assertThat(ana.await(Notice.Left.class).confirmed()).isTrue();
    assertThat(ana.await(Notice.Outcome.class).result()).isInstanceOf(Result.Stable.class);
    assertThat(bo.await(Notice.Message.class).message().from())
        .isEqualTo(ana.awaitMembers(2).me())
        .isNotEqualTo(first.me());
  }

  /** The node is told to stay just after its leave has ended, and before it has been polled. */
  @Test
  void soDoesOneThatIsStillWaitingWhenTheNodeIsToldToStay() {
    ana.heard.clear();
    ana.leave().join();
    ana.await(Notice.Left.class);
    pair.ana.stayIn(pair.nowUs, GROUP);

    assertThat(ana.awaitMembers(2).me()).isNotEqualTo(first.me());
  }

  @Test
  void leavesAreAnsweredInOrderAndNothingFollowsThem() {
    ana.heard.clear();
    ana.send("r").leave().join().leave();
    pair.runFor(6_000_000);
    assertThat(ana.all(Notice.Message.class)).hasSize(1);
    assertThat(ana.all(Notice.Left.class)).hasSize(2);
    assertThat(ana.heard)
        .endsWith(
            new Notice.Left(GROUP, "requested", true), new Notice.Left(GROUP, "requested", false));
  }

  @Test
  void onlySoManyLeavesWaitForTheirAnswers() {
    ana.leave();
    for (int i = 0; i < 1000; i++) {
      ana.join().leave();
    }
    pair.runFor(6_000_000);
    assertThat(ana.all(Notice.Left.class)).hasSize(65);
    assertThat(ana.all(Notice.Rejected.class)).hasSize(2 * (1000 - 64));
  }

  @Test
  void aSendThatMayNotBeHeldIsRefusedDuringALeave() {
    ana.leave().join().ask(new Request.Send(GROUP, "r", new Payload(new byte[1], false), 0, 0));
    assertThat(ana.await(Notice.Outcome.class).result()).isInstanceOf(Result.Refused.class);
  }

  private static Request.Send send(String ref, int bytes, Priority priority, String view) {
    return new Request.Send(
        GROUP, ref, new Payload(new byte[bytes], false), 9000, 0, priority, view);
  }

  @Test
  void sendsHeldDuringALeaveGoOutByPriorityAndThenInOrder() {
    ana.leave().join();
    ana.ask(send("r", 4, Priority.BULK, "")).ask(send("r", 3, Priority.NORMAL, ""));
    ana.ask(send("r", 1, Priority.URGENT, "")).ask(send("r", 2, Priority.URGENT, ""));
    pair.runUntil(() -> !ana.session.awaitsOutcomes());
    assertThat(ana.all(Notice.Message.class))
        .map(notice -> notice.message().payload().bytes().length)
        .containsExactly(1, 2, 3, 4);
  }

  @Test
  void ofSendsHeldDuringALeaveAHigherPriorityIsRefusedLater() {
    ana.leave().join();
    assertEachPriorityFindsRoomAboveTheLast((priority, _) -> ana.ask(send("r", 1, priority, "")));
  }

  @Test
  void ofAClientsOpenSendsAHigherPriorityIsRefusedLater() {
    Payload payload = new Payload(new byte[Payload.MAX_BYTES], false);
    assertEachPriorityFindsRoomAboveTheLast((priority, number) -> {
      String group = GROUP + priority + number;
      ana.ask(new Request.Join(group))
          .ask(new Request.Send(group, "r", payload, 9000, 2, priority, ""));
    });
  }

  private void assertEachPriorityFindsRoomAboveTheLast(BiConsumer<Priority, Integer> send) {
    for (Priority priority : List.of(Priority.BULK, Priority.NORMAL, Priority.URGENT)) {
      ana.heard.clear();
      int sent = 0;
      while (ana.all(Notice.Outcome.class).isEmpty()) {
        send.accept(priority, sent++);
      }
      assertThat(sent).as("%s sends, up to the first refusal", priority).isGreaterThan(10);
    }
  }

  @Test
  void aSendForOneViewGoesOutInThatViewOrIsRefused() {
    ana.ask(send("r", 1, Priority.NORMAL, first.view()));
    assertThat(ana.await(Notice.Outcome.class).result())
        .isEqualTo(new Result.Stable(first.view(), 1));

    ana.heard.clear();
    bo.leave();
    pair.runUntil(() -> !ana.all(Notice.Rekeying.class).isEmpty());
    ana.ask(send("r", 1, Priority.NORMAL, first.view()));
    assertRefusedForItsView(ana.awaitMembers(1).view());
  }

  @Test
  void aHeldSendForOneViewIsRefusedWhenThatViewIsReplaced() {
    ana.heard.clear();
    Payload payload = new Payload(new byte[1], false);
    ana.ask(new Request.Send(GROUP, "r", payload, 30_000, 3, Priority.NORMAL, first.view()));
    assertThat(ana.all(Notice.Outcome.class)).isEmpty();
    bo.leave();
    assertRefusedForItsView(ana.awaitMembers(1).view());
  }

  @Test
  void aSendForOneViewDoesNotOutliveItsMembership() {
    ana.heard.clear();
    ana.leave().join().ask(send("r", 1, Priority.NORMAL, first.view()));
    assertRefusedForItsView(ana.await(Notice.View.class).view().view());
  }

  private void assertRefusedForItsView(String nextView) {
    assertThat(ana.await(Notice.Outcome.class).result())
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.reason()).contains(first.view(), nextView));
    assertThat(ana.all(Notice.Message.class)).isEmpty();
  }

  @Test
  void disconnectingLeavesUnlessTheNodeStaysInTheGroup() {
    pair.bo.stayIn(pair.nowUs, GROUP);
    pair.bo.disconnect(pair.nowUs, bo.session);
    pair.runFor(6_000_000);
    assertThat(ana.await(Notice.View.class).view()).isEqualTo(first);
    pair.ana.disconnect(pair.nowUs, ana.session);
    pair.join(pair.bo).awaitMembers(1);
  }

  @Test
  void requestsOutOfPlaceAreAnswered() {
    Client stranger = pair.new Client(pair.ana).send("r").leave().ask(new Request.Join("secret"));
    stranger.ask(new Request.Revoke(new byte[9])).join().join();
    assertThat(stranger.await(Notice.Outcome.class).result()).isInstanceOf(Result.Refused.class);
    assertThat(stranger.all(Notice.Rejected.class))
        .extracting(Notice.Rejected::group)
        .containsExactly(GROUP, "secret", null, GROUP);
  }

  @Test
  void probesBeyondTheBoundAreRefusedUntilTheEarlierOnesEnd() {
    Client scanner = pair.new Client(pair.ana);
    for (int host = 0; host < 1000; host++) {
      scanner.ask(new Request.Probe(Address.v4(0x0b000000 + host, 9)));
    }
    scanner.ask(new Request.Probe(Address.v4(0x0b000000, 9)));
    assertThat(scanner.all(Notice.Rejected.class)).hasSize(1000 - 256);

    pair.runFor(5_000_000);
    scanner.ask(new Request.Probe(Address.v4(0x0c000000, 9)));
    assertThat(scanner.all(Notice.Rejected.class)).hasSize(1000 - 256);
  }

  @Test
  void aFullBufferHoldsTheGroupUpForLessThanTwoSeconds() {
    Client slow = pair.join(pair.ana);
    slow.backlogBytes = Pace.LIMIT_BYTES / Pace.FULL_AT;
    bo.send("r");
    pair.runFor(1_000_000);
    assertThat(bo.all(Notice.Outcome.class)).isEmpty();
    pair.runFor(1_000_000);
    assertThat(bo.all(Notice.Outcome.class))
        .extracting(Notice.Outcome::result)
        .containsExactly(new Result.Stable(first.view(), 1));
    assertThat(slow.heard.getLast()).isEqualTo(new Notice.Left(GROUP, "slow", false));
  }

  @Test
  void atTheLimitAClientHearsLeftInPlaceOfTheMessage() {
    ana.heard.clear();
    bo.send("r");
    pair.runUntil(() -> !bo.session.awaitsOutcomes());
    ana.backlogBytes = Pace.LIMIT_BYTES;
    bo.send("r2");
    assertThat(ana.await(Notice.Left.class).reason()).isEqualTo("slow");
    bo.awaitMembers(1);
    assertThat(ana.all(Notice.Message.class)).hasSize(1);
  }

  @Test
  void aClientWithoutRoomIsWaitedForIfItReadsInTime() {
    ana.backlogBytes = Pace.LIMIT_BYTES;
    bo.send("r");
    pair.runFor(1_000_000);
    assertThat(ana.all(Notice.Message.class)).isEmpty();
    ana.backlogBytes = 0;
    pair.runUntil(() -> !bo.session.awaitsOutcomes());
    assertThat(ana.all(Notice.Message.class)).hasSize(1);
    assertThat(ana.all(Notice.Left.class)).isEmpty();
  }

  @Test
  void aClientIsOwedNoMoreOutcomesThanItsBufferCouldTake() {
    String ref = "r".repeat(1024);
    for (int i = 0; i < 8000; i++) {
      ana.ask(new Request.Send(GROUP, ref, new Payload(new byte[0], false), 1000, 3));
    }
    ana.heard.clear();
    pair.runUntil(() -> !ana.session.awaitsOutcomes());
    assertThat(ana.heard.stream().mapToLong(Notice::weight).sum()).isLessThan(Pace.LIMIT_BYTES);
  }

  @Test
  void sendsHeldInManyGroupsAreBoundedAndLeaveRoomForOtherClients() {
    Client hoarder = pair.new Client(pair.ana);
    Payload payload = new Payload(new byte[Payload.MAX_BYTES], false);
    int offered = 0;
    for (int i = 0; i < 200; i++) {
      hoarder.ask(new Request.Join(GROUP + i));
      for (int sends = 0; sends < 15; sends++, offered++) {
        hoarder.ask(new Request.Send(GROUP + i, "r", payload, 30_000, 2));
      }
    }
    long held = offered - hoarder.all(Notice.Outcome.class).size();
    assertThat(held * Payload.MAX_BYTES).isBetween(1L << 20, Sends.MAX_PAYLOAD_BYTES);
    assertThat(ana.send("r").await(Notice.Outcome.class).result())
        .isInstanceOf(Result.Stable.class);
  }

  /** The process has yet to end, and must within 5 s of the signal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopDoesNotSpendAllItsTimeOnALeaveThatNobodyConfirms(boolean leavingAlready) {
    if (leavingAlready) {
      ana.leave();
    }
    long stopUs = pair.nowUs;
    pair.ana.stop(stopUs);
    pair.runUntil(() -> {
      pair.detain();
      return pair.ana.hasStopped();
    });

    assertThat(pair.nowUs - stopUs).as("the stop's time").isBetween(4_000_000L, 4_600_000L);
    assertThat(ana.await(Notice.Left.class).confirmed()).isFalse();
  }

  @Test
  void stoppingLeavesPolitelyAndJoinsNoMore() {
    pair.ana.stop(pair.nowUs);
    assertThat(pair.join(pair.ana).all(Notice.Rejected.class)).hasSize(1);
    pair.runUntil(pair.ana::hasStopped);
    assertThat(ana.heard.getLast()).isEqualTo(new Notice.Left(GROUP, "shutdown", true));
  }
}
