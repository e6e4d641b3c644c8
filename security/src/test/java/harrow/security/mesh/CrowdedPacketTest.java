package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * B231: both ends of 64 kbit/s have lost chunks, so each has gaps to report and repairs to send.
 */
class CrowdedPacketTest {
  private static final int EACH = 20;

  private final Mesh mesh = new Mesh(1, MS);
  private final Host hq = mesh.start(mesh.enrol("n0", GROUP), "s0").join(GROUP);
  private final Host valley = mesh.start(mesh.enrol("n1", GROUP), "s1").join(GROUP);
  private final Bottleneck link = new Bottleneck(mesh, List.of(hq), List.of(valley), 8_000);

  @ParameterizedTest
  @ValueSource(ints = {260, 280, 300})
  void burstsInBothDirectionsAreCarried(int oneWayMs) {
    link.withDelay(oneWayMs * MS).runFor(20 * SECOND);

    for (int i = 0; i < EACH; i++) {
      hq.send(GROUP, "x".repeat(4000));
      valley.send(GROUP, "x".repeat(4000));
      link.runFor(100 * MS);
    }
    link.runFor(120 * SECOND);

    assertThat(hq.results()).hasSize(EACH).allMatch(Result.Stable.class::isInstance);
    assertThat(valley.results()).hasSize(EACH).allMatch(Result.Stable.class::isInstance);
  }
}
