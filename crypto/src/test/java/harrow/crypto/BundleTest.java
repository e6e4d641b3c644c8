package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "ops, ops, true",
    "ops, medics, false",
    "ops, ops-1, false",
    "ops-*, ops-north, true",
    "ops-*, *-north, true",
    "ops-*, medics-*, false",
    "*-north, *-south, false",
    "ops-?, ops-??, false",
    "dm.ana.*, dm.*.ben, true",
    "a*b*c, a?*x*c, true",
    "a*b*c, axc, false",
    "o?s, *s, true",
    "*, medics, true"
  })
  void itHoldsThoseThatCouldShareAGroup(String one, String other, boolean shared) {
    Credential ana = issue("ana", one);
    Credential ben = issue("ben", other);

    assertThat(ca.peersFor(List.of(other)).credentials().contains(ana)).isEqualTo(shared);
    assertThat(ca.peersFor(List.of(one)).credentials().contains(ben)).isEqualTo(shared);
  }

  @Test
  void itHoldsEveryGenerationThatIsNotRevoked() {
    List<Credential> ana = List.of(issue("ana", "ops"), ca.signAgain("ana", List.of("ops")));
    issue("ben", "ops");
    ca.revoke("ben");
    // An earlier version gave a revoked name to a new key.
    PublicKeys next = DeviceKey.create(Entropy.system()).publicKeys();
    Credential replacement = ca.signUnchecked(Credential.BLOCK, "ben", next, List.of("ops"));
    issue("cy", "ops");
    ca.revoke("cy");

    Bundle peers = ca.peersFor(List.of("ops"));
    assertThat(peers.issuedTo("ana")).isEqualTo(ana);
    assertThat(peers.issuedTo("ben")).containsExactly(replacement);
    assertThat(peers.issuedTo("cy")).isEmpty();
  }

  @Test
  void devicesThatAreIssuedTogetherShareOneFile() throws Exception {
    Credential ana = issue("ana", "ops");
    Path one = Files.createDirectory(directory.resolve("one"));
    Path two = Files.createDirectory(directory.resolve("two"));
    BundleFiles.savePeers(List.of(one, two), ca.issued());
    assertThat(Files.isSameFile(one.resolve("peers"), two.resolve("peers"))).isTrue();

    issue("ben", "ops");
    BundleFiles.savePeers(List.of(one), ca.issued());
    assertThat(BundleFiles.load(two.resolve("peers"), ca.authority()).credentials())
        .containsExactly(ana);
  }

  @Test
  void noFileIsAnEmptyBundle() throws Exception {
    assertThat(BundleFiles.load(directory.resolve("peers"), ca.authority()).credentials())
        .isEmpty();
  }

  @Test
  void anyChangeIsNoticed() throws Exception {
    issue("ana", "ops");
    byte[] sound = ca.issued().encode();
    for (int at = 0; at < sound.length; at++) {
      byte[] changed = sound.clone();
      changed[at] ^= 1;
      Path file = Files.write(directory.resolve("peers"), changed);
      assertThatThrownBy(() -> BundleFiles.load(file, ca.authority()))
          .hasMessageContaining("peers is damaged");
    }
    assertThat(CertificateAuthority.create(entropy).authority().checkBundle(sound)).isEmpty();
  }

  @Test
  void oneThatAe18ae94WroteOpensWhole() throws Exception {
    Path earlier = Path.of("src/test/resources/ae18ae94");

    Bundle peers =
        BundleFiles.load(earlier.resolve("peers"), CredentialFiles.loadAuthority(earlier));
    assertThat(peers.credentials()).extracting(Credential::name).containsExactly("ana", "ben");
  }

  @Test
  void aHandshakeChecksOnlyACredentialThatIsNotPreloaded() {
    Credential ben = issue("ben", "ops");
    Identity ana = ca.issue("ana", List.of("ops"), entropy).withPeers(ca.peersFor(List.of("ops")));
    Credential cy = issue("cy", "ops");
    CryptoMeter meter = new CryptoMeter(new CurveCache(16));

    meter.run(() -> assertThat(ana.checkPeer(ben.encodeWithoutDhKey(), ben.dhKey())).contains(ben));
    assertThat(meter.count(CryptoMeter.Operation.VERIFICATION)).isZero();
    meter.run(() -> assertThat(ana.checkPeer(cy.encodeWithoutDhKey(), cy.dhKey())).contains(cy));
    assertThat(meter.count(CryptoMeter.Operation.VERIFICATION)).isOne();
  }

  @Test
  void aPreloadedNameVouchesForNoOtherBytes() {
    Credential ben = issue("ben", "ops");
    Identity ana = ca.issue("ana", List.of("ops"), entropy).withPeers(ca.peersFor(List.of("ops")));

    assertThat(ana.checkPeer(ben.encodeWithoutDhKey(), ana.credential().dhKey())).isEmpty();
    for (int at = 0; at < ben.encodeWithoutDhKey().length; at++) {
      byte[] changed = ben.encodeWithoutDhKey();
      changed[at] ^= 1;
      assertThat(ana.checkPeer(changed, ben.dhKey())).isEmpty();
    }
  }

  private Credential issue(String name, String grant) {
    return ca.issue(name, List.of(grant), entropy).credential();
  }
}
