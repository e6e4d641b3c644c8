package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

    assertThat(inheritedFrom(ca)).doesNotContain(bequestOf(own), StoreKey.of(deputys).name());
  }

  @Test
  void aDeputysLineComesFromItAndFromTheAuthorityEvenAfterAnotherAppointment() {
    CertificateAuthority deputy = ca.appoint(ANA, OPS, entropy);
    String line = StoreKey.of(deputy.issueInLine("ana", OPS, entropy)).name();
    var _ = ca.appoint(ANA, OPS, entropy);

    assertThat(List.of(deputy, ca)).allMatch(signer -> inheritedFrom(signer).contains(line));
  }

  /** Its ledger shows the same whether or not the name was revoked before the appointment. */
  @Test
  void nothingComesFromBeforeAnEarlierVersionsAppointment() throws IOException {
    Identity lost = ca.issue("ana", OPS, entropy);
    CertificateAuthority deputy = earlierVersionsDeputy();
    Identity inUse = deputy.issueInLine("ana", OPS, entropy);

    upgradeWith("ana 1099 valid", deputy);

    for (int issue = 0; issue < 2; issue++) {
      assertThat(inheritedFrom(ca))
          .contains(StoreKey.of(inUse).name())
          .doesNotContain(bequestOf(lost));
    }
  }

  @Test
  void norFromItsDeputyIfItHasIssuedTheNameSince() throws IOException {
    CertificateAuthority deputy = earlierVersionsDeputy();
    Identity lost = deputy.issueInLine("ana", OPS, entropy);

    upgradeWith("ana 1100 valid", deputy);

    for (int issue = 0; issue < 2; issue++) {
      assertThat(inheritedFrom(ca)).doesNotContain(StoreKey.of(lost).name());
      reload();
      ca.recall(deputy.warrants());
    }
  }

  @Test
  void norFromBeforeALossWhoseRecordIsDamaged() throws IOException {
    CertificateAuthority deputy = ca.appoint(ANA, OPS, entropy);
    Identity lost = deputy.issueInLine("ana", OPS, entropy);
    var _ = ca.revoke("ana");
    Identity inUse = ca.issueInLine("ana", OPS, entropy);
    reload();
    Files.writeString(home.resolve("losses"), "an");
    ca = CredentialFiles.loadCa(home);
    ca.recall(deputy.warrants());

    assertThat(inheritedFrom(ca))
        .contains(StoreKey.of(inUse).name())
        .doesNotContain(StoreKey.of(lost).name());
  }

  private CertificateAuthority earlierVersionsDeputy() {
    Secret seed = Secret.random(entropy);
    Warrant warrant =
        Warrant.sign(new SigningKey(ca.seed()), "ana", 1099, new SigningKey(seed).publicKey(), OPS);
    return new CertificateAuthority(
        seed, ca.ledger(), ca.authority(), List.of(warrant), List.of(), Optional.empty());
  }

  private void upgradeWith(String ledger, CertificateAuthority deputy) throws IOException {
    Bundle issued = ca.issued();
    CredentialFiles.saveCa(home, ca);
    Files.delete(home.resolve("origin"));
    Files.writeString(home.resolve(CredentialFiles.LEDGER), ledger);
    ca = CredentialFiles.loadCa(home);
    ca.recall(issued);
    ca.recall(deputy.warrants());
  }

  private static String bequestOf(Identity device) {
    return StoreKey.forHeirOf(device).name();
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
