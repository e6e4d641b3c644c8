package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.Internals;
import harrow.protocol.api.Status;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.protocol.station.Promised;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L1: an earlier version, or two copies of an authority, have given a name two keys. */
class ReissueTest {
  private final Mesh mesh = new Mesh(7);
  private final Identity earlier = mesh.enrol("eve", "medics");
  private final Host ana = mesh.start(mesh.enrol("ana", GROUP), "", GROUP).join(GROUP);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEarlierKeyCannotSignInAGroupThatItWasNotGranted(boolean revoked) {
    assertNoForgery(startEve(revoked));
  }

  /** An authority that is restored from an old copy issues a generation twice. */
  @Test
  void notEvenIfBothAreOfOneGeneration() {
    Internals.forget(mesh.ca, "eve");

    assertNoForgery(startEve(false));
  }

  private void assertNoForgery(Host eve) {
    Host member = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(ana, member, eve));
    mesh.runFor(5 * SECOND);
    View view = new Implant(member).view(GROUP);
    int place = view.roster().indexOf("eve");
    byte[] signed = ImpersonationTest.firstMessage(view, place, earlier, "forged".getBytes(UTF_8));
    Submit submit = new Submit(view.id(), List.of(Implant.seal(view, place, 1, signed)));
    new Implant(member).say(ana, submit);
    mesh.runFor(SECOND);

    assertThat(ana.heard()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEarlierKeyCannotKeepTheDeviceOut(boolean revoked) {
    mesh.start(earlier, "");
    mesh.runFor(5 * SECOND);

    mesh.awaitView(120 * SECOND, List.of(ana, startEve(revoked)));
  }

  /**
   * Two copies of an authority have each issued the name. No node can tell which device is meant,
   * so all must choose the same, whichever came first and whatever its grants.
   */
  @ParameterizedTest
  @CsvSource({"false, ops", "true, ops", "false, medics", "true, medics"})
  void ofTwoKeysOfOneGenerationOneIsRefusedAndSaysSo(boolean winnerIsFirst, String otherGrant) {
    Host both = mesh.start(mesh.enrol("bo", GROUP, "medics"), "").join(GROUP).join("medics");
    Identity winner = enrolAtACopy(GROUP);
    Identity loser = enrolAtACopy(otherGrant);
    while (Credential.BY_RANK.compare(loser.credential(), winner.credential()) > 0) {
      winner = enrolAtACopy(GROUP);
    }
    Host first = mesh.start(winnerIsFirst ? winner : loser, "");
    first.join(winnerIsFirst ? GROUP : otherGrant);
    mesh.runFor(5 * SECOND);
    Host second = mesh.start(winnerIsFirst ? loser : winner, "");
    second.join(winnerIsFirst ? otherGrant : GROUP);
    Host in = winnerIsFirst ? first : second;
    Host out = winnerIsFirst ? second : first;

    mesh.awaitView(120 * SECOND, List.of(ana, both, in));
    in.freeze(true);

    assertIsKeptOutAndSaysSo(out, List.of(ana, both));
  }

  private Identity enrolAtACopy(String grant) {
    Internals.forget(mesh.ca, "dee");
    return mesh.enrol("dee", grant);
  }

  /** It would get nothing that was kept for the later key, and no gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierKeyThatIsPutBackIsRefusedAndSaysSo(boolean isPreloaded) {
    Identity first = mesh.enrol("dee", GROUP);
    Identity later = mesh.enrol("dee", GROUP);
    Identity bos = mesh.enrol("bo", GROUP);
    Host bo = mesh.start(isPreloaded ? bos.withPeers(mesh.ca.issued()) : bos, "").join(GROUP);
    Host dee = mesh.start(later, "").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(ana, bo, dee));
    mesh.runFor(5 * SECOND);
    dee.kill();
    bo.restart(bo.disk()).join(GROUP);

    assertIsKeptOutAndSaysSo(mesh.start(first, "").join(GROUP), List.of(ana, bo));
  }

  @Test
  void butNotForALaterKeyThatNoDeviceHasUsed() {
    Identity first = mesh.enrol("dee", GROUP);
    mesh.enrol("dee", GROUP);
    Host bo = mesh.start(mesh.enrol("bo", GROUP).withPeers(mesh.ca.issued()), "").join(GROUP);

    Host dee = mesh.start(first, "", List.of(bo.address())).join(GROUP);

    mesh.awaitView(10 * SECOND, List.of(ana, bo, dee));
  }

  @Test
  void norForOneThatHasBeenVoided() {
    Identity real = mesh.enrol("dee", GROUP);
    var deputy = mesh.ca.appoint(List.of("dee"), List.of(GROUP), mesh.entropy);
    Host thief =
        mesh.start(EarlierAuthority.issue(deputy, "dee", List.of(GROUP), mesh.entropy), "");
    mesh.awaitView(10 * SECOND, List.of(ana, thief.join(GROUP)));
    var kept = mesh.ca.keep(deputy.warrants().getFirst(), List.of(real.credential()));

    ana.revoke(kept.end().encode());

    Host dee = mesh.start(real.under(kept.credential()), "").join(GROUP);
    mesh.awaitView(30 * SECOND, List.of(ana, dee));
  }

  @Test
  void aDeviceWhoseNameAnotherCopyHasRevokedIsToldSo() {
    ana.revoke(mesh.ca.revoke("eve").encode());
    Internals.forget(mesh.ca, "eve");

    Host eve = mesh.start(mesh.ca.issue("eve", List.of(GROUP), mesh.entropy), "").join(GROUP);
    mesh.runFor(5 * SECOND);

    assertThat(eve.status().peers()).map(Status.Peer::reach).contains(Status.Reach.REFUSES_US);
  }

  /** Each side has a device under that name, and the revoked one falls silent as they meet. */
  @Test
  void aRevokedNamesakeThatFallsSilentDelaysNoHeal() {
    Host bo = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    Host lost = mesh.start(mesh.enrol("ben", GROUP), "").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(ana, bo, lost));
    mesh.runFor(6 * SECOND);
    mesh.split(List.of(bo, lost));
    ana.revoke(EarlierAuthority.revoke(mesh.ca, "ben").encode());
    Host next = mesh.start(mesh.enrol("ben", GROUP), "").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(ana, next));
    mesh.runFor(16 * SECOND);

    lost.freeze(true);
    mesh.heal();
    long healedUs = mesh.nowUs();
    mesh.awaitView(30 * SECOND, List.of(ana, bo, next));

    assertThat(mesh.nowUs() - healedUs)
        .as("the time that the heal took")
        .isLessThanOrEqualTo(Promised.HEAL_US);
  }

  private void assertIsKeptOutAndSaysSo(Host out, List<Host> members) {
    mesh.runFor(60 * SECOND);
    assertThat(Mesh.shareView(GROUP, members)).isTrue();
    assertThat(out.status().peers()).map(Status.Peer::reach).contains(Status.Reach.NAME_TAKEN);
    assertThat(members)
        .flatMap(member -> member.status().peers())
        .map(Status.Peer::reach)
        .contains(Status.Reach.SECOND_KEY);
  }

  private Host startEve(boolean revoked) {
    if (revoked) {
      ana.revoke(EarlierAuthority.revoke(mesh.ca, "eve").encode());
    }
    return mesh.start(mesh.enrol("eve", GROUP), "").join(GROUP);
  }
}
