package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.serving.Certified;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The door for phones, with the authority and the package that an earlier release has made. */
class DoorwayTest {
  private static final Path EARLIER = Path.of("src/test/resources/ae18ae94");
  private static final char[] PASSWORD = "atakatak".toCharArray();

  private final List<String> said = new ArrayList<>();
  @TempDir private Path directory;
  private Invitations invitations;
  private Doorway doorway;

  @BeforeEach
  void open() throws IOException, GeneralSecurityException {
    Files.createDirectory(directory.resolve("people"));
    for (String file : List.of("authority.pem", "people/maria")) {
      Files.copy(EARLIER.resolve(file), directory.resolve(file));
    }
    invitations = new Invitations(directory);
    doorway = Doorway.forInvited(invitations.tls(), invitations);
  }

  @Test
  void anEarlierPackageGetsInAndNothingPassesOnceItIsWithdrawn() throws Exception {
    EmbeddedChannel server = arrive();
    EmbeddedChannel maria = dial(server, EARLIER.resolve("maria.zip"));
    say(maria, server);
    assertThat(said).containsExactly("in");
    assertThat(server.releaseInbound()).isTrue();

    invitations.withdraw("maria");
    say(maria, server);
    assertThat(server.inboundMessages()).isEmpty();
    assertThat(said).containsExactly("in", "its invitation has been withdrawn or replaced");
  }

  @Test
  void aNewPackageOfAnEarlierAuthorityHasTheKeyIdentifiersThatStrictClientsNeed() throws Exception {
    invitations.invite("omar", "10.0.0.1:8089", directory.resolve("omar.zip"));
    KeyStore keys = keysOf(directory.resolve("omar.zip"));
    assertThat(keys.getCertificateChain("client"))
        .hasSize(2)
        .allMatch(each -> new Certified((X509Certificate) each, null).hasKeyIdentifier());

    var _ = dial(arrive(), directory.resolve("omar.zip"));
    assertThat(said).containsExactly("in");
  }

  @Test
  void asManyMayDialAtOnceAsTheServerTakes() {
    for (EmbeddedChannel each : Stream.generate(this::arrive).limit(2048).toList()) {
      each.advanceTimeBy(30, TimeUnit.SECONDS);
      each.runPendingTasks();
      assertThat(each.isOpen()).isTrue();
    }
  }

  private EmbeddedChannel arrive() {
    EmbeddedChannel server = new EmbeddedChannel();
    server.freezeTime();
    doorway.consider(server, null, () -> said.add("in"), said::add);
    return server;
  }

  private static EmbeddedChannel dial(EmbeddedChannel server, Path zip) throws Exception {
    KeyStore keys = keysOf(zip);
    X509Certificate[] chain =
        Stream.of(keys.getCertificateChain("client"))
            .map(X509Certificate.class::cast)
            .toArray(X509Certificate[]::new);
    EmbeddedChannel client =
        new EmbeddedChannel(
            SslContextBuilder.forClient()
                .keyManager((PrivateKey) keys.getKey("client", PASSWORD), chain)
                .trustManager(chain[1])
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(server.alloc()));
    client.freezeTime();
    for (int flight = 0; flight < 3; flight++) {
      carry(client, server);
      carry(server, client);
    }
    return client;
  }

  private static void say(EmbeddedChannel client, EmbeddedChannel server) {
    client.writeOutbound(Unpooled.copiedBuffer("<event", UTF_8));
    carry(client, server);
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    while (from.readOutbound() instanceof Object bytes) {
      to.writeInbound(bytes);
    }
  }

  private static KeyStore keysOf(Path zip) throws IOException, GeneralSecurityException {
    try (ZipFile file = new ZipFile(zip.toFile())) {
      var entry =
          file.stream()
              .filter(each -> each.getName().endsWith("client.p12"))
              .findFirst()
              .orElseThrow();
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(new ByteArrayInputStream(file.getInputStream(entry).readAllBytes()), PASSWORD);
      return keys;
    }
  }
}
