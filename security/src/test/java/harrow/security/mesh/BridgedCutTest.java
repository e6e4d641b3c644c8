package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On long ways, a cut through every site leaves two halves that meet in one member (T6, T9). */
class BridgedCutTest {
  /** Each of these took about 6 s while only a child of the root could offer the way round. */
  @ParameterizedTest
  @ValueSource(ints = {2, 16, 19, 22, 25})
  void theGroupIsOneInHalfTheDeadline(int seed) {
    Mesh mesh = new Mesh(seed, 140 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 4, 20 * SECOND));
    Collections.shuffle(hosts, new Random(seed));

    for (Host one : hosts.subList(1, 8)) {
      hosts.subList(8, 16).forEach(other -> mesh.sever(one, other));
    }
    mesh.runFor(5 * SECOND);

    assertThat(Mesh.shareView(GROUP, hosts)).isTrue();
  }
}
