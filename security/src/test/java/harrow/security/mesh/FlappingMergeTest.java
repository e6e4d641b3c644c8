package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** V19: backing off must not make a heal late, however many merges a bad link has broken off. */
class FlappingMergeTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7, 12})
  void theHealIsInTime(int flaps) {
    Mesh mesh = new Mesh(1, 310 * MS);
    List<Host> hosts = mesh.sites(2, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    mesh.split(List.of(root));
    mesh.runFor(10 * SECOND);

    for (int flap = 0; flap < flaps; flap++) {
      mesh.heal();
      root.forgetEvents();
      mesh.await(5 * SECOND, "a call", () -> !root.all(Event.Rekeying.class).isEmpty());
      mesh.split(List.of(root));
      mesh.runFor(3 * SECOND);
    }
    mesh.heal();

    mesh.awaitView(10 * SECOND, hosts);
  }
}
