package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** X7: a detour lasts for as long as both its ends are members. */
class DetourTest implements Bulk.Listener {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(3, 2, 10 * SECOND));
  private List<Neighbour> neighbours = List.of();

  @Override
  public void onNeighbours(String group, Bulk.View view, List<Neighbour> all) {
    neighbours = all;
  }

  @Override
  public void onPiece(String group, long neighbour, byte[] piece) {}

  @Test
  void itOutlastsAViewButNotItsMember() {
    Host near = hosts.getFirst();
    near.engine().bulk().listen(this);
    near.engine().bulk().open(GROUP);
    mesh.runFor(SECOND);
    Host far = hosts.stream().skip(1).filter(host -> to(host).isEmpty()).findFirst().orElseThrow();
    near.engine().bulk().detour(GROUP, Set.of(far.name()));
    mesh.runFor(3 * SECOND);
    List<Neighbour> detour = to(far);

    hosts.add(mesh.start(mesh.enrol("van", GROUP), "road").join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    assertThat(to(far)).hasSize(1).isEqualTo(detour);

    hosts.remove(far);
    far.leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    assertThat(to(far)).isEmpty();
  }

  private List<Neighbour> to(Host host) {
    return neighbours.stream().filter(each -> each.name().equals(host.name())).toList();
  }
}
