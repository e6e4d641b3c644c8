package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Status.Reach;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node says of a link that is no edge of a tree, while netcheck keeps probing it. */
class DeafPeerTest {
  private static final int SEEDS = 200;

  @Test
  void itIsCalledOneWayAndNeverUp() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Mesh mesh = new Mesh(seed, 300);
      List<Host> hosts = mesh.group("ana", "ben", "cho");
      Host deaf = hosts.get(1);
      Host checker = hosts.get(2);
      mesh.runFor(3 * SECOND + seed * 30 * MS);
      assertThat(check(mesh, checker, deaf)).as("seed " + seed).containsOnly(Reach.UP);

      mesh.runFor(seed * 4 * MS);
      mesh.deafen(deaf);
      mesh.awaitView(5 * SECOND, List.of(hosts.getFirst(), checker));
      mesh.runFor(SECOND);
      assertThat(check(mesh, checker, deaf))
          .as("seed " + seed)
          .contains(Reach.ONE_WAY)
          .doesNotContain(Reach.UP);
    }
  }

  /** Probes for six seconds, and returns what was said in the last four. */
  private static List<Reach> check(Mesh mesh, Host checker, Host other) {
    List<Reach> said = new ArrayList<>();
    for (int poll = 0; poll < 30; poll++) {
      checker.engine().probe(mesh.nowUs(), 1, other.address());
      mesh.runFor(200 * MS);
      checker.status().peers().stream()
          .filter(peer -> peer.name().equals(other.name()))
          .forEach(peer -> said.add(peer.reach()));
    }
    return said.subList(10, 30);
  }
}
