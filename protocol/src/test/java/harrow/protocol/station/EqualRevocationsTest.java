package harrow.protocol.station;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import java.util.List;
import org.junit.jupiter.api.Test;

class EqualRevocationsTest {
  /** Otherwise their digests would differ for good, and every meeting would compare in vain. */
  @Test
  void nodesKeepTheAuthoritysStatementWhicheverTheyHearFirst() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    byte[] authoritys = ca.revoke("cho", 99).encode();
    CertificateAuthority deputy = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system());

    byte[] deputys = deputy.revoke("cho", 99).encode();
    for (var order : List.of(List.of(authoritys, deputys), List.of(deputys, authoritys))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(authoritys);
    }
  }

  /** A node that was away can learn only from the loss that the name has a replacement. */
  @Test
  void aLossIsKeptBesideTheEndOfItsDeputyUntilALaterLoss() {
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    CertificateAuthority deputy = ca.appoint(List.of("cho"), List.of("ops"), Entropy.system());
    byte[] early = deputy.revoke("cho", 0).encode();
    byte[] loss = deputy.revoke("cho", 100).encode();
    var _ = ca.issue("cho", List.of("ops"), Entropy.system());
    byte[] end = ca.revoke(deputy.warrants().getFirst()).encode();
    byte[] later = ca.revoke("cho").encode();

    for (var order :
        List.of(List.of(early, loss, end), List.of(end, loss, early), List.of(early, end, loss))) {
      Revocations known = new Revocations(ca.authority());
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(loss, end);
      assertThat(known.isLost("cho", 100)).isTrue();
      assertThat(known.isLost("cho", 200)).isFalse();
      known.offer(later);
      order.forEach(known::offer);
      assertThat(known.statements()).containsExactly(later);
      assertThat(known.fingerprints()).hasSize(1);
    }
  }
}
