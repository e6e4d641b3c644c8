package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node has heard of a revocation, loses its disk, and then meets the revoked device first. */
class ForgottenRevocationTest {
  @Test
  @OpenBug(id = "B140", failsWith = "views with the revoked device")
  void itSharesNoKeyWithIt() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy");
    Host thief = hosts.getFirst();
    Host forgetful = hosts.getLast();
    mesh.split(List.of(thief));
    forgetful.revoke(mesh.ca.revoke(thief.name()).encode());
    mesh.awaitView(5 * SECOND, hosts.subList(1, 3));

    mesh.split(List.of(hosts.get(1)));
    forgetful.restart(Memory.EMPTY).join(GROUP).forgetEvents();
    mesh.runFor(20 * SECOND);

    assertThat(forgetful.all(Event.View.class))
        .as("views with the revoked device")
        .allMatch(view -> view.members().size() == 1);
  }
}
