package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T12: whoever joins during a split knows who is missing by its first outcome (B154). */
class NewcomerTest {
  /** The names differ in rank, so that the newcomers are roots, heads and leaves in turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void newcomersAreToldBeforeTheirFirstOutcome(int seed) {
    Mesh mesh = new Mesh(seed, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, hosts);
    List<Host> waiting = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      waiting.add(mesh.start(mesh.enrol("new" + seed + "-" + i, GROUP), "site" + seed).join(GROUP));
    }
    hosts.addAll(waiting);
    mesh.awaitView(10 * SECOND, hosts);
    waiting.forEach(newcomer -> newcomer.send(GROUP, "who hears me?"));
    while (!waiting.isEmpty()) {
      mesh.await(SECOND, "an outcome", () -> waiting.stream().anyMatch(NewcomerTest::hasOutcome));
      Host told = waiting.stream().filter(NewcomerTest::hasOutcome).findAny().orElseThrow();
      assertThat(told.status().groups().getFirst().missing()).containsExactly(lost.name());
      waiting.remove(told);
    }
  }

  private static boolean hasOutcome(Host host) {
    return !host.results().isEmpty();
  }
}
