package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Seek;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B166: a far child falls silent after it has answered, so it is suspect and yet accounted for. */
class SeekStormTest {
  @Test
  void theOthersAreAskedToSeekItOnce() {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> hosts = mesh.sites(5, 1, 10 * SECOND);
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.get(1)).record(heard, frame -> !(frame instanceof Call));

    hosts.getLast().leave(GROUP);
    mesh.runFor(200 * MS);
    hosts.get(2).freeze(true);
    mesh.runFor(3 * SECOND);

    assertThat(heard).filteredOn(Seek.class::isInstance).hasSize(1);
  }
}
