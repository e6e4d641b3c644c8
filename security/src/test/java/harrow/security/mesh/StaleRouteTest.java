package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * B66: a way to the root that was heard of while all was well is not tried once the root is gone.
 */
class StaleRouteTest {
  /** It was sure when it was sent, but has no later word of the root than its receiver had (T4). */
  @Test
  void anInvitationThatIsOlderThanTheLossIsNotTaken() {
    Mesh mesh = new Mesh(1, 300 * MS);
    List<Host> hosts = mesh.sites(3, 1, 20 * SECOND);
    Host root = hosts.get(0);
    Host next = hosts.get(1);
    Host last = hosts.get(2);
    List<Frame> heard = new ArrayList<>();
    new Implant(last).record(heard, _ -> true);
    long lostUs = mesh.nowUs();
    root.freeze(true);
    mesh.await(5 * SECOND, "a call", () -> next.view(GROUP) == null);
    mesh.runFor(300 * MS);

    Place underRoot = new Place(List.of(root.rank(), last.rank()), true);
    new Implant(next)
        .hear(last, new Hello(GROUP, underRoot, true, (int) ((mesh.nowUs() - lostUs) / MS)));
    mesh.awaitView(5 * SECOND, List.of(next, last));

    assertThat(heard).doesNotContain(new Attach(GROUP));
  }

  @Test
  void theNextRootDoesNotHangFromAnotherOrphan() {
    Mesh mesh = new Mesh(1, 300 * MS);
    List<Host> hosts = mesh.sites(3, 1, 20 * SECOND);
    Host root = hosts.get(0);
    Host next = hosts.get(1);
    Host last = hosts.get(2);
    List<Frame> heard = new ArrayList<>();
    new Implant(last).record(heard, _ -> true);

    Place underRoot = new Place(List.of(root.rank(), last.rank()), true);
    new Implant(next).hear(last, new Hello(GROUP, underRoot, false));
    root.freeze(true);
    mesh.awaitView(5 * SECOND, List.of(next, last));

    assertThat(heard).doesNotContain(new Attach(GROUP));
  }
}
