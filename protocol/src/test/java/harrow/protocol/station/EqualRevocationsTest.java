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
}
