package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** B88: the root comes back under its own name, with a credential that lacks the group. */
class LostGrantTest {
  @Test
  void theOthersGoOnWithoutIt() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy", "di");
    List<Host> rest = hosts.subList(1, hosts.size());
    Host root = hosts.getFirst();
    mesh.runFor(5 * SECOND);

    root.freeze(true);
    Host reissued = mesh.start(mesh.enrol(root.name(), "medics"), "");
    mesh.readdress(reissued, root.address());
    rest.getFirst().send(GROUP, "anybody?");

    mesh.awaitView(5 * SECOND, rest);
    mesh.runFor(SECOND);
    assertThat(rest.getFirst().results()).hasSize(1);
  }
}
