package harrow.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Searches all the memory of another JVM, garbage included, for a key that it has used. */
class ErasureTest {
  private static final long SEED = 4711;

  /** Uses a key in every way, across a collection, and stops before and after erasing it. */
  static final class Subject {
    public static void main(String[] args) throws IOException {
      Secret secret = Secret.random(Entropy.seeded(SEED));
      Aead aead = new Aead(secret);
      System.gc();
      byte[] packet = new byte[Aead.TAG_BYTES];
      aead.seal(0, 0, packet, 0, 0, packet, 0, 0, packet, 0);
      secret.derive("child").combine("both", secret).erase();
      secret.agree(secret.blind()).orElseThrow().erase();
      secret.lend(bytes -> Hash.of("hash", bytes));
      secret.erase();
      pause();
      aead.erase();
      pause();
      Reference.reachabilityFence(secret);
      Reference.reachabilityFence(aead);
    }

    private static void pause() throws IOException {
      System.out.print('.');
      System.out.flush();
      System.in.read();
    }
  }

  @Test
  void rawMemoryHoldsAKeyUntilItIsErased() throws IOException {
    Process subject =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-Xmx32m",
                "-Xint",
                "-cp",
                System.getProperty("java.class.path"),
                Subject.class.getName())
            .start();
    try {
      assertThat(subject.getInputStream().read()).isEqualTo('.');
      assertThat(holdsTheKey(subject)).isTrue();
      subject.getOutputStream().write('\n');
      subject.getOutputStream().flush();
      assertThat(subject.getInputStream().read()).isEqualTo('.');
      assertThat(holdsTheKey(subject)).isFalse();
    } finally {
      subject.destroyForcibly();
    }
  }

  private static boolean holdsTheKey(Process subject) throws IOException {
    byte[] bytes = new byte[Secret.BYTES];
    Entropy.seeded(SEED).fill(bytes);
    // X25519 changes the first and the last byte of its own copy.
    String key = new String(Arrays.copyOfRange(bytes, 1, bytes.length - 1), ISO_8859_1);
    Path process = Path.of("/proc", Long.toString(subject.pid()));
    try (RandomAccessFile memory = new RandomAccessFile(process.resolve("mem").toFile(), "r")) {
      for (String mapping : Files.readAllLines(process.resolve("maps"), ISO_8859_1)) {
        String[] fields = mapping.split("[- ]", 4);
        if (fields[2].startsWith("rw")) {
          long start = Long.parseLong(fields[0], 16);
          byte[] contents = new byte[Math.toIntExact(Long.parseLong(fields[1], 16) - start)];
          memory.seek(start);
          memory.readFully(contents);
          if (new String(contents, ISO_8859_1).contains(key)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
