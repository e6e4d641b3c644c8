package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What nodes accept from a deputy's key, whatever program holds it. */
class DeputyTest {
  private final Entropy entropy = Entropy.system();
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Authority authority = ca.authority();
  private final CertificateAuthority deputy = ca.appoint(List.of("cho"), List.of("ops-*"), entropy);
  private final Warrant warrant = deputy.warrants().getFirst();
  private final SigningKey key = new SigningKey(deputy.seed());

  @Test
  void onlyWhatLiesWithinTheWarrantIsAccepted() {
    assertThat(authority.check(credential(warrant, "cho", 1098, "ops-n?"))).isPresent();
    assertThat(authority.check(credential(warrant, "ana", 0, "ops-north"))).isEmpty();
    assertThat(authority.check(credential(warrant, "cho", 1099, "ops-north"))).isEmpty();
    assertThat(authority.check(credential(warrant, "cho", -1, "ops-north"))).isEmpty();
    for (String grant : List.of("medics", "*", "ops*", "op?-*")) {
      assertThat(authority.check(credential(warrant, "cho", 0, grant))).as(grant).isEmpty();
    }
    assertThat(authority.checkRevocation(revocation("cho", 999))).isPresent();
    assertThat(authority.checkRevocation(revocation("cho", 1099))).isEmpty();
    assertThat(authority.checkRevocation(revocation("ana", 0))).isEmpty();
    assertThat(authority.checkRevocation(revocation("ana", Revocation.FOR_EVER))).isEmpty();
    assertThat(authority.check(credential(warrant, "cho", Revocation.FOR_EVER, "ops-1"))).isEmpty();
  }

  @Test
  void aDeputyCannotVoidACredentialWithoutThoseThatWidenIt() {
    assertThat(authority.checkRevocation(revocation("cho", 0))).isEmpty();
    assertThat(authority.checkRevocation(revocation("cho", 99))).isPresent();
  }

  @Test
  void aWarrantMustBeTheAuthoritysAndNameTheSigner() {
    Warrant selfMade = Warrant.sign(key, "cho", 1099, key.publicKey(), List.of("*"));
    Warrant anothers = ca.appoint(List.of("cho"), List.of("*"), entropy).warrants().getFirst();
    assertThat(authority.check(credential(selfMade, "cho", 0, "ops-1"))).isEmpty();
    assertThat(authority.check(credential(anothers, "cho", 0, "ops-1"))).isEmpty();
  }

  @Test
  void noByteCanBeChangedOrCutOff() {
    Credential issued = deputy.issue("cho", List.of("ops-1"), entropy).credential();
    assertThat(authority.check(issued.encodeWithoutDhKey(), issued.dhKey())).contains(issued);
    for (int at = 0; at < issued.encode().length; at++) {
      for (int bits : new int[] {1, 0x20, 0xff}) {
        byte[] changed = issued.encode();
        changed[at] = (byte) (changed[at] ^ bits);
        assertThat(authority.check(changed)).isEmpty();
      }
      assertThat(authority.check(Arrays.copyOf(issued.encode(), at))).isEmpty();
    }
  }

  @Test
  void itsEndVoidsAllThatItCanSignAndSparesOnlyTheKeptKey() {
    Credential held = deputy.issue("cho", List.of("ops-1"), entropy).credential();
    Credential thiefs = authority.check(credential(warrant, "cho", 1098, "ops-1")).orElseThrow();

    var kept = ca.keep(warrant, List.of(held));

    Revocation end = authority.checkRevocation(kept.end().encode()).orElseThrow();
    assertThat(List.of(held, thiefs)).allMatch(end::covers);
    assertThat(end.covers(kept.credential())).isFalse();
    assertThat(kept.credential().hasKeysOf(held)).isTrue();
    assertThat(end.isLoss()).isFalse();
    assertThat(end.spares(held)).isTrue();
    assertThat(end.spares(thiefs)).isFalse();
  }

  @Test
  void itCannotSpareAKeyItself() {
    List<PublicKeys> own = List.of(DeviceKey.create(entropy).publicKeys());
    Revocation forged =
        Revocation.sign(key, Optional.of(warrant), "cho", 999, own, Revocation.NO_DEPUTY);

    assertThat(authority.checkRevocation(forged.encode())).isEmpty();
  }

  @Test
  void whatTheNextDeputyHasIssuedOutlastsItsEnd() {
    Credential held = deputy.issue("cho", List.of("ops-1"), entropy).credential();
    var second = ca.appoint(List.of("cho"), List.of("ops-*"), entropy);
    second.acknowledge(held);
    Credential next = second.signAgain("cho", List.of("ops-1"));

    var kept = ca.keep(warrant, List.of(next));

    assertThat(kept.credential()).isEqualTo(next);
    assertThat(kept.end().spares(held)).isTrue();
    assertThat(second.revoke("cho").covers(next)).isTrue();
  }

  @Test
  void itRevokesWhatTheAuthoritySignsWhileItIsInOffice() {
    Credential held = ca.issue("ana", List.of("ops-1"), entropy).credential();
    var south = ca.appoint(List.of("ana"), List.of("ops-*"), entropy);
    Credential wider = ca.widen(held, List.of("medics"));
    Credential again = ca.signAgain("ana", List.of("boats"));

    assertThat(List.of(held, wider, again)).allMatch(south.revoke("ana")::covers);
  }

  @Test
  void andWhatALaterDeputyOrAnEarlierVersionSigns() {
    var second = ca.appoint(List.of("cho"), List.of("ops-*"), entropy);
    Credential next = second.issue("cho", List.of("ops-1"), entropy).credential();
    Credential beyond = ca.signUnchecked(5000, "cho", next.keys(), List.of("ops-1"));

    Revocation taken = authority.checkRevocation(deputy.revoke("cho").encode()).orElseThrow();

    assertThat(List.of(next, beyond)).allMatch(taken::covers);
  }

  @Test
  void neitherMakesASecondKeyForAName() {
    Credential held = ca.issue("ana", List.of("ops-1"), entropy).credential();
    var south = ca.appoint(List.of("ana"), List.of("ops-*"), entropy);

    assertThat(south.signAgain("ana", List.of("ops-2")).hasKeysOf(held)).isTrue();
    assertThatThrownBy(() -> south.issue("ana", List.of("ops-1"), entropy))
        .hasMessageContaining("has another key");
    assertThatThrownBy(() -> ca.issue("cho", List.of("ops-1"), entropy))
        .hasMessageContaining("given to a deputy");
  }

  private byte[] credential(Warrant shown, String name, int generation, String grant) {
    PublicKeys keys = DeviceKey.create(entropy).publicKeys();
    return Credential.sign(key, Optional.of(shown), name, keys, generation, List.of(grant))
        .encode();
  }

  private byte[] revocation(String name, int generation) {
    return Revocation.sign(
            key, Optional.of(warrant), name, generation, List.of(), Revocation.NO_DEPUTY)
        .encode();
  }
}
