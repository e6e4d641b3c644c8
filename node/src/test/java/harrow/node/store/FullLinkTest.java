package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.bulk.Piece;
import harrow.protocol.bulk.Piece.Topic;
import harrow.store.PostReader;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** X6: while views keep changing, the exchange makes do with a small share of its link. */
class FullLinkTest extends KeptCamp {
  private static final byte[] NOTHING = new byte[0];

  @Test
  void aFileArrivesThoughItsPiecesAreOftenMoreThanTenSecondsApart() {
    ExpiredFilesTest.sendFiles(ana, 1, 20_000, HOUR_S);

    assertThat(trickleForSevenMinutes()).containsExactly(20_000L);
  }

  @Test
  void longFilesThenTakeTurnsWithinAReply() {
    ExpiredFilesTest.sendFiles(ana, 2, 200_000, HOUR_S);

    assertThat(trickleForSevenMinutes()).hasSize(2).allMatch(bytes -> bytes > 0);
  }

  /** Returns how much of each file bo then has. */
  private List<Long> trickleForSevenMinutes() {
    Queue<byte[]> queued =
        new PriorityQueue<>(Comparator.comparing(piece -> Piece.read(piece).index()));
    ana.tamper =
        piece -> {
          if (!Piece.isOf(Topic.FILE_REPLY, piece)) {
            return piece;
          }
          if (queued.peek() instanceof byte[] first
              && Piece.read(first).serial() != Piece.read(piece).serial()) {
            queued.clear();
          }
          return Piece.read(piece).index() == 0 || !queued.add(piece) ? piece : NOTHING;
        };
    camp.link(ana, bo);
    long link = bo.links.keySet().iterator().next().id();
    for (int step = 0; step < 42; step++) {
      churn(step % 2 == 0 ? 8 : 12);
      if (queued.poll() instanceof byte[] piece) {
        bo.tell(replica -> replica.onPiece(link, piece));
      }
    }

    return after(bo, null).entries().stream()
        .map(entry -> ((PostReader.Message) entry).id())
        .map(id -> bo.with(it -> it.kept().reader().file(id, 0)).heldBytes())
        .toList();
  }

  @Test
  void aViewCostsNoAskOfOneThatIsNoRecipient() {
    sendMany(ana, "order", 3);
    Node di = camp.node("di");
    meet(List.of(ana, bo, cy, di), List.of());
    camp.link(ana, di);
    camp.settle();

    List<byte[]> asks = tap(Topic.ASK, ana, di);
    for (int step = 0; step < 5; step++) {
      meet(List.of(ana, bo, cy, di), List.of());
      camp.runFor(2 * SECOND);
    }
    assertThat(asks).isEmpty();
  }

  @Test
  void oneThatStillLacksFilesIsSeldomAskedForAny() {
    ExpiredFilesTest.sendFiles(ana, 1, 20_000, HOUR_S);
    ana.tamper =
        piece ->
            Piece.isOf(Topic.FILE_REPLY, piece) && Piece.read(piece).index() > 0 ? NOTHING : piece;
    camp.link(ana, bo);
    camp.settle();

    List<byte[]> asks = tap(Topic.FILE_ASK, bo);
    churn(60);
    assertThat(asks).hasSizeLessThan(4);
  }

  @Test
  void pollsWhoseAnswersDoNotGetThroughBackOff() {
    send(ana, "order");
    bo.tamper = piece -> Piece.isOf(Topic.ANSWER, piece) ? NOTHING : piece;
    camp.link(ana, bo);
    churn(60);

    List<byte[]> polls = tap(Topic.POLL, bo);
    churn(120);
    assertThat(polls).hasSizeBetween(4, 24);
  }

  /** A full link's least share passes about one a second, and the rest go stale in its queue. */
  @Test
  @OpenBug(id = "B2744", failsWith = "polls in two minutes")
  void howeverManyFilesAwaitTheirReceipts() {
    ExpiredFilesTest.sendFiles(ana, 60, 100, HOUR_S);
    bo.tamper = piece -> Piece.isOf(Topic.ANSWER, piece) ? NOTHING : piece;
    camp.link(ana, bo);
    churn(60);

    List<byte[]> polls = tap(Topic.POLL, bo);
    churn(120);
    assertThat(polls.size()).as("polls in two minutes").isLessThan(120);
  }

  private static List<byte[]> tap(Topic topic, Node... receivers) {
    List<byte[]> pieces = new ArrayList<>();
    for (Node node : receivers) {
      node.tap =
          piece -> {
            if (Piece.isOf(topic, piece)) {
              pieces.add(piece);
            }
          };
    }
    return pieces;
  }

  private void churn(int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      meet(List.of(ana, bo, cy), List.of());
      camp.runFor(2 * SECOND);
    }
  }
}
