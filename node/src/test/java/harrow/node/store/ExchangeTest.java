package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Piece;
import harrow.store.HungDisk;
import harrow.store.Replica;
import harrow.store.StorageFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** X6 and X7: members come to hold the same, at a cost that follows what differs. */
class ExchangeTest {
  @TempDir private Path directory;
  @AutoClose private Camp camp;

  @BeforeEach
  void pitch() {
    camp = new Camp(directory, 1);
  }

  @Test
  void theCostFollowsWhatDiffersAndIsNothingWhenIdle() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    ana.putMany("well/", 5000, "safe");
    camp.link(ana, bo);
    camp.settle();
    assertThat(camp.takeTraffic()).isLessThan(ana.storage.of(Camp.GROUP).bytes() * 11 / 10);

    camp.cut(ana, bo);
    camp.link(ana, bo);
    camp.settle();
    assertThat(camp.takeTraffic()).isLessThan(100);

    camp.cut(ana, bo);
    ana.putMany("well/", 5, "dry");
    bo.putMany("road/", 5, "open");
    camp.link(ana, bo);
    camp.settle();
    assertThat(bo.values()).hasSize(5005).containsEntry("well/4", "dry").isEqualTo(ana.values());
    assertThat(camp.takeTraffic()).isLessThan(10 * 1000);

    Stream.of(ana, bo).forEach(node -> node.tell(Replica::announce));
    camp.settle();
    assertThat(camp.takeTraffic()).isLessThan(100);
    Stream.of(ana, bo).forEach(node -> node.tell(Replica::announce));
    camp.runFor(600 * SECOND);
    assertThat(camp.takeTraffic()).isZero();
  }

  /** A restarted node fires its wills once it is in step. */
  @Test
  void aNodeGetsInStepThoughItsNeighbourKeepsPuttingOverALongWay() {
    camp.stepUs = 300_000;
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    ana.putMany("well/", 500, "safe");
    camp.link(ana, bo);

    for (int i = 0; i < 250; i++) {
      ana.put("well/" + i, "dry");
      camp.runFor(camp.stepUs);
      boolean inStep = bo.with(replica -> replica.mayFireInherited(true));
      if (camp.nowUs > 5 * SECOND) {
        assertThat(inStep).as("in step after %d us", camp.nowUs).isTrue();
      } else if (inStep) {
        assertThat(bo.values()).hasSize(500);
      }
    }
  }

  @Test
  void aNodeWithThreeFullNeighboursFetchesEachRecordOnce() {
    Node[] full = {camp.node("ana"), camp.node("bo"), camp.node("cy")};
    full[0].putMany("well/", 1500, "x".repeat(200));
    camp.link(full);
    camp.settle();
    Node fresh = camp.node("di");
    Arrays.stream(full).forEach(node -> camp.link(fresh, node));
    camp.settle();
    assertThat(fresh.values()).hasSize(1500);
    assertThat(fresh.bytesIn).isLessThan(fresh.storage.of(Camp.GROUP).bytes() * 11 / 10);
  }

  @Test
  void aNodeIsNotCaughtUpBeforeItHasWhatLiesBeyondItsEmptyNeighbours() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    Node cy = camp.node("cy");
    ana.putMany("well/", 50, "safe");
    camp.link(ana, bo, cy);
    for (Node node : List.of(bo, cy)) {
      node.tell(replica -> {
        replica.beginMembership(1);
        replica.onNeighbours(camp.view, List.copyOf(node.links.keySet()));
      });
    }
    for (int i = 0; i < 200 && !cy.page().caughtUp(); i++) {
      camp.runFor(1);
    }
    assertThat(cy.page().caughtUp()).isTrue();
    assertThat(cy.values()).hasSize(50);
  }

  /** Views go on changing faster than an echo returns, which must not put it off. */
  @Test
  void norBeforeItHasWhatANewcomerBroughtBeyondMembersThatHadCaughtUp() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    camp.link(ana, bo);
    camp.runFor(70 * SECOND);
    camp.nextView();
    Node convoy = camp.node("convoy");
    Node cy = camp.node("cy");
    camp.link(convoy, ana, bo, cy);
    convoy.putMany("road/", 50, "open");
    for (int i = 0; i < 200 && !cy.page().caughtUp(); i++) {
      camp.runFor(1);
      if (i % 2 == 0) {
        camp.nextView();
      }
    }
    assertThat(cy.page().caughtUp()).isTrue();
    assertThat(cy.values()).hasSize(50);
  }

  @Test
  void norWhileAMemberOfItsViewIsOutOfTheTree() {
    Node[] nodes = {camp.node("ana"), camp.node("bo"), camp.node("cy")};
    nodes[2].put("k", "v");
    camp.link(nodes[0], nodes[1]);
    Arrays.stream(nodes).forEach(node -> node.tell(replica -> replica.beginMembership(1)));
    camp.nextView();
    camp.settle();
    assertThat(nodes[0].page().caughtUp()).isFalse();
    camp.link(nodes);
    camp.settle();
    assertThat(nodes[0].page().caughtUp()).isTrue();
    assertThat(nodes[0].values()).isEqualTo(Map.of("k", "v"));
  }

  @Test
  void aHolderCanAlterNothingAndAnAuthorNeedsTheGrantAndOurAuthority() {
    Node ana = camp.node("ana");
    Node holder = camp.node("holder");
    Node ungranted = camp.node(camp.ca.issue("medic", List.of("medics"), camp.entropy), 0);
    Node foreign =
        camp.node(
            CertificateAuthority.create(camp.entropy).issue("foreign", List.of("*"), camp.entropy),
            0);
    holder.put("road", "mined");
    holder.put("river", "high");
    holder.tamper =
        piece -> new String(piece, ISO_8859_1).replace("mined", "clear").getBytes(ISO_8859_1);
    ungranted.put("a", "v");
    foreign.put("b", "v");
    Stream.of(foreign, ungranted, holder).forEach(node -> camp.link(ana, node));
    camp.settle();
    assertThat(ana.values()).isEqualTo(Map.of("river", "high"));
  }

  @Test
  void aNeighbourThatOffersAndNeverRepliesDoesNotKeepOthersRecordsAway() {
    Node ana = camp.node("ana");
    Node mute = camp.node("mute");
    Node bo = camp.node("bo");
    mute.put("a", "v");
    mute.tamper = piece -> piece[0] <= 2 ? piece : new byte[0];
    bo.put("b", "v");
    camp.link(mute, ana, bo);
    camp.runFor(15 * SECOND);
    assertThat(ana.values()).isEqualTo(Map.of("b", "v"));
    camp.runFor(60 * SECOND);
    assertThat(ana.page().caughtUp()).as("while it lacks a value that was offered").isFalse();

    mute.tamper = piece -> piece;
    camp.runFor(160 * SECOND);
    assertThat(ana.values()).containsKey("a");
    assertThat(ana.page().caughtUp()).isTrue();
  }

  @Test
  void aQuickNeighbourDoesNotWaitForASlowOnesReply() {
    Node ana = camp.node("ana");
    Node convoy = camp.node("convoy");
    Node bo = camp.node("bo");
    convoy.put("a", "v");
    convoy.tamper = piece -> piece[0] <= 2 ? piece : new byte[0];
    camp.link(convoy, ana);
    camp.runFor(SECOND);
    bo.put("b", "v");
    camp.link(Neighbour.Way.QUICK, ana, bo);
    camp.runFor(SECOND / 4);
    assertThat(ana.values()).isEqualTo(Map.of("b", "v"));

    bo.put("c", "v");
    camp.runFor(SECOND / 2);
    assertThat(ana.values()).isEqualTo(Map.of("b", "v", "c", "v"));
  }

  @Test
  void whatALongReplyBringsIsPassedOnBeforeItEnds() {
    Node ana = camp.node("ana");
    Node convoy = camp.node("convoy");
    Node bo = camp.node("bo");
    convoy.putMany("well/", 200, "x".repeat(200));
    List<byte[]> reply = new ArrayList<>();
    ana.tap = reply::add;
    convoy.tamper = piece -> piece.length > 1000 ? new byte[0] : piece;
    camp.link(convoy, ana);
    long link = ana.links.keySet().iterator().next().id();
    camp.link(Neighbour.Way.NEAR, ana, bo);
    camp.runFor(2 * SECOND);

    for (byte[] piece : reply.stream().filter(each -> each.length > 1000).limit(10).toList()) {
      ana.tell(replica -> replica.onPiece(link, piece));
      camp.runFor(SECOND / 4);
    }
    camp.runFor(2 * SECOND);
    assertThat(bo.values()).hasSizeBetween(30, 50).isEqualTo(ana.values());
  }

  @Test
  void valuesGoRoundTwoFullDisksWhichCatchUpOnceTheyHaveRoom() {
    Node[] chain = {camp.node("ana"), camp.node("bo"), camp.node("cy"), camp.node("di")};
    chain[1].full = true;
    chain[2].full = true;
    chain[0].put("k", "v");
    camp.link(chain);
    camp.runFor(30 * SECOND);
    assertThat(chain[3].values()).isEqualTo(Map.of("k", "v"));
    assertThat(chain[1].page().failure()).isEqualTo("the disk is full");

    chain[1].full = false;
    chain[2].full = false;
    camp.runFor(120 * SECOND);
    assertThat(chain)
        .allSatisfy(node -> {
          assertThat(node.values()).isEqualTo(Map.of("k", "v"));
          assertThat(node.page().failure()).isNull();
        });
  }

  @Test
  void aNeighbourThatTookAnOfferAndForgotItBeforeMakingItsOwnIsOfferedAgain() {
    Node ana = camp.node("ana");
    Node bo = camp.node("bo");
    ana.put("k", "v");
    bo.tamper = piece -> piece[0] == 0 ? piece : new byte[0];
    camp.link(ana, bo);
    camp.settle();
    bo.tell(replica -> replica.onNeighbours(camp.view, List.of()));
    camp.settle();
    bo.tamper = piece -> piece;
    bo.tell(replica -> replica.onNeighbours(camp.view, List.copyOf(bo.links.keySet())));
    camp.settle();
    assertThat(bo.values()).isEqualTo(Map.of("k", "v"));
  }

  /** Otherwise the hub drops it as soon as the tree does. */
  @Test
  void aHubThatIsANeighbourAlreadyIsStillToldOfTheDetour() {
    Node hub = camp.node("hub");
    Node full = camp.node("full");
    Node cy = camp.node("cy");
    List<Byte> topics = new ArrayList<>();
    cy.tamper =
        piece -> {
          topics.add(piece[0]);
          return piece;
        };
    hub.put("k", "v");
    camp.link(hub, cy);
    camp.settle();
    full.full = true;
    camp.link(hub, full, cy);
    camp.settle();
    assertThat(topics).contains((byte) 2);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("harrow.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLastAcknowledgedValueOfEachKeyWinsEverywhereThroughLossCutsKillsAndFullDisks(int seed) {
    camp = new Camp(directory, seed);
    Random random = camp.random;
    Node[] nodes =
        IntStream.range(0, 5)
            .mapToObj(i -> camp.node("n" + i, random.nextInt(-50, 20) * Camp.YEAR_US))
            .toArray(Node[]::new);
    camp.link(nodes);
    camp.settle();
    Map<String, String> expected = new TreeMap<>(Map.of("first", "v"));
    nodes[0].put("first", "v");
    camp.settle();
    camp.loss = 0.05;
    for (int step = 0; step < 150; step++) {
      int at = random.nextInt(nodes.length);
      Node node = nodes[at];
      Node next = nodes[at == 0 ? 1 : at - 1];
      String key = "k" + random.nextInt(60);
      String text = step + "x".repeat(random.nextInt(10) == 0 ? 5000 : 0);
      try {
        switch (random.nextInt(12)) {
          case 0 -> camp.cut(node, next);
          case 1, 2 -> camp.link(node, next);
          case 3 -> {
            node.kill();
            node.start();
          }
          case 4 -> node.full = !node.full && random.nextBoolean();
          case 5 -> {
            node.put(Camp.clearing(key));
            expected.remove(key);
          }
          default -> {
            node.put(key, text);
            expected.put(key, text);
          }
        }
      } catch (StorageFailure refusal) {
        assertThat(node.full).isTrue();
      }
      camp.runFor(SECOND);
    }
    camp.loss = 0;
    Arrays.stream(nodes).forEach(node -> node.full = false);
    camp.link(nodes);
    camp.runFor(400 * SECOND);
    assertThat(nodes)
        .allSatisfy(node -> {
          assertThat(node.values()).isEqualTo(expected);
          assertThat(node.page().failure()).isNull();
        });
    camp.takeTraffic();
    camp.runFor(400 * SECOND);
    assertThat(camp.takeTraffic()).isZero();
  }

  @Test
  void neighboursExchangeAroundASlowDisk() {
    Node[] chain = {camp.node("ana"), camp.node("bo"), camp.node("cy")};
    chain[1].slow = true;
    chain[0].put("k", "v");
    camp.link(chain);
    camp.runFor(30 * SECOND);
    assertThat(chain[0].links).containsValue(chain[2]);
    assertThat(chain).allSatisfy(node -> assertThat(node.values()).containsOnlyKeys("k"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana bo cy di", "ana bo cy di ed", "flo ed di cy bo ana"})
  void andAroundSeveralThatAreNeighbours(String names) {
    Node[] chain = Stream.of(names.split(" ")).map(camp::node).toArray(Node[]::new);
    Node last = chain[chain.length - 1];
    Arrays.stream(chain, 1, chain.length - 1).forEach(node -> node.slow = true);
    chain[0].put("k", "v");
    camp.link(chain);
    camp.runFor(30 * SECOND);

    assertThat(chain[0].links).as("around them all").containsValue(last);
    assertThat(last.values()).containsOnlyKeys("k");
    camp.takeTraffic();
    camp.runFor(60 * SECOND);
    assertThat(camp.takeTraffic()).isZero();
  }

  @Test
  void andDoSoBeforeItsFirstOffer() {
    Node[] chain = {camp.node("ana"), camp.node("bo"), camp.node("cy")};
    chain[0].put("k", "v");
    chain[1].tamper = piece -> Piece.isOf(Piece.Topic.HUNG, piece) ? piece : new byte[0];
    camp.link(chain);
    HungDisk warner = new HungDisk(Camp.GROUP, chain[1]);
    warner.onNeighbours(List.copyOf(chain[1].links.keySet()));
    camp.runFor(SECOND);
    assertThat(chain[2].values()).isEmpty();
    var _ = warner.warnOfSlowness(camp.nowUs);
    camp.runFor(5 * SECOND);

    assertThat(chain[2].values()).containsOnlyKeys("k");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b c d e f", "f e d c b a", "c a e b f d", "a f c d e b"})
  void aFleetOfSlowDisksCatchesUpAndFallsSilent(String names) {
    Node[] chain = Stream.of(names.split(" ")).map(camp::node).toArray(Node[]::new);
    for (Node node : chain) {
      node.slow = true;
      node.put(node.identity.name(), "v");
    }
    camp.link(chain);
    camp.runFor(30 * SECOND);
    assertThat(chain)
        .allSatisfy(node -> {
          assertThat(node.values()).hasSize(chain.length);
          assertThat(node.page().caughtUp()).isTrue();
        });
    camp.runFor(200 * SECOND);
    camp.takeTraffic();
    camp.runFor(200 * SECOND);
    assertThat(camp.takeTraffic()).isZero();
  }

  @Test
  void aFullDiskBehindAnotherStillGivesWhatItHolds() {
    Node[] chain = {camp.node("ana"), camp.node("bo"), camp.node("cy")};
    chain[2].put("far", "v");
    chain[1].put("near", "v");
    chain[1].full = true;
    chain[2].full = true;
    camp.link(chain);
    camp.runFor(30 * SECOND);
    assertThat(chain[0].values()).containsOnlyKeys("far", "near");
  }

  @Test
  void aWatcherThatIsAloneHearsOfNoHungDisk() {
    assertThat(camp.node("alone").page().failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2})
  void aJoinerIsCaughtUpOnlyWithWhatWasPutBeforeItHadEnteredTheView(double loss) {
    Node far = camp.node("far");
    Node middle = camp.node("middle");
    Node near = camp.node("near");
    Node joiner = camp.node("joiner");
    camp.nextView();
    joiner.kill();
    camp.link(far, middle, near);
    camp.runFor(SECOND);
    // Its live message is still on its way.
    far.tell(replica -> replica.put(Camp.draft("ford", "flooded"), 0));
    joiner.start();
    camp.loss = loss;
    camp.link(near, joiner);
    for (int step = 0; step < 5000 && !joiner.page().caughtUp(); step++) {
      camp.runFor(camp.stepUs);
    }

    assertThat(joiner.page().caughtUp()).isTrue();
    assertThat(joiner.values()).containsEntry("ford", "flooded");
  }
}
