package harrow.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureTest {
  @Test
  void aDumpOfLiveObjectsHoldsAKeyUntilItIsErased(@TempDir Path directory) throws IOException {
    Secret secret = Secret.random(Entropy.seeded(4711));
    Aead aead = new Aead(secret);
    byte[] packet = new byte[Aead.TAG_BYTES];
    aead.seal(0, 0, packet, 0, 0, packet, 0, 0, packet, 0);
    secret.derive("child").erase();
    secret.agree(secret.blind()).orElseThrow().erase();

    secret.erase();
    assertThat(dumpHoldsTheKey(directory.resolve("before.hprof"))).isTrue();
    aead.erase();
    assertThat(dumpHoldsTheKey(directory.resolve("after.hprof"))).isFalse();

    Reference.reachabilityFence(secret);
    Reference.reachabilityFence(aead);
  }

  private static boolean dumpHoldsTheKey(Path dump) throws IOException {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpHeap(dump.toString(), true);
    String key = new String(Secret.random(Entropy.seeded(4711)).bytes(), ISO_8859_1);
    return Files.readString(dump, ISO_8859_1).contains(key);
  }
}
