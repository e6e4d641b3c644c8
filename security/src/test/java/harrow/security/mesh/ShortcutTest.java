package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.ReceiptFrame.EarlyTotals;
import harrow.protocol.frame.ReceiptFrame.SiteSums;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TagSum;
import harrow.protocol.ordering.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A9, A10: three sites of two, with a crossing of 100 ms. */
class ShortcutTest {
  private final Mesh mesh = new Mesh(1, MS).withCrossings(100 * MS).withUplinks(10_000_000);
  private final List<Host> hosts = mesh.sites(3, 2, 15 * SECOND);
  private final Host otherHead = hosts.get(2);
  private final Host otherLeaf = hosts.get(3);
  private final Host head = hosts.get(4);
  private final Host leaf = hosts.get(5);

  ShortcutTest() {
    // The first sums make the heads' sessions.
    confirm(head);
    mesh.runFor(2 * SECOND);
  }

  private long confirm(Host sender) {
    sender.forgetEvents();
    long sentUs = mesh.nowUs();
    sender.send(GROUP, "evacuate");
    mesh.await(5 * SECOND, "an outcome", () -> !sender.results().isEmpty());
    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
    return mesh.nowUs() - sentUs;
  }

  @Test
  void aSendIsConfirmedInThreeCrossings() {
    assertThat(confirm(head)).isBetween(300 * MS, 380 * MS);
    assertThat(confirm(leaf)).isBetween(300 * MS, 380 * MS);
  }

  @Test
  void notBeforeEveryMemberHasIt() {
    new Implant(otherLeaf)
        .tamper((_, frame) -> frame instanceof StreamFrame.Ordered ? List.of() : List.of(frame));
    leaf.send(GROUP, "evacuate");
    mesh.runFor(3 * SECOND);

    assertThat(leaf.results()).isEmpty();
  }

  @Test
  void aHeadThatAcknowledgesForItsLeafConfirmsNothingAndIsNamed() {
    new Implant(otherLeaf)
        .tamper((_, frame) -> frame instanceof StreamFrame.Ordered ? List.of() : List.of(frame));
    List<Frame> heard = new ArrayList<>();
    new Implant(leaf).record(heard, _ -> true);
    leaf.send(GROUP, "evacuate");
    mesh.runFor(300 * MS);
    Implant liar = new Implant(otherHead);
    View view = liar.view(GROUP);
    Signers forged = Signers.of(view.roster().indexOf(otherLeaf.name()));
    liar.hear(
        otherLeaf,
        new ReceiptFrame.Ack(view.id(), 99, forged, 0, view.delivered() - 1, new long[] {1}));
    mesh.runFor(3 * SECOND);

    assertThat(heard).as("the lie took the shortcut").hasAtLeastOneElementOfType(EarlyTotals.class);
    assertThat(leaf.results()).isEmpty();
    assertThat(leaf.accused()).containsExactly(List.of(otherHead.name(), otherLeaf.name()));
  }

  @Test
  void headsThatCannotReachEachOtherLoseOnlyTheShortcut() {
    mesh.sever(head, otherHead);
    // The directory may have watched that link, and its verdict holds one send of each (O13).
    mesh.runFor(20 * SECOND);
    confirm(head);
    confirm(otherHead);

    for (int i = 0; i < 20; i++) {
      assertThat(confirm(leaf)).isBetween(400 * MS, 480 * MS);
      assertThat(confirm(otherHead)).isBetween(400 * MS, 480 * MS);
    }
    assertThat(hosts.getFirst().view(GROUP).members()).hasSize(6);
  }

  @Test
  void aFalseSumOfASiteNeitherHidesTheTrueTotalNorAccusesTheRoot() {
    new Implant(head)
        .rewrite(
            SiteSums.class, part -> new SiteSums(part.view(), part.checksum(), spoil(part.sums())));

    assertThat(confirm(leaf)).isBetween(400 * MS, 480 * MS);
    assertThat(leaf.count(Counter.RECEIPTS_FALSE)).isEqualTo(1);
    mesh.runFor(10 * SECOND);
    assertThat(leaf.accused()).isEmpty();
  }

  @Test
  void aFalseEarlyTotalConfirmsNothing() {
    new Implant(leaf)
        .tamper((_, frame) ->
            switch (frame) {
              case EarlyTotals early -> List.of(new EarlyTotals(early.view(), spoil(early.sums())));
              case ReceiptFrame.Totals _ -> List.of();
              default -> List.of(frame);
            });
    leaf.send(GROUP, "evacuate");
    mesh.runFor(3 * SECOND);

    assertThat(leaf.count(Counter.RECEIPTS_FALSE)).isPositive();
    assertThat(leaf.results()).isEmpty();
  }

  @Test
  void oneThinSiteEndsTheShortcutsOfAll() {
    Host thin = mesh.withUplinks(8_000).start(mesh.enrol("thin", GROUP), "camp").join(GROUP);
    List<Host> all = new ArrayList<>(hosts);
    all.add(thin);
    mesh.awaitView(10 * SECOND, all);
    List<Frame> heard = new ArrayList<>();
    all.forEach(host -> new Implant(host).record(heard, _ -> true));

    all.forEach(this::confirm);

    assertThat(heard).isNotEmpty().doesNotHaveAnyElementsOfTypes(SiteSums.class);
  }

  private static List<TagSum> spoil(List<TagSum> sums) {
    return sums.stream().map(each -> new TagSum(each.sender(), each.position(), 7)).toList();
  }
}
