package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member waits for a guest (T9) that hangs from the root already, and whose word is lost. */
class AbsentGuestTest {
  private static final long ONE_WAY_US = 280 * MS;

  @Test
  void theRollCallIsNotHeldUp() {
    Mesh mesh = new Mesh(1, ONE_WAY_US);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 30 * SECOND));
    Host guest = hosts.get(2);
    Implant host = new Implant(hosts.get(1));
    host.tamper((_, frame) -> frame instanceof Hello ? List.of() : List.of(frame));
    hosts.removeLast().leave(GROUP);
    mesh.runFor(ONE_WAY_US);

    host.hear(guest, new Hello(GROUP, new Place(List.of(guest.rank()), false), true));

    // A call, an answer and an install.
    mesh.awaitView(3 * ONE_WAY_US + 100 * MS, hosts);
  }
}
