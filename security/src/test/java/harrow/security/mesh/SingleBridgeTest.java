package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On long ways, a cut leaves the root linked to one member, who heads no site (T7, T8). */
class SingleBridgeTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 7, 10, 11, 14, 15})
  void theGroupIsOneWithinTheDeadline(int bridge) {
    Mesh mesh = new Mesh(1, 140 * MS);
    List<Host> hosts =
        IntStream.range(0, 16)
            .mapToObj(i -> mesh.start(mesh.enrol("n" + i, GROUP), "site-" + i / 4).join(GROUP))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    Host root = hosts.getFirst();
    mesh.awaitView(20 * SECOND, hosts);
    mesh.runFor(20 * SECOND);

    for (Host other : hosts.subList(1, hosts.size())) {
      if (other != hosts.get(bridge)) {
        mesh.sever(root, other);
      }
    }
    mesh.runFor(10 * SECOND);

    assertThat(Mesh.shareView(GROUP, hosts)).isTrue();
  }
}
