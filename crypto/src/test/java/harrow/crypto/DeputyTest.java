package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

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
  void revokingADeputyVoidsAllThatItCanSignAndNothingLater() {
    Credential later = ca.issue("cho", List.of("medics"), entropy).credential();
    Credential highest = authority.check(credential(warrant, "cho", 1098, "ops-1")).orElseThrow();
    Revocation dismissal = ca.revoke(warrant);
    assertThat(dismissal.covers(highest)).isTrue();
    assertThat(dismissal.covers(later)).isFalse();
    assertThat(ca.ledger()).containsEntry("cho", new CertificateAuthority.Entry(1100, false));
  }

  @Test
  void itsEndIsALossUnlessTheAuthorityHasIssuedTheNameAgain() {
    var second = ca.appoint(List.of("cho"), List.of("ops-*"), entropy);
    Revocation end = ca.revoke(warrant);
    assertThat(Revocation.supersedesOnly(end.generation())).as("only appointed again").isFalse();
    assertThat(end.covers(second.issue("cho", List.of("ops-1"), entropy).credential())).isFalse();

    var _ = ca.issue("cho", List.of("medics"), entropy);
    var _ = ca.appoint(List.of("cho"), List.of("ops-*"), entropy);
    end = ca.revoke(second.warrants().getFirst());
    assertThat(Revocation.supersedesOnly(end.generation())).as("issued again").isTrue();
  }

  private byte[] credential(Warrant shown, String name, int generation, String grant) {
    KeyRequest request = DeviceKey.create(entropy).request(name);
    return Credential.sign(key, Optional.of(shown), request, generation, List.of(grant)).encode();
  }

  private byte[] revocation(String name, int generation) {
    return Revocation.sign(key, Optional.of(warrant), name, generation).encode();
  }
}
