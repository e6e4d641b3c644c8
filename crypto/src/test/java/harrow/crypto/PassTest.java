package harrow.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PassTest {
  @TempDir Path home;

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Identity ann = ca.issue("ann", List.of("medics"), entropy);
  private final byte[] fleetKey = ann.pass().orElseThrow().fleetKey().encode();

  @Test
  void itsFileShowsNeitherGrantsNorTheFleetKeyAndOutlastsAWidening() throws IOException {
    CredentialFiles.saveIdentity(home, ann);
    CredentialFiles.replaceCredential(
        home.resolve("credential"), ca.widen(ann.credential(), List.of("ops")));

    byte[] file = TextFiles.readLine(home.resolve(Pass.FILE), "pass-1");
    assertThat(text(file)).contains("ann").doesNotContain("medics", text(fleetKey));
    assertThat(CredentialFiles.loadIdentity(home).pass().orElseThrow().fleetKey().encode())
        .isEqualTo(fleetKey);
  }

  @Test
  void aRelayGetsNone() {
    assertThat(ca.issue("relay", List.of(), entropy).pass()).isEmpty();
  }

  @Test
  void oneFromBeforeADeputysEndIsIgnoredAndADamagedOneIsNamed() throws IOException {
    CredentialFiles.saveIdentity(home, ann);
    Warrant warrant = ca.appoint(List.of("ann"), List.of("ops"), entropy).warrants().getFirst();
    CredentialFiles.replaceCredential(
        home.resolve("credential"), ca.keep(warrant, List.of(ann.credential())).credential());
    assertThat(CredentialFiles.loadIdentity(home).pass()).isEmpty();

    Files.writeString(home.resolve(Pass.FILE), "harrow-pass-1 AAAA");
    assertThatThrownBy(() -> CredentialFiles.loadIdentity(home))
        .hasMessageEndingWith("pass is damaged");
  }

  @Test
  void aDeputysPassesAndRevocationsNameNoGroup() throws IOException {
    CredentialFiles.saveCa(home, ca.appoint(List.of("bob"), List.of("medics"), entropy));
    CertificateAuthority deputy = CredentialFiles.loadCa(home);

    Pass pass = deputy.issue("bob", List.of("medics"), entropy).pass().orElseThrow();
    byte[] revocation = deputy.revoke("bob").encode();

    assertThat(pass.fleetKey().encode()).isEqualTo(fleetKey);
    assertThat(ca.authority().check(pass.credential().encode())).isPresent();
    assertThat(ca.authority().checkRevocation(revocation).orElseThrow().covers(pass.credential()))
        .isTrue();
    assertThat(text(pass.credential().encode()) + text(revocation)).doesNotContain("medics");
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
