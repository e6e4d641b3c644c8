package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.Stamp;
import harrow.store.Will;
import java.io.IOException;
import java.nio.file.Files;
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
    announce(EarlierAuthority.revoke(deputy, "bo", 300), ana, again, cy);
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
    var lost = Map.of("bo", EarlierAuthority.revoke(deputy, "bo").generation());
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
    Node again = camp.node(EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7)), 0);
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

  /** Nobody here has heard of the lost device's revocation. */
  @Test
  void aLostOnesKeyStaysReplacedOnceItsSuccessorsMessageHasExpired() {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    ana.kill();
    var _ = EarlierAuthority.revoke(camp.ca, "ana");
    Node again = camp.node("ana");
    meet(List.of(again, cy), List.of());
    deliver(again, send(again, "cancel", 10, "order"), cy);
    again.kill();
    skip(20);

    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(held(cy)).isEmpty();
  }

  @Test
  void itsStoreOpensWhoeverHasIssuedItAgain() {
    Node first = issueDi();
    first.put("ford", "closed");
    first.kill();
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);

    for (var issuer : List.of(camp.ca, deputy)) {
      Node again = camp.node(issuer.issue("di", GRANTS, Entropy.seeded(7)), 0);
      assertThat(again.values()).containsEntry("ford", "closed");
      again.kill();
    }
  }

  @Test
  void whatItSignedStandsIfTheNextDeputyHasIssuedItAgain() {
    var first = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node di = camp.node(first.issue("di", GRANTS, Entropy.seeded(7)), 0);
    meet(List.of(ana, di), List.of());
    send(di, "order");
    di.kill();
    var next = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node again = camp.node(next.issue("di", GRANTS, Entropy.seeded(7)), 0);

    keep(first, again, ana, again);
    meet(List.of(ana, again), List.of());
    camp.link(again, ana);
    camp.settle();

    assertThat(told(ana)).containsExactly("order");
  }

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
    Node again = camp.node(EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7)), 0);
    meet(List.of(ana, again), List.of());
    camp.settle();
    camp.link(again, ana);
    camp.settle();
    again.kill();

    keep(deputy, again, ana, cy);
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
      Node between = camp.node(EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7)), 0);
      camp.link(between, cy);
      camp.settle();
      between.kill();
      var _ = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    }
    Node again = camp.node(EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7)), 0);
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
    Node again = camp.node(EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7)), 0);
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
  void whatAKeptDeviceSavedStandsThoughNobodyHasMetItsNextCredential() {
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node di = camp.node(deputy.issue("di", GRANTS, camp.entropy), 0);
    meet(List.of(ana, bo, cy, di), List.of());
    di.put("ford", "closed");
    di.put(Camp.expiring("gate", "open", HOUR_S));
    send(di, "order");
    camp.link(di, ana);
    camp.settle();
    di.kill();

    keep(deputy, di, ana, cy);
    camp.settle();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, cy);
    camp.settle();

    assertThat(cy.values()).isEqualTo(Map.of("ford", "closed", "gate", "open"));
    assertThat(ana.values()).isEqualTo(cy.values());
    assertThat(told(cy)).containsExactly("order");
  }

  @Test
  void butNotWhatAnotherKeySavedUnderItsName() {
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    Node thief = camp.node(deputy.issue("di", GRANTS, camp.entropy), 0);
    thief.put("ford", "open");
    camp.link(thief, ana);
    camp.settle();
    thief.kill();
    var kept = EarlierAuthority.issue(deputy, "di", GRANTS, camp.entropy).credential();

    announce(camp.ca.keep(deputy.warrants().getFirst(), List.of(kept)).end(), ana);
    camp.settle();

    assertThat(ana.values()).isEmpty();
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
  void itsValuesOutlastAnEndThatItHearsOfBeforeItsRestart() {
    Node di = camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
    di.put("ford", "closed");
    var deputy = camp.ca.appoint(List.of("di"), GRANTS, camp.entropy);
    var next = EarlierAuthority.issue(camp.ca, "di", GRANTS, Entropy.seeded(7));
    end(deputy, di);
    camp.settle();
    di.kill();
    Node again = camp.node(next, 0);
    end(deputy, again);
    camp.settle();
    assertThat(again.values()).containsEntry("ford", "closed");
  }

  private Node issueDi() {
    return camp.node(camp.ca.issue("di", GRANTS, Entropy.seeded(7)), 0);
  }

  private void keep(CertificateAuthority deputy, Node device, Node... informed) {
    var held = List.of(device.identity.credential());
    announce(camp.ca.keep(deputy.warrants().getFirst(), held).end(), informed);
  }

  /** As an earlier version did, which listed no key. */
  private void end(CertificateAuthority deputy, Node... informed) {
    announce(EarlierAuthority.end(camp.ca, deputy.warrants().getFirst()), informed);
  }

  private static void announce(Revocation revocation, Node... informed) {
    for (Node node : informed) {
      if (revocation.sparesKeys()) {
        node.replicas.spare(Map.of(revocation.name(), revocation));
      }
      node.replicas.transact(
          () -> node.replicas.revoke(Map.of(revocation.name(), revocation.generation())));
    }
  }
}
