package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InheritanceTest {
  private static final List<String> OPS = List.of("ops");
  private static final List<String> ANA = List.of("ana");

  private final Entropy entropy = Entropy.seeded(1);
  private CertificateAuthority ca = CertificateAuthority.create(entropy);
  @TempDir private Path home;

  @Test
  void aRevocationEndsItWhateverComesAfter() throws IOException {
    Identity own = ca.issueInLine("ana", OPS, entropy);
    Bundle issued = ca.issued();
    CertificateAuthority deputy = ca.appoint(ANA, OPS, entropy);
    Identity deputys = deputy.issueInLine("ana", OPS, entropy);
    var _ = ca.revoke("ana");
    reload();
    var _ = ca.appoint(ANA, OPS, entropy);
    reload();
    ca.recall(issued);
    ca.recall(deputy.warrants());

    assertThat(inheritedFrom(ca))
        .doesNotContain(StoreKey.forHeirOf(own).name(), StoreKey.of(deputys).name());
  }

  @Test
  void aDeputysLineComesFromItAndFromTheAuthorityEvenAfterAnotherAppointment() {
    CertificateAuthority deputy = ca.appoint(ANA, OPS, entropy);
    String line = StoreKey.of(deputy.issueInLine("ana", OPS, entropy)).name();
    var _ = ca.appoint(ANA, OPS, entropy);

    assertThat(List.of(deputy, ca)).allMatch(signer -> inheritedFrom(signer).contains(line));
  }

  @Test
  void aDamagedFileCountsAsNone() throws IOException {
    CredentialFiles.saveIdentity(home, ca.issueInLine("ana", OPS, entropy));
    Files.writeString(home.resolve("inheritance"), "");

    assertThat(StoreKey.inheritedBy(CredentialFiles.loadIdentity(home))).isEmpty();
  }

  private List<String> inheritedFrom(CertificateAuthority signer) {
    return StoreKey.inheritedBy(signer.issueInLine("ana", OPS, entropy)).stream()
        .map(StoreKey::name)
        .toList();
  }

  private void reload() throws IOException {
    CredentialFiles.saveCa(home, ca);
    ca = CredentialFiles.loadCa(home);
  }
}
