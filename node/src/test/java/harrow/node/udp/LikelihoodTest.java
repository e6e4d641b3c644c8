package harrow.node.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LikelihoodTest {
  @TempDir private Path sysfs;

  @Test
  void whatLiesOnHardwareComesFirstAndWhatHasHeardNothingLast() throws IOException {
    add("eth0", 0, "device", "brport");
    add("br0", 0, "bridge", "lower_eth0");
    add("tap0", 7);
    add("veth1", 7, "brport");
    add("docker0", 7, "bridge", "lower_veth1");
    add("dummy0", 0);

    assertThat(Stream.of("br0", "br0:1", "tap0", "gone", "docker0", "veth1", "dummy0"))
        .map(name -> Likelihood.of(sysfs, name))
        .isSorted()
        .containsExactly(
            Likelihood.HARDWARE,
            Likelihood.HARDWARE,
            Likelihood.HEARD,
            Likelihood.HEARD,
            Likelihood.INNER,
            Likelihood.INNER,
            Likelihood.SILENT);
  }

  private void add(String name, int received, String... entries) throws IOException {
    Path statistics = Files.createDirectories(sysfs.resolve(name, "statistics"));
    Files.writeString(statistics.resolve("rx_packets"), received + "\n");
    for (String entry : entries) {
      Files.createDirectory(statistics.resolveSibling(entry));
    }
  }
}
