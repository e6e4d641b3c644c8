package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On long ways, a cut leaves the root linked to one member, who heads no site (T6, T7). */
class SingleBridgeTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 7, 10, 11, 14, 15})
  void theGroupIsOneWithinTheDeadline(int bridge) {
    Mesh mesh = new Mesh(1, 140 * MS);
    List<Host> hosts = mesh.sites(4, 4, 20 * SECOND);
    Host root = hosts.getFirst();

    for (Host other : hosts.subList(1, hosts.size())) {
      if (other != hosts.get(bridge)) {
        mesh.sever(root, other);
      }
    }
    mesh.runFor(10 * SECOND);

    assertThat(Mesh.shareView(GROUP, hosts)).isTrue();
    // A group that never noticed the cut has one view too, but it carries nothing.
    mesh.awaitAllHeard(10 * SECOND, hosts);
  }
}
