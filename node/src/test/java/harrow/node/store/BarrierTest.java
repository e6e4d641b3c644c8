package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.bulk.Piece;
import harrow.protocol.bulk.Piece.Topic;
import harrow.store.HungDisk;
import harrow.store.RecentlyLive;
import harrow.store.Replica;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wait is for a fixed past, which neither later traffic nor later views prolong (X15). */
class BarrierTest extends KeptCamp {
  private static final long HOP_US = 300 * MS;

  @BeforeEach
  void moveApart() {
    camp.stepUs = HOP_US;
  }

  @Test
  void aRestartedAuthorsMessagesAreToldThoughViewsKeepChanging() {
    camp.link(ana, bo, cy);
    send(ana, "before");
    camp.settle();
    ana.kill();
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    churn(2, _ -> {});

    churn(100, step -> sendLive("order " + step, ""));

    assertThat(told(cy)).hasSizeGreaterThan(100).isEqualTo(held(ana));
  }

  @Test
  void norDoNeighboursThatComeAndGoHoldTheEchoUp() {
    Node[] vans = {camp.node("van"), camp.node("lorry")};
    List<Node> all = List.of(ana, bo, cy, vans[0], vans[1]);
    meet(all, List.of());
    send(ana, "go", 1, "");
    deliver(ana, send(ana, "cancel"), cy);
    ana.kill();
    camp.link(vans[0], bo, cy);
    List.of(vans).forEach(van -> van.tamper = _ -> new byte[0]);

    for (int step = 0; step < 100; step++) {
      Node comes = vans[step % 2];
      camp.link(bo, comes);
      camp.cut(bo, vans[1 - step % 2]);
      show(bo, cy, comes);
      camp.runFor(2 * HOP_US);
      var _ = told(cy);
    }

    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "cancel");
  }

  @Test
  void aNewViewHasTheAuthorAskedAgainSoon() {
    camp.link(ana, bo, cy);
    camp.settle();
    cy.tamper = piece -> piece[0] > Topic.REPLY.code() ? new byte[0] : piece;
    send(ana, "open", HOUR_S, "ford");
    send(ana, "closed", HOUR_S, "ford");
    camp.runFor(70 * SECOND);
    assertThat(told(cy)).isEmpty();

    cy.tamper = piece -> piece;
    meet(List.of(ana, bo, cy), List.of());
    camp.runFor(5 * SECOND);
    assertThat(told(cy)).containsExactly("closed");
  }

  @Test
  void aKeyThatIsReplacedFasterThanItsAuthorAnswersIsTold() {
    camp.link(ana, bo, cy);
    camp.settle();
    send(ana, "missed", HOUR_S, "position");
    for (int step = 0; step < 30; step++) {
      camp.runFor(HOP_US);
      sendLive("at " + step, "position");
    }
    assertThat(told(cy)).containsExactly("at 29");
  }

  @Test
  void itsReplacementStillRaisesTheGapForWhatItFollowed() {
    send(ana, "order");
    deliver(ana, send(ana, "here", HOUR_S, "position"), bo);
    deliver(ana, send(ana, "there", HOUR_S, "position"), bo);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "there");
  }

  @Test
  void aGapComesThoughMessagesKeepExpiringAndViewsKeepChanging() {
    for (int lifeS = 1; lifeS < 90; lifeS++) {
      send(ana, "brief", lifeS, "");
    }
    camp.runFor(3 * SECOND);
    camp.link(ana, bo, cy);

    churn(150, _ -> {});

    assertThat(lacking(cy)).containsExactly("gap [ana]");
    assertThat(told(cy)).contains("gap [ana]");
  }

  @Test
  void aLongFetchEndsThoughLiveMessagesKeepBeingMissed() {
    camp.stepUs = 700 * MS;
    List<String> orders = sendMany(ana, "order", 50);
    camp.link(ana, bo);
    for (int step = 0; step < 40; step++) {
      bo.tell(replica -> replica.kept().live().onMissed(new RecentlyLive.Place(0, 0)));
      bo.tell(Replica::onMissed);
      camp.runFor(camp.stepUs);
    }
    assertThat(held(bo)).isEqualTo(orders);
  }

  @Test
  void aNeighbourThatIsAlwaysBeingAskedLeavesAnotherItsTurn() {
    // Ana never gets this, so each of her offers differs.
    bo.put("own", "value");
    bo.tamper = piece -> Piece.isOf(Topic.REPLY, piece) ? new byte[0] : piece;
    camp.link(Neighbour.Way.NEAR, ana, bo);
    for (int step = 0; step < 100; step++) {
      if (step == 20) {
        cy.put("road", "closed");
        camp.link(cy, bo);
      }
      ana.put("position", "at " + step);
      camp.runFor(HOP_US);
    }
    assertThat(bo.values()).containsEntry("road", "closed");
  }

  @Test
  void aGiverThatLosesItsDiskDuringItsReplyGetsItBack() throws IOException {
    camp.link(ana, bo);
    camp.settle();
    List<byte[]> late = new ArrayList<>();
    ana.tamper = piece -> Piece.isOf(Topic.REPLY, piece) && late.add(piece) ? new byte[0] : piece;
    send(ana, "order");
    camp.runFor(2 * SECOND);
    Files.delete(ana.file());
    camp.runFor(6 * SECOND);

    long link = bo.links.keySet().iterator().next().id();
    List.copyOf(late).forEach(piece -> bo.tell(replica -> replica.onPiece(link, piece)));
    camp.settle();
    assertThat(held(ana)).containsExactly("order");
  }

  @Test
  void anAuthorWhoseStoreWasRemovedVouchesForNothing() throws IOException {
    camp.link(ana, bo, cy);
    camp.settle();
    var body = new Body(new Payload(new byte[] {'1'}, true), HOUR_S, "position", null);
    ana.tell(replica -> replica.kept().writer().send(body, Priority.BULK, null));
    LivePost urgent = send(ana, "2");
    Files.delete(ana.file());
    deliver(ana, urgent, bo);
    camp.runFor(30 * SECOND);
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "2");
  }

  @Test
  void aSendWithATokenDoesNotAwaitACalmView() {
    Node away = camp.node("away");
    away.kill();
    camp.link(ana, bo, cy);
    send(bo, "anything");
    Belonging belonging = belonging(List.of(ana, bo, cy, away), ana, bo, cy);
    for (int step = 0; step < 30; step++) {
      ana.tell(Replica::onView);
      camp.nextView();
      ana.tell(replica -> replica.kept().onBelonging(belonging));
      camp.runFor(HOP_US);
    }
    assertThat(ana.<Boolean>with(replica -> replica.kept().tokens().awaitView())).isFalse();
  }

  @Test
  void aNeighbourThatAnswersAgainIsSoonAskedAgain() {
    holdGoAtASilentNeighbour();
    camp.runFor(155 * SECOND);
    bo.tamper = piece -> piece;
    camp.runFor(20 * SECOND);
    meet(List.of(bo, cy), List.of());
    camp.runFor(25 * SECOND);
    assertThat(told(cy)).contains("go", "cancel");
  }

  @Test
  void oneThatNeverAnswersIsOutOfReachInTheEnd() {
    holdGoAtASilentNeighbour();
    camp.runFor(170 * SECOND);
    assertThat(told(cy)).isEmpty();
    camp.runFor(30 * SECOND);
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "cancel");
  }

  private void holdGoAtASilentNeighbour() {
    deliver(ana, send(ana, "go"), bo);
    deliver(ana, send(ana, "cancel"), cy);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    bo.tamper = piece -> Piece.isOf(Topic.REPLY, piece) ? new byte[0] : piece;
    camp.link(bo, cy);
  }

  @Test
  void aReaderThatComesAfterAHealWaitsForTheOtherSide() {
    camp.link(ana, bo, cy);
    camp.settle();
    camp.cut(bo, cy);
    show(ana, bo);
    cy.put("road", "closed");
    camp.settle();
    assertThat(ana.with(replica -> replica.read(0, Long.MAX_VALUE)).caughtUp()).isTrue();

    meet(List.of(ana, bo, cy), List.of());
    camp.link(bo, cy);
    for (int step = 0; step < 30; step++) {
      Replica.Page page = ana.with(replica -> replica.read(0, Long.MAX_VALUE));
      assertThat(page.caughtUp() && page.values().isEmpty()).as("stale at %d", step).isFalse();
      camp.runFor(HOP_US);
    }
    assertThat(ana.with(replica -> replica.read(0, Long.MAX_VALUE)).caughtUp()).isTrue();
  }

  @Test
  void soItDoesWhileTheNewViewHasNoNeighboursYet() {
    show(ana);
    camp.settle();
    ana.tell(Replica::onView);
    camp.settle();
    assertThat(ana.page().caughtUp()).isFalse();

    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(ana.page().caughtUp()).isTrue();
  }

  @Test
  void aDiskThatHangsBetweenTheTwoEchoesDoesNotLeaveAReaderWithoutAWord() {
    cy.tell(replica -> replica.beginMembership(1));
    camp.link(ana, bo);
    camp.settle();
    bo.tamper = piece -> Piece.isOf(Topic.HUNG, piece) ? piece : new byte[0];
    camp.link(cy, ana);
    assertThat(cy.page().caughtUp()).isFalse();
    camp.settle();

    meet(List.of(ana, bo, cy), List.of());
    var hung = new HungDisk(Camp.GROUP, bo);
    hung.onNeighbours(List.copyOf(bo.links.keySet()));
    for (int step = 0; step < 100; step++) {
      var _ = hung.advance(camp.nowUs, true);
      camp.runFor(HOP_US);
    }
    assertThat(cy.page()).matches(page -> page.caughtUp() || page.failure() != null);
  }

  @Test
  void aMemberThatLeavesAndReturnsDuringAReadersWaitIsNotTakenForAHungDisk() {
    camp.link(bo, ana, cy);
    camp.settle();
    cy.tamper = _ -> new byte[0];
    meet(List.of(ana, bo, cy), List.of());
    camp.settle();
    assertThat(ana.page().caughtUp()).isFalse();
    bo.tamper = piece -> Piece.isOf(Topic.REPLY, piece) ? new byte[0] : piece;
    bo.put("road", "closed");
    camp.runFor(2 * SECOND);
    camp.cut(ana, cy);
    show(ana, bo);
    camp.runFor(2 * SECOND);
    meet(List.of(ana, bo, cy), List.of());
    bo.tamper = piece -> piece;
    camp.runFor(30 * SECOND);

    assertThat(ana.page())
        .extracting(Replica.Page::caughtUp, Replica.Page::failure)
        .containsExactly(true, null);
  }

  @Test
  void aDeviceOutsideTheViewIsToldOrdersAndKeysWhileItsAuthorGoesOn() {
    show(ana);
    ana.tell(replica -> replica.kept().onBelonging(belonging(List.of(ana, cy), ana)));
    cy.tell(replica -> replica.beginMembership(0));
    meetOutside(ana, cy, true);
    meetOutside(cy, ana, false);

    List<String> orders = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      send(ana, "there", HOUR_S, "position");
      if (step % 3 == 0 && step < 70) {
        orders.add("order " + step);
        send(ana, orders.getLast());
      }
      send(ana, "here", HOUR_S, "position");
      camp.runFor(HOP_US);
    }

    assertThat(told(cy)).startsWith(orders.toArray(String[]::new)).endsWith("here");
  }

  private static void meetOutside(Node node, Node other, boolean isMember) {
    var neighbour = new Neighbour(1000, other.identity.name(), Neighbour.Way.SLOW);
    node.links.put(neighbour, other);
    var outsider = new Bulk.Outsider(neighbour, other.identity.credential().generation());
    node.tell(replica -> replica.kept().onOutsiders(isMember, List.of(outsider)));
  }

  /** Those enter a view of their own, with the links that they have. */
  private void show(Node... members) {
    List<String> names = List.of(members).stream().map(node -> node.identity.name()).toList();
    camp.view = new Bulk.View(camp.view.id() + 1, names);
    Belonging belonging = belonging(camp.nodes(), members);
    for (Node node : members) {
      node.tell(replica -> {
        replica.kept().onBelonging(belonging);
        replica.onNeighbours(camp.view, List.copyOf(node.links.keySet()));
      });
    }
  }

  private static Belonging belonging(List<Node> all, Node... members) {
    Map<String, Integer> generations = new LinkedHashMap<>();
    all.forEach(it -> generations.put(it.identity.name(), it.identity.credential().generation()));
    var present = new LinkedHashMap<String, Belonging.Present>();
    for (Node node : members) {
      var credential = node.identity.credential();
      present.put(
          credential.name(), new Belonging.Present(credential.generation(), "", credential));
    }
    return new Belonging(generations, Set.of(), present);
  }

  private void sendLive(String text, String key) {
    LivePost live = send(ana, text, HOUR_S, key);
    List.of(bo, cy).forEach(node -> deliver(ana, live, node));
  }

  /** Each view is over before an echo could cross it. */
  private void churn(int steps, IntConsumer work) {
    for (int step = 0; step < steps; step++) {
      meet(List.of(ana, bo, cy), List.of());
      work.accept(step);
      camp.runFor(HOP_US);
    }
  }
}
