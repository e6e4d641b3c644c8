package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.TreeFrame.Detach;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leaver's last word can lie in a link until the node is back, and is somebody's parent. */
class LateFarewellTest {
  private final Mesh mesh = new Mesh(1);

  @Test
  void aChildThatLetsGoSaysSo() {
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host root = hosts.get(0);
    Host head = hosts.get(2);

    List<Frame> heard = new ArrayList<>();
    new Implant(root).record(heard, _ -> true);
    new Implant(head).hear(root, new Gone(GROUP, 1, 1));
    root.send(GROUP, "meanwhile");
    mesh.runFor(SECOND / 2);

    assertThat(heard).contains(new Detach(GROUP));
    assertThat(root.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}
