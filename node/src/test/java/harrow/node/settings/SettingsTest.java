package harrow.node.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.protocol.congestion.UplinkRate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code node --check} must not call ok. */
class SettingsTest {
  private Path dir;

  @BeforeEach
  void enrol(@TempDir Path temporary) throws IOException {
    dir = temporary;
    Entropy entropy = Entropy.seeded(1);
    var ana = CertificateAuthority.create(entropy).issue("ana", List.of("*"), entropy);
    CredentialFiles.saveIdentity(dir.resolve("ana"), ana);
  }

  @Test
  void aPortAloneIsNoAddress() {
    assertThatThrownBy(() -> check("7400", "a.sock")).hasMessageContaining("not an address");
    assertThatThrownBy(() -> check("0.0.0.0", "a.sock", "7400"))
        .hasMessageContaining("not an address");
  }

  @Test
  void norForTheMetrics() {
    Options options =
        new Options(
            dir.resolve("ana"),
            null,
            null,
            List.of(),
            dir.resolve("state"),
            Path.of("a.sock"),
            List.of(),
            List.of(),
            "9740",
            null,
            false,
            false,
            false,
            List.of(),
            FleetOptions.NONE);

    assertThatThrownBy(() -> Settings.check(options)).hasMessageContaining("not an address");
  }

  @Test
  void aFileIsNoStateDirectory() throws IOException {
    Files.createFile(dir.resolve("state"));
    assertThatThrownBy(() -> check("0.0.0.0", "a.sock")).hasMessageContaining("a file is there");
  }

  @Test
  void aSocketsPathHasALimit() throws IOException {
    check("0.0.0.0", "s".repeat(106));
    assertThatThrownBy(() -> check("0.0.0.0", "s".repeat(107))).hasMessageContaining("too long");
  }

  @Test
  void anIpv6PeerOfANodeOnIpv4DrawsAWarning() throws IOException {
    List<String> warnings = new ArrayList<>();
    check("[::]", "a.sock", "10.0.3.7", "[fd00::7]").checkPeerFamilies(warnings::add);
    assertThat(warnings).isEmpty();
    check("0.0.0.0", "a.sock", "10.0.3.7", "[fd00::7]").checkPeerFamilies(warnings::add);
    assertThat(warnings).singleElement().asString().contains("fd00", "[::]");
  }

  private Settings check(String listen, String socket, String... peers) throws IOException {
    return Settings.check(
        new Options(
            dir.resolve("ana"),
            listen,
            null,
            List.of(peers),
            dir.resolve("state"),
            Path.of(socket),
            List.of(),
            List.of(),
            null,
            null,
            false,
            false,
            false,
            List.of(),
            FleetOptions.NONE));
  }

  @Test
  void anUplinkIsGivenInBitsASecond() throws IOException {
    assertThat(uplinkOf("")).isEqualTo(UplinkRate.UNKNOWN);
    assertThat(uplinkOf("uplink = '64kbit'")).isEqualTo(UplinkRate.declared(8_000));
    assertThat(uplinkOf("uplink = '2.5 Mbit/s'")).isEqualTo(UplinkRate.declared(312_500));
    for (String wrong : List.of("2", "2mb", "0kbit", "-1mbit", "101gbit", "")) {
      assertThatThrownBy(() -> uplinkOf("uplink = '" + wrong + "'"))
          .hasMessageContaining("such as 2mbit");
    }
  }

  private UplinkRate uplinkOf(String line) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("harrow.toml"),
            "credentials = 'ana'\nstate = 'state'\nsocket = 'a.sock'\n" + line);
    return Settings.check(ConfigFile.read(file)).uplink();
  }
}
