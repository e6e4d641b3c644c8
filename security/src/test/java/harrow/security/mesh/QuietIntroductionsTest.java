package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D7: introductions that are sent into a cut make more links silent, and so slow every verdict. */
class QuietIntroductionsTest {
  /** Without any introductions the mean is 10.5 s, and with prompt ones 15 s. */
  @Test
  void theyDoNotSlowTheWayRoundACut() {
    double mean =
        IntStream.rangeClosed(1, 12).mapToDouble(this::secondsToRecover).average().orElseThrow();

    assertThat(mean).isLessThan(13);
  }

  /** From a cut that one member bridges, until what all send 5 s later has its outcomes. */
  private double secondsToRecover(int seed) {
    Mesh mesh = new Mesh(seed, 140 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 4, 20 * SECOND));
    Collections.shuffle(hosts, new Random(seed));
    for (Host one : hosts.subList(1, 8)) {
      hosts.subList(8, 16).forEach(other -> mesh.sever(one, other));
    }
    long cutUs = mesh.nowUs();
    mesh.runFor(5 * SECOND);
    hosts.forEach(host -> host.send(GROUP, "hello"));
    mesh.await(60 * SECOND, "outcomes", () -> hosts.stream().noneMatch(h -> h.results().isEmpty()));
    return (mesh.nowUs() - cutUs) / (double) SECOND;
  }
}
