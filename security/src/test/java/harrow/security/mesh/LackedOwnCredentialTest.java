package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Belonging;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** G11: a device is back on an earlier credential, and its register names one that it lacks. */
class LackedOwnCredentialTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final Host ana = mesh.sites(1, 2, 10 * SECOND).getFirst();
  private final Identity earlier = mesh.enrol("bo", GROUP);
  private final Host later =
      mesh.start(earlier.under(mesh.ca.widen(earlier.credential(), List.of("boats"))), "far")
          .join(GROUP);

  LackedOwnCredentialTest() {
    mesh.runFor(20 * SECOND);
  }

  @Test
  void itCanJoinAgain() {
    later.resign(GROUP);
    mesh.runFor(10 * SECOND);

    goBack().join(GROUP);
    mesh.runFor(20 * SECOND);

    assertThat(belonging().left()).isEmpty();
    assertThat(belonging().generations()).containsEntry("bo", 1);
  }

  @Test
  void itCanLeave() {
    goBack().resign(GROUP);
    mesh.runFor(20 * SECOND);

    assertThat(belonging().left()).containsExactly("bo");
  }

  /** Its state is as earlier releases saved it, without any credential of its own. */
  private Host goBack() {
    later.kill();
    var tables = new HashMap<>(later.disk().tables());
    assertThat(tables.remove("credentials")).isNotNull();
    return mesh.start(earlier, "far").restart(later.disk().withTables(tables));
  }

  private Belonging belonging() {
    return ana.engine().bulk().belonging(GROUP);
  }
}
