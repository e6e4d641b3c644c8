package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.ReceiptFrame.Totals;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TagSum;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * B51: a listed member lies about who has delivered. Each site's first member is its head. The
 * uplinks leave no room for shortcuts (A9), by which true totals would pass the liars.
 */
class FalseReceiptsTest {
  private final Mesh mesh = new Mesh(3, 20 * MS).withUplinks(200_000);
  private final List<Host> hosts = mesh.sites(3, 2, 10 * SECOND);
  private final Host root = hosts.get(0);
  private final Host liar = hosts.get(2);
  private final Host belowTheLiar = hosts.get(3);
  private final Host sender = hosts.get(5);

  @Test
  void aHeadThatAcknowledgesForItsLeafIsFoundOutAndNamed() {
    new Implant(belowTheLiar)
        .tamper((_, frame) -> frame instanceof Ordered ? List.of() : List.of(frame));
    sender.send(GROUP, "evacuate");
    mesh.runFor(200 * MS);
    Implant hand = new Implant(liar);
    View view = hand.view(GROUP);
    hand.hear(
        belowTheLiar,
        new Ack(
            view.id(),
            99,
            Signers.of(view.roster().indexOf(belowTheLiar.name())),
            0,
            0,
            new long[] {1}));
    mesh.runFor(3 * SECOND);

    assertThat(belowTheLiar.heard()).isEmpty();
    assertThat(sender.results()).isEmpty();
    assertThat(sender.count(Counter.RECEIPTS_FALSE)).isPositive();
    assertThat(sender.accused()).containsExactly(List.of(liar.name(), belowTheLiar.name()));
  }

  /** Under XOR, a sum in which everybody is counted twice would be nought. */
  @Test
  void aTagThatIsCountedTwiceDoesNotCancel() {
    Implant inSender = new Implant(sender);
    View view = inSender.view(GROUP);
    Signers once = Signers.of(view.roster().everyone());
    inSender.rewrite(
        Totals.class,
        totals ->
            new Totals(
                view.id(),
                totals.stable(),
                false,
                once.plus(once),
                List.of(new TagSum(view.me(), totals.sums().getFirst().position(), 0))));
    sender.send(GROUP, "evacuate");
    mesh.runFor(3 * SECOND);

    assertThat(sender.results()).isEmpty();
    assertThat(sender.count(Counter.RECEIPTS_FALSE)).isPositive();
  }

  @Test
  void norDoesATrueSumOfTooFewMakeItStable() {
    Implant inSender = new Implant(sender);
    View view = inSender.view(GROUP);
    inSender.rewrite(
        Totals.class,
        totals ->
            new Totals(
                view.id(),
                totals.stable(),
                false,
                Signers.of(view.me()),
                List.of(new TagSum(view.me(), totals.sums().getFirst().position(), 0))));
    sender.send(GROUP, "evacuate");
    mesh.runFor(3 * SECOND);

    assertThat(root.heard()).hasSize(1);
    assertThat(sender.results()).isEmpty();
  }

  @Test
  void aSendWhoseSumsAreAllSpoiltStillEndsWithATrueOutcome() {
    new Implant(root)
        .rewrite(
            Ack.class,
            ack ->
                new Ack(
                    ack.view(),
                    ack.serial(),
                    ack.signers(),
                    ack.start(),
                    ack.after(),
                    new long[ack.sums().length]));
    sender.send(GROUP, "evacuate");
    mesh.await(30 * SECOND, "an outcome", () -> !sender.results().isEmpty());

    Outcomes.assertTrue(sender, "evacuate", hosts);
  }

  /** Its parent then holds only true terms, and the root a false sum from that parent. */
  @Test
  void aLeafThatTakesItsLieBackCannotPutTheBlameOnTwoOthers() {
    List<Ack> truths = new ArrayList<>();
    Implant inHead = new Implant(liar);
    inHead.rewrite(Ack.class, ack -> truths.add(ack) ? spoilt(ack) : ack);
    sender.send(GROUP, "evacuate");
    mesh.await(SECOND, "a false total", () -> sender.count(Counter.RECEIPTS_FALSE) > 0);
    inHead.tamper((_, frame) -> List.of(frame));
    inHead.hear(belowTheLiar, Fields.with(truths.getLast(), "serial", 99L));
    mesh.runFor(3 * SECOND);

    assertThat(sender.accused())
        .isNotEmpty()
        .allMatch(named -> named.contains(belowTheLiar.name()));
  }

  /** Its members have dropped the terms of a sum by the time that they are asked for them. */
  @Test
  void inABusyGroupTheTraceClosesInOnTheLiar() {
    new Implant(liar).rewrite(Ack.class, ack -> ack.after() > 4000 ? spoilt(ack) : ack);
    for (int i = 0; i < 10_000; i++) {
      sender.send(GROUP, "report");
      mesh.runFor(MS / 4);
    }

    assertThat(sender.accused())
        .allMatch(named -> named.contains(belowTheLiar.name()))
        .endsWith(List.of(liar.name(), belowTheLiar.name()));
  }

  /**
   * A parent would repeat them in each of its own acknowledgements, on an uplink that all share.
   */
  @Test
  void signersWhoAreNotInTheViewAreNotPassedOn() {
    BitSet comb = new BitSet();
    IntStream.range(0, Roster.MAX_MEMBERS / 2).forEach(i -> comb.set(2 * i + 1));
    Signers padded = new Signers(Collections.nCopies(8, comb));
    new Implant(liar).rewrite(Ack.class, ack -> Fields.with(ack, "signers", padded));
    List<Frame> atRoot = new ArrayList<>();
    new Implant(root).record(atRoot, _ -> true);
    sender.send(GROUP, "evacuate");
    mesh.runFor(3 * SECOND);

    assertThat(atRoot)
        .noneMatch(frame -> frame instanceof Ack ack && ack.signers().places().length() > 6);
    assertThat(liar.count(Counter.FRAMES_REJECTED)).isPositive();
  }

  @Test
  void theMarkersThatSeekAProofAreFew() {
    Implant inRoot = withholdTotals();
    mesh.runFor(120 * SECOND);

    assertThat(inRoot.view(GROUP).delivered()).as("markers").isLessThan(10);
  }

  /** All are offered before the sender holds its sends for want of a call (V27). */
  @Test
  void whatWaitsForProofIsBounded() {
    withholdTotals();

    for (int i = 0; i < 100; i++) {
      sender.send(GROUP, "x".repeat(64 << 10), Priority.URGENT);
      mesh.runFor(150 * MS);
    }
    mesh.runFor(15 * SECOND);
    assertThat(sender.count(Counter.MESSAGES_SENT)).isBetween(16L, 66L);
  }

  /** A root that says that all is stable, gives no totals, and never ends the view. */
  private Implant withholdTotals() {
    Implant inRoot = new Implant(root);
    inRoot.rewrite(Report.class, report -> Fields.with(report, "pace", Pace.FINE));
    new Implant(sender).tamper((_, frame) -> frame instanceof Totals ? List.of() : List.of(frame));
    sender.send(GROUP, "evacuate");
    return inRoot;
  }

  private static Ack spoilt(Ack ack) {
    return Fields.with(ack, "sums", new long[ack.sums().length]);
  }

  /** A6. */
  @Test
  void aTotalThatIsLostForGoodIsMadeUpForWithoutANewView() {
    List<Frame> lost = new ArrayList<>();
    new Implant(sender)
        .tamper((_, frame) ->
            frame instanceof Totals && lost.isEmpty() && lost.add(frame)
                ? List.of()
                : List.of(frame));
    String view = sender.view(GROUP).view();
    sender.send(GROUP, "evacuate");
    mesh.runFor(Promised.SPLIT_US + SECOND);
    assertThat(lost).hasSize(1);
    assertThat(sender.results()).containsExactly(new Result.Stable(view, 1));
    assertThat(sender.view(GROUP).view()).isEqualTo(view);
  }
}
