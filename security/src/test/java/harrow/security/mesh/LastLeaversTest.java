package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** V10: when all leave, no later view can speak for one that a leaver has given up. */
class LastLeaversTest {
  @Test
  void eachAsksTheOtherAgainAfterAVerdict() {
    Mesh mesh = new Mesh(1, MS);
    List<Host> hosts = mesh.sites(1, 2, 10 * SECOND);

    mesh.split(hosts.subList(0, 1));
    hosts.forEach(host -> host.leave(GROUP));
    mesh.runFor(2 * SECOND);
    mesh.heal();
    mesh.runFor(4 * SECOND);

    for (Host host : hosts) {
      assertThat(host.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(true);
    }
  }
}
