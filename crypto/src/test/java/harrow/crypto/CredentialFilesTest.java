package harrow.crypto;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialFilesTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Identity ann = ca.issue("ann", List.of("*"), entropy);
  @TempDir Path root;

  @BeforeEach
  void save() throws IOException {
    CredentialFiles.saveCa(root.resolve("ca"), ca);
    CredentialFiles.saveIdentity(root.resolve("ann"), ann);
  }

  @Test
  void whatIsSavedLoadsAgain() throws IOException {
    ca.revoke("ann");
    CredentialFiles.saveCa(root.resolve("ca"), ca);
    Identity loaded = CredentialFiles.loadIdentity(root.resolve("ann"));

    assertThat(loaded.credential()).isEqualTo(ann.credential());
    assertThat(loaded.sign("a", new byte[1])).isEqualTo(ann.sign("a", new byte[1]));
    assertThat(CredentialFiles.loadCa(root.resolve("ca")).ledger()).isEqualTo(ca.ledger());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca/authority.key", "ann/device.key"})
  void secretsAreForTheirOwnerAlone(String file) throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(file))))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @ValueSource(strings = {"device.key", "credential", "authority"})
  void aBadFileIsNamedInOneLine(String name) throws IOException {
    Path file = root.resolve("ann").resolve(name);
    String good = Files.readString(file);
    for (String bad :
        List.of("", "junk\nmore", good.substring(0, good.length() - 9), good.repeat(100))) {
      Files.writeString(file, bad);
      assertUnusable(file.toString());
    }
    Files.delete(file);
    assertUnusable("cannot read " + file + ": no such file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", " \r\n  ", "\u00a0"})
  void filesThatMailHasWrappedLoadTheSame(String fold) throws IOException {
    for (String name : List.of("device.key", "credential", "authority")) {
      Path file = root.resolve("ann").resolve(name);
      String wrapped = Files.readString(file).replace(" ", fold).replaceAll("\\S{30}", "$0" + fold);
      Files.writeString(file, "\uFEFF" + wrapped);
    }
    assertThat(CredentialFiles.kindOf(root.resolve("ann/credential"))).isEqualTo("credential");
    assertThat(CredentialFiles.loadIdentity(root.resolve("ann")).credential())
        .isEqualTo(ann.credential());
  }

  @Test
  void aLedgerSavedOnWindowsLoadsTheSame() throws IOException {
    Path file = root.resolve("ca/ledger");
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n"));
    assertThat(CredentialFiles.loadCa(root.resolve("ca")).ledger()).isEqualTo(ca.ledger());
  }

  @Test
  void anotherDevicesKeyIsNoticed() throws IOException {
    CredentialFiles.saveIdentity(root.resolve("bob"), ca.issue("bob", List.of(), entropy));
    Files.copy(root.resolve("bob/device.key"), root.resolve("ann/device.key"), REPLACE_EXISTING);
    assertUnusable("is not the key that the credential");
  }

  @Test
  void anAuthorityIsNeverOverwritten() {
    assertThatThrownBy(
            () -> CredentialFiles.saveCa(root.resolve("ca"), CertificateAuthority.create(entropy)))
        .hasMessageContaining("already holds an authority");
  }

  private void assertUnusable(String reason) {
    assertThatThrownBy(() -> CredentialFiles.loadIdentity(root.resolve("ann")))
        .isInstanceOf(CredentialException.class)
        .hasMessageContaining(reason)
        .hasMessageNotContaining("\n");
  }
}
