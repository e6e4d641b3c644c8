package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.store.Draft;
import harrow.protocol.store.Stamp;
import harrow.protocol.store.Will;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that is issued again loses nothing, unless it was revoked as lost. */
class ReissueTest extends KeptCamp {
  private static final List<String> GRANTS = List.of(Camp.GROUP);

  @Test
  void oneThatOutlastsItsDeputyGetsWhatItWasOwed() {
    var deputy = camp.ca.appoint(List.of("bo"), GRANTS, camp.entropy);
    var id = send(ana, "order").id("ana");
    bo.kill();
    Node again = camp.node("bo");
    end(deputy, ana, again, cy);
    assertThat(tally(ana, id).waiting()).contains("bo");
    meet(List.of(ana, again, cy), List.of());
    camp.link(again, ana, cy);
    camp.settle();
    assertThat(told(again)).containsExactly("order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostOnesReplacementGetsOnlyAGap(boolean deputyEnds) {
    var deputy = camp.ca.appoint(List.of("bo"), GRANTS, camp.entropy);
    send(ana, "order");
    bo.kill();
    Node again = camp.node("bo");
    announce(deputy.revoke("bo", 300), ana, again, cy);
    camp.link(ana, cy);
    camp.settle();
    meet(List.of(ana, again, cy), List.of());
    camp.link(again, ana);
    camp.settle();
    if (deputyEnds) {
      end(deputy, ana, again, cy);
      camp.link(again, cy);
      camp.settle();
    }
    assertThat(told(again)).containsExactly("may_have_belonged [ana]");
  }

  @Test
  void evenFromAHolderThatHearsOfTheLossOnlyWithTheEnd() {
    var deputy = camp.ca.appoint(List.of("bo"), GRANTS, camp.entropy);
    send(ana, "order");
    bo.kill();
    Node again = camp.node("bo");
    var lost = Map.of("bo", deputy.revoke("bo").generation());
    List.of(ana, again).forEach(node -> node.replicas.lose(lost));
    end(deputy, ana, again);

    meet(List.of(ana, again), List.of());
    camp.link(again, ana);
    camp.settle();
    assertThat(told(again)).containsExactly("may_have_belonged [ana]");
  }

  @Test
  void whatItSignedUnderItsDeputyStandsIfItKeepsItsKey() {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    meet(List.of(ana, bo, cy, di), List.of());
    di.put("ford", "closed");
    send(di, "order");
    camp.link(di, ana);
    camp.settle();
    di.kill();
    Node again = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    meet(List.of(ana, again), List.of());
    camp.settle();
    again.kill();
    ana.reboot();
    end(deputy, ana, bo, cy);
    Node later = camp.node("di");
    meet(List.of(ana, later), List.of());
    later.kill();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(told(cy)).containsExactly("order");
    assertThat(cy.values()).containsEntry("ford", "closed");
  }

  @Test
  void aNewKeyOpensTheStoreUnlessItsNameWasRevoked() {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    Node second = issueDi();
    assertThat(second.identity.credential().hasKeysOf(first.identity.credential())).isFalse();
    assertThat(second.values()).containsEntry("ford", "closed");
    second.kill();
    var _ = camp.ca.revoke("di");
    assertThat(issueDi().values()).isEmpty();
  }

  @Test
  void andOneOfAKeyThatAnEarlierVersionIssued() {
    Node first = camp.node("di");
    first.put("ford", "closed");
    first.kill();
    var _ = camp.ca.issueInLine("di", GRANTS, camp.entropy);

    assertThat(issueDi().values()).containsEntry("ford", "closed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8})
  void andOneOfAKeyThatADeputyMade(int replacements) {
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    for (int i = 0; i < replacements; i++) {
      var _ = deputy.revoke(deputy.issueInLine("di", GRANTS, camp.entropy).credential());
    }
    Node first = camp.node(deputy.issueInLine("di", GRANTS, camp.entropy), 0);
    first.put("ford", "closed");
    first.kill();

    assertThat(issueDi().values()).containsEntry("ford", "closed");
  }

  @Test
  @OpenBug(id = "B1124", failsWith = "closed")
  void butNotOneThatTheDeputyHasRevoked() {
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node lost = camp.node(deputy.issueInLine("di", GRANTS, camp.entropy), 0);
    lost.put("ford", "closed");
    lost.kill();
    var _ = deputy.revoke("di");

    assertThat(issueDi().values()).isEmpty();
  }

  @Test
  @OpenBug(id = "B520", failsWith = "closed")
  void andSoDoesADeputysKey() {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);

    assertThat(camp.node(deputy.issueInLine("di", GRANTS, camp.entropy), 0).values())
        .containsEntry("ford", "closed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itOpensTheLatestStoreHoweverManyDeputiesItsNameHasHad(int issuer) {
    Node first = issueDi();
    first.put("ford", "open");
    first.kill();
    for (int i = 0; i < 4; i++) {
      var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
      if (i == issuer) {
        Node second = camp.node(deputy.issueInLine("di", GRANTS, camp.entropy), 0);
        second.put("ford", "closed");
        second.kill();
      }
    }

    assertThat(issueDi().values()).containsEntry("ford", "closed");
  }

  @Test
  @OpenBug(id = "B1021", failsWith = "order")
  void whatItSignedStandsIfTheNextDeputyHasIssuedItAgain() {
    var first = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node di = camp.node(first.issue("di", GRANTS, Entropy.seeded(7)), 0);
    meet(List.of(ana, di), List.of());
    send(di, "order");
    di.kill();
    var next = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node again = camp.node(next.issue("di", GRANTS, Entropy.seeded(7)), 0);

    end(first, ana, again);
    meet(List.of(ana, again), List.of());
    camp.link(again, ana);
    camp.settle();

    assertThat(told(ana)).containsExactly("order");
  }

  @Test
  void anEarlierVersionsStoreNeedOnlyHaveBeenOpened() throws IOException {
    Node first = leaveAnEarlierVersionsStore();
    camp.node(first.identity, 0).kill();

    Node second = issueDi();
    assertThat(second.values()).containsEntry("ford", "closed");
    assertThat(second.warnings).isEmpty();
  }

  @Test
  void orElseTheNodeSaysThatItCannotOpenIt() throws IOException {
    Node first = leaveAnEarlierVersionsStore();

    Node second = issueDi();
    assertThat(second.warnings).singleElement().asString().contains("another key");
    second.put("road", "open");
    second.kill();
    removeKeyFilesOf(second);
    assertThat(camp.node(first.identity, 0).values()).containsEntry("ford", "closed");
  }

  private Node leaveAnEarlierVersionsStore() throws IOException {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    removeKeyFilesOf(first);
    return first;
  }

  private static void removeKeyFilesOf(Node node) throws IOException {
    try (var files = Files.walk(node.home)) {
      for (Path file : files.filter(each -> each.toString().contains(".key")).toList()) {
        Files.delete(file);
      }
    }
  }

  /** Cy, like a node of an earlier version, cannot tell the deputy's end from a loss. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aMemberThatWasAwayClearsNoneOfItsValues(long claim) {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    di.tell(replica -> replica.claims().claim(1, "gauge", null));
    for (int i = 0; i < 20; i++) {
      Draft draft =
          new Draft("ford-" + i, new Payload(new byte[] {'1'}, true), false, Draft.FOR_EVER);
      di.tell(replica -> replica.put(draft, claim));
    }
    camp.link(di, ana, cy);
    camp.settle();
    di.kill();
    ana.put("ford-0", "open");
    Node again = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    meet(List.of(ana, again), List.of());
    camp.settle();
    camp.link(again, ana);
    camp.settle();
    again.kill();

    end(deputy, ana, cy);
    camp.settle();
    camp.link(ana, cy);
    camp.settle();

    assertThat(ana.values()).hasSize(20).containsEntry("ford-0", "open").isEqualTo(cy.values());
  }

  @Test
  void signingThemAgainUndoesNoWillAndNoExpiryOnAnotherSide() {
    assertNothingIsUndoneAfterIssues(1);
  }

  @Test
  @OpenBug(id = "B432", failsWith = "drive")
  void norDoesSigningThemTwice() {
    assertNothingIsUndoneAfterIssues(2);
  }

  private void assertNothingIsUndoneAfterIssues(int issues) {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var _ = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    di.put(Camp.expiring("gate", "drive", 25));
    for (int i = 1; i <= 16; i++) {
      int id = i;
      var will = new Will(Camp.expiring("truck-" + id, "stop", HOUR_S), Priority.NORMAL);
      ana.tell(replica -> replica.claims().claim(id, "driver-" + id, will));
      camp.nowUs += 1000;
      di.put("truck-" + i, "drive");
    }
    camp.link(di, ana);
    camp.settle();
    di.kill();
    for (int i = 1; i <= 16; i++) {
      int id = i;
      ana.tell(replica -> replica.claims().fire(id, 0));
    }
    for (int i = 1; i < issues; i++) {
      Node between = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
      camp.link(between, cy);
      camp.settle();
      between.kill();
      var _ = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    }
    Node again = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var gate = stampOf(again, "gate");
    camp.link(again, cy);
    camp.settle();

    camp.link(again, ana);
    camp.settle();

    assertThat(again.values()).hasSize(16).doesNotContainValue("drive").isEqualTo(ana.values());
    assertThat(stampOf(again, "gate")).as("so an erased copy beats it").isEqualTo(gate);
  }

  @Test
  void aPutCanStillBeRepeatedByItsStamp() {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var _ = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    var put = di.put("ford", "closed").record();
    di.kill();
    Node again = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    camp.link(again, ana);
    camp.settle();

    var repeated = again.with(replica -> replica.repeat(put.draft(), 0, put.stamp()));

    assertThat(repeated.record().stamp()).isEqualTo(stampOf(ana, "ford"));
  }

  private static Stamp stampOf(Node node, String key) {
    return node.page().values().stream()
        .filter(value -> value.record().draft().key().equals(key))
        .findFirst()
        .orElseThrow()
        .record()
        .stamp();
  }

  @Test
  @OpenBug(id = "B432", failsWith = "size")
  void norIfItHasYetToSignThemAgain() {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    di.put("ford", "closed");
    camp.link(di, ana);
    camp.settle();
    di.kill();
    var _ = camp.ca.issue("di", GRANTS, Entropy.seeded(7));

    end(deputy, ana);
    camp.settle();

    assertThat(ana.values()).hasSize(1);
  }

  @Test
  void itsStoreOutlastsARemovalUnderTheNode() throws IOException {
    Node first = issueDi();
    first.put("ford", "open");
    first.kill();
    Node second = issueDi();
    Files.move(second.home, second.home.resolveSibling("removed"));
    camp.settle();
    second.tell(_ -> {});
    second.put("ford", "closed");
    second.reboot();
    assertThat(second.values()).containsEntry("ford", "closed");
  }

  @Test
  void aKeyThatCouldNotBeReadAtTheStartIsNotOverwritten() throws IOException {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    Path aside = Files.move(first.home, first.home.resolveSibling("aside"));
    Files.createFile(first.home);
    Node second = issueDi();
    Files.delete(first.home);
    Files.move(aside, first.home);
    assertThatThrownBy(() -> second.put("road", "open")).hasMessageContaining("restart");
    second.reboot();
    assertThat(second.values()).containsEntry("ford", "closed");
  }

  @Test
  void itsValuesOutlastAnEndThatItHearsOfBeforeItsRestart() {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    di.put("ford", "closed");
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    var next = camp.ca.issue("di", GRANTS, Entropy.seeded(7));
    end(deputy, di);
    camp.settle();
    di.kill();
    Node again = camp.node(next, 0);
    end(deputy, again);
    camp.settle();
    assertThat(again.values()).containsEntry("ford", "closed");
  }

  @Test
  @OpenBug(id = "B437", failsWith = "closed")
  void itKeepsWhatAThiefOverwritesOfItsEarlierKeys() {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    Node second = issueDi();
    camp.link(second, bo);
    camp.settle();
    bo.put("ford", "open");
    camp.settle();
    revoke(bo, second);
    camp.settle();
    assertThat(second.page().values().getLast().record().draft().payload().bytes())
        .asString()
        .isEqualTo("closed");
  }

  private Node issueDi() {
    return camp.node(camp.ca.issueInLine("di", GRANTS, camp.entropy), 0);
  }

  private void end(CertificateAuthority deputy, Node... informed) {
    announce(camp.ca.revoke(deputy.warrants().getFirst()), informed);
  }

  private static void announce(Revocation revocation, Node... informed) {
    for (Node node : informed) {
      node.replicas.transact(
          () -> node.replicas.revoke(Map.of(revocation.name(), revocation.generation())));
    }
  }
}
