package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Priority;
import harrow.store.Limits;
import harrow.store.Will;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** X13: a revocation clears its device's keys, and takes no key back to an older value. */
class RevokedAuthorTest {
  @AutoClose private Camp camp;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
  }

  @Test
  void anOlderValueDoesNotReturnHoweverManyKeysTheRevokedDeviceHad() {
    camp.limits = new Limits(2 << 20, 1 << 20);
    Node base = camp.node("base");
    Node away = camp.node("away");
    Node lost = camp.node("lost");
    away.put("road", "open");
    camp.runFor(SECOND);
    lost.putMany("k", 2000, "v");
    lost.put("road", "mined");
    camp.link(lost, base);
    camp.settle();
    lost.kill();
    base.replicas.transact(
        () -> base.replicas.revoke(Map.of("lost", lost.identity.credential().generation())));
    camp.settle();
    base.reboot();
    camp.link(base, away);
    camp.settle();

    assertThat(base.values()).isEmpty();
    assertThat(away.values()).isEmpty();
  }

  @Test
  void aMemberThatWasAwayBringsBackNothingThatTheDeviceHadReplacedOrCleared() {
    Node hq = camp.node("hq");
    Node convoy = camp.node("convoy");
    Node radio = camp.node("radio");
    camp.link(convoy, hq, radio);
    List.of("road", "bridge", "ford").forEach(key -> hq.put(key, "open"));
    camp.settle();
    camp.cut(convoy, hq);
    radio.put("road", "mined");
    radio.put(Camp.clearing("bridge"));
    camp.settle();
    revoke(radio, hq, convoy);
    camp.settle();

    Node newcomer = camp.node("newcomer");
    revoke(radio, newcomer);
    camp.link(convoy, newcomer, hq);
    camp.settle();
    for (Node node : List.of(hq, convoy, newcomer)) {
      assertThat(node.values()).isEqualTo(Map.of("ford", "open"));
    }
    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();
  }

  /** A will is stamped only a microsecond after the value that it replaces. */
  @Test
  void whatHasReplacedItsValuesOnAnotherSideStands() {
    Node hq = camp.node("hq");
    Node convoy = camp.node("convoy");
    Node radio = camp.node("radio");
    camp.link(convoy, hq, radio);
    convoy.tell(replica -> {
      for (int i = 0; i < 20; i++) {
        Will will = new Will(Camp.draft("k" + i, "offline"), Priority.NORMAL);
        replica.claims().claim(i + 1, "client" + i, will);
      }
    });
    camp.settle();
    radio.putMany("k", 20, "online");
    camp.settle();
    camp.cut(convoy, hq);
    convoy.tell(replica -> replica.claims().ids().forEach(id -> replica.claims().fire(id, 0)));
    revoke(radio, hq, convoy);
    camp.settle();
    camp.link(convoy, hq);
    camp.settle();
    assertThat(hq.values().values()).hasSize(20).containsOnly("offline");
  }

  @Test
  void keysThatAThiefInventedLeaveTheOthersTheirRoom() {
    camp.limits = new Limits(2 << 20, 1 << 20);
    Node hq = camp.node("hq");
    Node thief = camp.node("thief");
    thief.putMany("k".repeat(4000), 250, "");
    camp.link(hq, thief);
    camp.settle();
    assertThat(hq.values()).hasSize(250);
    revoke(thief, hq);
    hq.putMany("large", 15, "x".repeat(60_000));
    assertThat(hq.values()).hasSize(15);
    assertThat(hq.warnings).isEmpty();
  }

  private static void revoke(Node device, Node... informed) {
    device.kill();
    for (Node node : informed) {
      node.replicas.revoke(
          Map.of(device.identity.name(), device.identity.credential().generation()));
    }
  }

  @Test
  void whatItWritesAfterTheRevocationCostsANodeThatKnewNoValue() {
    Node hq = camp.node("hq");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    revoke(thief, hq);
    hq.put("road", "closed");
    camp.settle();
    thief.start();
    thief.put("road", "open");
    camp.link(thief, convoy);
    camp.settle();
    revoke(thief, convoy);
    hq.reboot();
    revoke(thief, hq);
    camp.link(convoy, hq);
    camp.settle();

    assertThat(List.of(hq.values(), convoy.values())).containsOnly(Map.of("road", "closed"));
  }

  @Test
  void aValueThatIsSignedAgainStillLosesToALaterHonestOne() {
    Node hq = camp.node("hq");
    Node post = camp.node("post");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    revoke(thief, hq, post);
    thief.start();
    for (Node writer : List.of(hq, post, thief)) {
      writer.put("road", writer.identity.name());
      camp.settle();
    }
    camp.link(thief, convoy);
    camp.settle();
    revoke(thief, convoy);
    camp.link(convoy, hq);
    camp.settle();
    camp.link(hq, post);
    camp.settle();

    assertThat(List.of(hq.values(), post.values())).containsOnly(Map.of("road", "post"));
  }

  @Test
  void whatAThiefOverwroteIsToldToEveryMemberWithItsClearing() {
    Node hq = camp.node("hq");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    hq.put("road", "closed");
    hq.put(Camp.expiring("ford", "low", 100));
    camp.link(hq, thief, convoy);
    camp.settle();
    thief.put("road", "open");
    thief.put(Camp.clearing("ford"));
    camp.settle();
    hq.kill();
    revoke(thief, convoy);
    camp.settle();
    hq.reboot();
    revoke(thief, hq);
    camp.link(hq, convoy);
    camp.settle();

    assertThat(List.of(hq.values(), convoy.values())).containsOnly(Map.of());
    assertThat(List.of(carried(hq), carried(convoy))).containsOnly(List.of("closed", "low"));
    camp.runFor(100 * SECOND);
    assertThat(carried(convoy)).containsExactly("closed");
    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();
  }

  @Test
  void aValueUnderARevokedOneOutlivesItsAuthorAndReachesANewcomer() {
    Node hq = camp.node("hq");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    hq.put("road", "closed");
    camp.link(hq, convoy, thief);
    camp.settle();
    hq.kill();
    thief.put("road", "open");
    camp.settle();
    Node newcomer = camp.node("newcomer");
    revoke(thief, convoy, newcomer);
    camp.link(convoy, newcomer);
    camp.settle();

    for (Node node : List.of(convoy, newcomer)) {
      assertThat(node.values()).as("it may have been rightly replaced").isEmpty();
      assertThat(carried(node)).containsExactly("closed");
      assertThat(new Mirror(node).read().conflicts("road")).containsExactly("hq: closed");
    }
    newcomer.put("road", "closed");
    camp.settle();
    assertThat(convoy.values()).containsEntry("road", "closed");
    assertThat(new Mirror(convoy).read().conflicts("road")).isEmpty();
  }

  @Test
  void aWatcherThatGoesByStampsFollowsAValueThatStandsAgainHoweverFarBehindItIs() {
    Node hq = camp.node("hq");
    Node post = camp.node("post");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    revoke(thief, hq, post);
    thief.start();
    for (Node writer : List.of(hq, post, thief)) {
      writer.put("road", writer.identity.name());
      camp.settle();
    }
    camp.link(thief, convoy);
    camp.settle();
    Mirror behind = new Mirror(convoy).read();
    thief.put("road", "thief again");
    camp.settle();
    revoke(thief, convoy);
    camp.link(convoy, hq);
    camp.settle();
    Mirror inStep = new Mirror(convoy).read();
    assertThat(inStep.values()).isEqualTo(Map.of("road", "hq"));

    camp.link(hq, post);
    camp.settle();

    assertThat(List.of(behind.read().values(), inStep.read().values()))
        .containsOnly(Map.of("road", "post"));
  }

  private static List<String> carried(Node node) {
    return node.page().values().stream()
        .filter(value -> !value.dropped() && !value.record().erased())
        .map(value -> new String(value.record().draft().payload().bytes(), UTF_8))
        .sorted()
        .toList();
  }

  @Test
  void anOlderValueDoesNotReturnPastOneThatAThiefOverwrote() {
    Node hq = camp.node("hq");
    Node post = camp.node("post");
    Node convoy = camp.node("convoy");
    Node thief = camp.node("thief");
    revoke(thief, hq);
    thief.start();
    hq.put("ford", "open");
    camp.link(post, convoy, thief);
    camp.settle();
    post.put("ford", "closed");
    camp.settle();
    thief.put("ford", "still closed");
    camp.settle();
    post.kill();
    revoke(thief, convoy);
    camp.link(convoy, hq);
    camp.settle();
    assertThat(List.of(hq.values(), convoy.values()))
        .as("with its author away")
        .containsOnly(Map.of("ford", "closed"));

    post.start();
    revoke(thief, post);
    camp.link(post, hq);
    camp.settle();
    assertThat(List.of(hq.values(), convoy.values(), post.values()))
        .containsOnly(Map.of("ford", "closed"));
  }

  /**
   * Each transaction goes through the log, so one for all of them would need as much room again.
   */
  @Test
  void itsValuesAreDroppedInBatchesAndCopiedNowhere() throws IOException {
    Node hq = camp.node("hq");
    Node thief = camp.node("thief");
    thief.putMany("k", 100, "x".repeat(50_000));
    camp.link(hq, thief);
    camp.settle();
    hq.reboot();
    long fileBytes = Files.size(hq.file());
    revoke(thief, hq);
    hq.replicas.advance();
    assertThat(hq.values()).isEmpty();
    assertThat(hq.storage.of(Camp.GROUP).bytes()).isGreaterThan(4_000_000);
    camp.settle();
    assertThat(hq.storage.of(Camp.GROUP).bytes()).isLessThan(20_000);
    hq.kill();
    assertThat(Files.size(hq.file())).isEqualTo(fileBytes);
  }

  @Test
  void aClearingCarriesNothingThatAnHonestDeviceHadClearedSince() {
    Node hq = camp.node("hq");
    Node post = camp.node("post");
    Node thief = camp.node("thief");
    hq.put("code", "secret");
    camp.link(hq, post, thief);
    camp.settle();
    camp.cut(hq, post);
    post.put(Camp.clearing("code"));
    camp.settle();
    thief.put("code", "false");
    camp.settle();
    camp.link(hq, post);
    camp.settle();
    revoke(thief, hq, post);
    camp.settle();
    assertThat(List.of(carried(hq), carried(post))).containsOnly(List.of(""));
  }
}
