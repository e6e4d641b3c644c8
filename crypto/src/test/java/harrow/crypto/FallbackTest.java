package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process chooses its suite once, so each case has a process of its own. */
class FallbackTest {
  @ParameterizedTest
  @CsvSource({"-Dos.arch=riscv64, true", "-Dharrow.crypto=java, false"})
  void javaCountsAsAFallbackUnlessItWasAskedFor(String option, String expected) throws IOException {
    Process java =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                option,
                "-cp",
                System.getProperty("java.class.path"),
                FallbackTest.class.getName())
            .start();

    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).isEqualTo(expected);
  }

  public static void main(String[] args) {
    System.out.print(Suites.isFallback());
  }
}
