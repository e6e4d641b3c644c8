package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.bulk.Piece;
import harrow.store.PostWriter;
import harrow.store.RecentlyLive;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who counts as holding a kept message, and who is still owed it (H2, H7). */
class HoldersTest extends KeptCamp {
  private static final int POLL = Piece.Topic.POLL.code();

  @Test
  void aDiskThatIsRevokedOrHasLeftIsNoOtherHolder() {
    MessageId id = send(ana, "order").id("ana");
    camp.link(ana, bo);
    camp.settle();
    assertThat(ana.summary.soleHolder()).isFalse();

    meet(List.of(ana, cy), List.of(bo));
    camp.settle();
    assertThat(ana.summary.soleHolder()).isTrue();
    meet(List.of(ana, bo, cy), List.of());
    camp.settle();
    assertThat(ana.summary.soleHolder()).isFalse();

    revoke(bo, ana);
    camp.settle();
    assertThat(ana.summary.soleHolder()).isTrue();
    assertThat(tally(ana, id).stored()).containsExactly("ana");
  }

  /** What is forgotten shows in that a neighbour is no longer left to get it live. */
  @Test
  void theDeliveriesThatANodeRemembersHaveOneBoundForAllItsGroups() {
    LivePost first = send(ana, "first");
    bo.tell(replica ->
        replica
            .kept()
            .live()
            .onLive(ana.identity.credential(), first, new RecentlyLive.Place(7, 1), 0));
    Node wide = camp.node(camp.ca.issue("wide", List.of("*"), camp.entropy), 0);
    for (String group : List.of(Camp.GROUP, "a", "b", "c", "d", "e", "f", "g")) {
      wide.replicas.transact(() -> {
        LivePost live = send(wide, wide.replicas.of(group), "later", HOUR_S, "");
        bo.replicas.transact(() -> {
          for (int seq = 2; seq < 10_000; seq++) {
            bo.replicas
                .of(group)
                .kept()
                .live()
                .onLive(wide.identity.credential(), live, new RecentlyLive.Place(7, seq), 0);
          }
        });
      });
    }
    camp.link(bo, cy);
    camp.runFor(3 * SECOND);
    assertThat(held(cy)).isEmpty();

    // It had been given, so cy has it before it could ask again.
    cy.tell(replica -> replica.kept().live().onMissed(new RecentlyLive.Place(7, 9999)));
    camp.runFor(camp.stepUs);
    assertThat(held(cy)).containsExactly("first");
  }

  @Test
  void aRevokedAuthorsWithheldMessageIsAGapForThoseWhoLackIt() {
    deliver(bo, send(bo, "order"), ana);
    revoke(bo, ana, cy);
    meet(List.of(ana, cy), List.of());
    camp.link(ana, cy);
    camp.settle();

    assertThat(told(cy)).containsExactly("revoked [bo]");
    assertThat(told(ana)).containsExactly("order");
  }

  @Test
  void aMessageIsNotOwedToItsOwnAuthor() {
    LivePost live = send(ana, "order");
    deliver(ana, live, bo);
    assertThat(tally(bo, live.id("ana")).waiting()).containsExactly("cy");
  }

  @Test
  void aVisitorMayHaveWhatIsSentInItsViewButIsNeitherOwedItNorItsHolder() {
    meet(List.of(ana, bo), List.of(cy), List.of());
    MessageId id = send(ana, "order").id("ana");
    camp.link(ana, cy);
    camp.settle();

    assertThat(told(cy)).containsExactly("order");
    assertThat(tally(ana, id).waiting()).containsExactly("bo");
    assertThat(ana.summary.soleHolder()).isTrue();
  }

  @Test
  void anAuthorLearnsUnaskedWhoHasItsFile() {
    camp.link(ana, bo, cy);
    MessageId id = sendFile();
    camp.runFor(60 * SECOND);
    camp.cut(ana, bo);

    assertThat(tally(ana, id).stored()).containsExactly("ana", "bo", "cy");
  }

  @Test
  void aReceiptThatItsDeviceHasTakenBackStaysSoAfterARestart() throws IOException {
    camp.link(ana, bo);
    MessageId id = sendFile();
    camp.runFor(60 * SECOND);
    assertThat(tally(ana, id).stored()).contains("bo");
    empty(bo, 0);
    ana.tell(replica -> replica.kept().onRestarted("bo"));
    // Only polls get through, so it fetches nothing.
    ana.tamper = piece -> piece[0] == POLL ? piece : new byte[0];
    camp.link(ana, bo);
    camp.runFor(60 * SECOND);
    assertThat(tally(ana, id).waiting()).contains("bo");
    ana.reboot();

    assertThat(tally(ana, id).waiting()).as("after a restart").contains("bo");
  }

  private MessageId sendFile() {
    return ana.with(replica -> {
      var upload = new PostWriter.Upload(1, "map");
      PostWriter writer = replica.kept().writer();
      long bytes = writer.upload(upload, 0, new byte[40_000], HOUR_S);
      MessageId id =
          writer
              .send(
                  new Body(new Payload(new byte[1], false), HOUR_S, "", null),
                  Priority.NORMAL,
                  new PostWriter.Manifest(upload, "map", bytes, new byte[32]))
              .id("ana");
      replica.kept().live().onOutcome(id);
      replica.announce();
      return id;
    });
  }
}
