package harrow.security.attack;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The signer goes back to a ledger from before an earlier version replaced ben. */
class RestoredDeputyTest {
  private static final List<String> OPS = List.of("ops");

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);

  @Test
  void aDeputyRevokesWhatItHasForgotten(@TempDir Path home) throws IOException {
    assertRevokesAfterRollback(authority.appoint(List.of("ben"), OPS, entropy), home);
  }

  @Test
  void soDoesAnAuthorityWhoseWholeDiskWasRolledBack(@TempDir Path home) throws IOException {
    assertRevokesAfterRollback(authority, home);
  }

  @Test
  void anAuthorityRevokesWhatItsCopyHasIssued(@TempDir Path home) throws IOException {
    Path original = Files.createTempDirectory(home, "original");
    Path copy = Files.createTempDirectory(home, "copy");
    authority.issue("ben", OPS, entropy);
    CredentialFiles.createCa(original, authority, Optional.empty());
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    Credential stolen = CredentialFiles.loadCa(copy).signAgain("ben", OPS);

    assertThat(CredentialFiles.loadCa(original).revoke("ben").covers(stolen))
        .as("the copy's credential is revoked")
        .isTrue();
  }

  /** Its files are the same whether or not the other has. */
  @Test
  void whatACopySignsForANameThatAnotherHasRevokedIsVoid(@TempDir Path disk) throws IOException {
    authority.issue("ben", OPS, entropy);
    CredentialFiles.createCa(disk, authority, Optional.empty());
    Revocation revocation = authority.revoke("ben");

    assertThat(revocation.covers(CredentialFiles.loadCa(disk).signAgain("ben", OPS))).isTrue();
  }

  private void assertRevokesAfterRollback(CertificateAuthority signer, Path home)
      throws IOException {
    Path disk = Files.createTempDirectory(home, "disk");
    signer.issue("ben", OPS, entropy);
    CredentialFiles.createCa(disk, signer, Optional.empty());
    EarlierAuthority.revoke(signer, "ben");
    Credential stolen = EarlierAuthority.issue(signer, "ben", OPS, entropy).credential();

    assertThat(CredentialFiles.loadCa(disk).revoke("ben").covers(stolen))
        .as("the replacement is revoked")
        .isTrue();
  }
}
