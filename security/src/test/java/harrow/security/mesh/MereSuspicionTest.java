package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.TreeFrame.Report;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B63: some first reports of a view are late, and then another child fades. */
class MereSuspicionTest {
  @Test
  void itEndsNoView() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 2, 10 * SECOND));
    Host root = hosts.getFirst();
    Host late = hosts.get(2);
    Host fading = hosts.get(4);
    new Implant(root)
        .tamper((from, frame) ->
            from.equals(late.name()) && frame instanceof Report ? List.of() : List.of(frame));
    hosts.removeLast().leave(GROUP);
    mesh.awaitView(2 * SECOND, hosts);
    mesh.runFor(3 * SECOND);
    root.forgetEvents();

    mesh.split(List.of(fading, hosts.get(5)));
    for (int i = 0; i < 48; i++) {
      root.send(GROUP, "x");
      mesh.runFor(10 * MS);
    }
    mesh.heal();
    mesh.runFor(SECOND);

    assertThat(root.all(Event.Rekeying.class)).isEmpty();
  }
}
