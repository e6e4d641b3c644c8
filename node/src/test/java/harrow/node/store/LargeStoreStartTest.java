package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A store that is silent for 6 s is called hung, and a slow card reads 100 MB in that time. */
class LargeStoreStartTest extends KeptCamp {
  @Test
  @OpenBug(id = "B2464", failsWith = "the bytes read before the first answer")
  void itsFirstAnswerDoesNotWaitForTheWholeFileToBeRead() throws IOException {
    // The first restart loads the classes, which would count as reading too.
    ana.reboot();
    ana.put("ford", "open");
    sendMany(ana, "m", 10_000);
    ana.kill();

    long before = bytesRead();
    ana.start();
    ana.put("ford", "closed");
    long read = bytesRead() - before;

    assertThat(read)
        .as("the bytes read before the first answer")
        .isLessThan(Files.size(ana.file()) / 2);
  }

  private static long bytesRead() throws IOException {
    String rchar = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(rchar.substring("rchar: ".length()));
  }
}
