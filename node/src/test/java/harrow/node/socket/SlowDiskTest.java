package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.node.Alone;
import harrow.node.clients.Switchboard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a disk that takes its time over a revocation. */
class SlowDiskTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final List<Consumer<Boolean>> saving = new ArrayList<>();
  @AutoClose private Served served;
  @AutoClose private SocketChannel operator;
  private long nowUs;

  @BeforeEach
  void revokeAndAskForTheStatus(@TempDir Path directory) throws IOException {
    served =
        new Served(
            directory, new Switchboard(_ -> new Alone(_ -> {}).engine(ca, entropy), saving::add));
    ca.issue("thief", List.of("ops"), entropy);
    String statement = Base64.getEncoder().encodeToString(ca.revoke("thief").encode());
    operator = served.connect();
    Served.say(operator, "{'op':'revoke','data':'" + statement + "'}\n{'op':'status'}");
    run();
  }

  @Test
  void onlyTheClientThatRevokesWaits() throws IOException {
    try (SocketChannel other = served.connect()) {
      Served.say(other, "{'op':'status'}");
      run();
      assertThat(heard(other)).contains("thief");
      assertThat(heard(operator)).contains("hello").hasLineCount(1);
      assertThat(served.selector.selectNow(_ -> {}))
          .as("keys that would keep the loop awake")
          .isZero();

      saving.getFirst().accept(true);
      run();
      assertThat(heard(operator)).startsWith("{\"event\":\"revoked\"}").contains("status");
    }
  }

  @Test
  void aNodeThatIsStoppedMeanwhileStillAnswers() throws IOException {
    served.clients.stop(nowUs);
    run();

    saving.getFirst().accept(true);
    served.clients.flush();
    served.clients.reap(nowUs);
    run();
    assertThat(heard(operator)).containsSubsequence("{\"event\":\"revoked\"}", "status");
    assertThat(served.clients.hasStopped()).isTrue();
  }

  @Test
  void andAnswersOnceIfTheDiskNeverDoes() throws IOException {
    served.clients.stop(nowUs);
    while (nowUs < 5_000_000) {
      run();
    }
    saving.getFirst().accept(true);
    run();

    assertThat(heard(operator))
        .containsSubsequence("could not save it", "\"event\":\"status\"")
        .doesNotContain("{\"event\":\"revoked\"}");
    assertThat(served.clients.hasStopped()).isTrue();
  }

  private void run() throws IOException {
    for (int cycle = 0; cycle < 10; cycle++, nowUs += 1000) {
      served.cycle(nowUs);
    }
  }

  private static String heard(SocketChannel client) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    client.read(buffer);
    return UTF_8.decode(buffer.flip()).toString();
  }
}
