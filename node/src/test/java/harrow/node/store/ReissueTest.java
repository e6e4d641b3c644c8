package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.node.store.Camp.Node;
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
    assertThat(told(again)).containsExactly("gap [ana]");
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
