package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.station.Promised;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T9: a member puts off its answer to a roll call for one that it has invited. */
class GuestTest {
  @Test
  @OpenBug(id = "B1290", failsWith = "not within 2500 ms: one view")
  void aSlowGuestThatNeverAttachesLeavesARollCallHalfItsTime() {
    Mesh mesh = new Mesh(1, MS).withCrossings(SECOND);
    List<Host> hosts = new ArrayList<>(mesh.sites(1, 3, 10 * SECOND));
    Host member = hosts.get(1);
    Host guest = mesh.start(mesh.enrol("guest", GROUP), "afar");
    mesh.runFor(20 * SECOND);
    List<Frame> heard = new ArrayList<>();
    new Implant(guest).record(heard, _ -> false);

    Place worse = new Place(List.of(member.rank() + 1), true);
    new Implant(member).hear(guest, new Hello(GROUP, worse, true));
    mesh.runFor(100 * MS);
    hosts.removeLast().leave(GROUP);

    mesh.awaitView(Promised.SPLIT_US / 2, hosts);
    mesh.runFor(SECOND);
    assertThat(heard).anyMatch(frame -> frame instanceof Hello hello && hello.invites());
  }
}
