package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B89: a device is retired at its own node. */
class OwnRevocationTest {
  @Test
  void itsOpenSendsEndAsIfItHadBeenRevokedElsewhere() {
    Mesh mesh = new Mesh(1, 100 * MS);
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    Host retired = hosts.getLast();

    retired.send(GROUP, "last words");
    retired.revoke(mesh.ca.revoke(retired.name()).encode());

    mesh.awaitView(5 * SECOND, hosts.subList(0, 2));
    mesh.awaitView(5 * SECOND, List.of(retired));
    mesh.runFor(SECOND);
    assertThat(retired.results()).hasSize(1).noneMatch(Result.Stable.class::isInstance);
  }
}
