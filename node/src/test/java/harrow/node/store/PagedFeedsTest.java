package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Limits;
import harrow.store.PostWriter;
import harrow.store.Replica;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has only so many feeds in memory, and acts as if it had them all (H9). */
class PagedFeedsTest extends KeptCamp {
  private static final int BUDGET = 8;
  private static final int FILES = 5 * BUDGET;

  @BeforeEach
  void shrinkTheBudget() {
    camp.limits = new Limits(1 << 20, 1 << 20, 4 << 20, 4 << 20, BUDGET);
    List.of(ana, bo).forEach(Node::reboot);
    meet(List.of(ana, bo), List.of());
  }

  private static List<MessageId> keepFiles(Node node) {
    return IntStream.range(0, FILES)
        .mapToObj(i -> node.with(replica -> keepFile(node, replica, "file " + i)))
        .toList();
  }

  private static MessageId keepFile(Node node, Replica replica, String text) {
    PostWriter writer = replica.kept().writer();
    var upload = new PostWriter.Upload(1, text);
    byte[] bytes = text.getBytes(UTF_8);
    writer.upload(upload, 0, bytes, HOUR_S);
    LivePost live =
        writer.send(
            new Body(new Payload(bytes, true), HOUR_S, "", null),
            Priority.NORMAL,
            new PostWriter.Manifest(upload, text, bytes.length, new byte[32]));
    MessageId id = live.id(node.identity.name());
    replica.kept().live().onOutcome(id);
    replica.announce();
    return id;
  }

  /** Returns how many feeds are left in memory. Nothing else keeps the others alive then. */
  private static int turnToAnotherGroup(Node node) {
    Replica replica = node.with(each -> each);
    assertThat(node.replicas.transact(() -> node.replicas.of("other"))).isEmpty();
    System.gc();
    return replica.kept().feedsInMemory();
  }

  @Test
  void theFeedsOfOtherGroupsStayWithinTheBudget() {
    keepFiles(ana);
    assertThat(turnToAnotherGroup(ana)).isLessThanOrEqualTo(BUDGET);

    ana.reboot();
    assertThat(held(ana)).hasSize(FILES);
    assertThat(turnToAnotherGroup(ana)).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void keepingOneMoreFileDoesNotPageTheOthersIn() {
    keepFiles(ana);
    camp.settle();
    int before = turnToAnotherGroup(ana);

    ana.with(replica -> keepFile(ana, replica, "one more"));
    camp.settle();

    assertThat(ana.<Integer>with(replica -> replica.kept().feedsInMemory())).isEqualTo(before + 1);
  }

  @Test
  void filesThatArePagedOutAreHandedOverAndSignedFor() {
    List<MessageId> ids = keepFiles(ana);
    camp.settle();
    turnToAnotherGroup(ana);

    camp.link(ana, bo);
    for (int turn = 0; turn < 8; turn++) {
      camp.runFor(2_000_000);
      List.of(ana, bo).forEach(PagedFeedsTest::turnToAnotherGroup);
    }

    assertThat(told(bo)).hasSize(FILES);
    assertThat(ana.summary.soleHolder()).isFalse();
    assertThat(ids).allSatisfy(id -> assertThat(tally(ana, id).stored()).contains("bo"));
  }

  @Test
  void aClientsQuestionOutlastsThePaging() {
    MessageId id = keepFiles(ana).getFirst();
    camp.link(ana, bo);
    camp.settle();
    assertThat(tally(bo, id).waiting()).isEmpty();
    meet(List.of(ana, bo, cy), List.of());
    MessageId later = send(ana, "later").id("ana");
    camp.link(bo, cy);
    camp.settle();

    assertThat(tally(bo, later).waiting()).containsExactly("cy");
    turnToAnotherGroup(bo);
    camp.settle();

    assertThat(tally(bo, later).waiting()).isEmpty();
  }

  /** A doubt lasts for one run only, so it is not in the feed's own note. */
  @Test
  void aDoubtAboutAHolderOutlastsThePaging() {
    keepFiles(ana);
    camp.link(ana, bo);
    camp.settle();
    assertThat(ana.summary.soleHolder()).isFalse();
    camp.cut(ana, bo);

    ana.tell(replica -> replica.kept().onRestarted("bo"));
    camp.settle();
    turnToAnotherGroup(ana);

    assertThat(ana.<Boolean>with(replica -> replica.kept().receipts().isSoleHolder())).isTrue();
  }
}
