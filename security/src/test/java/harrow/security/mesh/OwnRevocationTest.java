package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** B150. It has only just met the other, to which it has sent no more than its digest. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1500})
  void itsOwnDoesNotOutrunTheOthersThatItHolds(int others) {
    Mesh mesh = new Mesh(1, 100 * MS);
    Host other = mesh.start(mesh.enrol("bo", GROUP), "");
    Host retired = mesh.start(mesh.enrol("ana", GROUP), "");
    for (int i = 0; i < others; i++) {
      retired.revoke(mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode());
    }
    mesh.runFor(250 * MS);

    retired.revoke(mesh.ca.revoke(retired.name()).encode());
    mesh.runFor(20 * SECOND);

    assertThat(other.status().revoked()).hasSize(others + 1);
  }
}
