package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.serving.Uptime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A time namespace shows a process the clocks that it would see after a suspension. */
class UptimeIT {
  private static final Duration SLEEP = Duration.ofDays(1);

  static final class Subject {
    public static void main(String[] args) {
      System.out.print(Uptime.nowMs());
    }
  }

  @Test
  void theTimeForWhichTheMachineSleptCounts() throws IOException {
    long beforeMs = Uptime.nowMs();
    Process woken =
        new ProcessBuilder(
                "unshare",
                "--map-root-user",
                "--time",
                "--boottime=" + SLEEP.toSeconds(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Subject.class.getName())
            .redirectErrorStream(true)
            .start();

    long readMs = Long.parseLong(woken.inputReader().readLine());

    assertThat(readMs - SLEEP.toMillis()).isBetween(beforeMs, Uptime.nowMs());
  }
}
