package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.node.clients.Switchboard;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a disk that takes its time over a revocation. */
class SlowDiskTest implements Effects {
  private static final Address HERE = Address.v4(1, 1);

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final List<Consumer<Boolean>> saving = new ArrayList<>();
  private final Switchboard switchboard = new Switchboard(_ -> engine(), saving::add);
  private long nowUs;

  @Test
  void onlyTheClientThatRevokesWaits(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("s");
    Self self = new Self("ana", HERE, "", List.of());
    ca.issue("thief", List.of("ops"), entropy);
    String statement = Base64.getEncoder().encodeToString(ca.revoke("thief").encode());
    try (Selector selector = Selector.open();
        ClientSocket clients = new ClientSocket(path, selector, switchboard, self, _ -> {});
        SocketChannel operator = SocketChannel.open(UnixDomainSocketAddress.of(path));
        SocketChannel other = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      say(operator, "{'op':'revoke','data':'" + statement + "'}\n{'op':'status'}");
      run(selector, clients);
      say(other, "{'op':'status'}");
      run(selector, clients);
      assertThat(heard(other)).contains("thief");
      assertThat(heard(operator)).contains("hello").hasLineCount(1);
      assertThat(selector.selectNow(_ -> {})).as("keys that would keep the loop awake").isZero();

      saving.getFirst().accept(true);
      run(selector, clients);
      assertThat(heard(operator)).startsWith("{\"event\":\"revoked\"}").contains("status");
    }
  }

  @Test
  void aNodeThatIsStoppedMeanwhileStillAnswers(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("s");
    Self self = new Self("ana", HERE, "", List.of());
    ca.issue("thief", List.of("ops"), entropy);
    String statement = Base64.getEncoder().encodeToString(ca.revoke("thief").encode());
    try (Selector selector = Selector.open();
        ClientSocket clients = new ClientSocket(path, selector, switchboard, self, _ -> {});
        SocketChannel operator = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      say(operator, "{'op':'revoke','data':'" + statement + "'}\n{'op':'status'}");
      run(selector, clients);
      clients.stop(nowUs);
      run(selector, clients);

      saving.getFirst().accept(true);
      clients.flush();
      clients.reap(nowUs);
      run(selector, clients);
      assertThat(heard(operator)).containsSubsequence("{\"event\":\"revoked\"}", "status");
      assertThat(clients.hasStopped()).isTrue();
    }
  }

  private void run(Selector selector, ClientSocket clients) throws IOException {
    for (int cycle = 0; cycle < 10; cycle++, nowUs += 1000) {
      List<SelectionKey> ready = new ArrayList<>();
      selector.selectNow(ready::add);
      for (SelectionKey key : ready) {
        clients.onReady(nowUs, key);
      }
      switchboard.advance(nowUs);
      clients.flush();
      clients.reap(nowUs);
    }
  }

  private static void say(SocketChannel client, String request) throws IOException {
    client.write(UTF_8.encode(request.replace('\'', '"') + "\n"));
  }

  private static String heard(SocketChannel client) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    client.configureBlocking(false);
    client.read(buffer);
    return UTF_8.decode(buffer.flip()).toString();
  }

  private Engine engine() {
    var identity = ca.issue("ana", List.of("ops"), entropy);
    var settings = new Engine.Settings(identity, HERE, "", List.of(), List.of());
    return new Engine(settings, Memory.EMPTY, entropy, this, 0);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {}

  @Override
  public void emit(Event event) {}

  @Override
  public void remember(Memory memory) {}
}
