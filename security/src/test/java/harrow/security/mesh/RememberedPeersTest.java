package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D1: a node that was given no peers remembers one that found it, and looks for it next time. */
class RememberedPeersTest {
  private final Mesh mesh = new Mesh(7);
  private final Host ana = mesh.start(mesh.enrol("ana", Mesh.GROUP), "").join(Mesh.GROUP);
  private final Host bo = mesh.start(mesh.enrol("bo", Mesh.GROUP), "").join(Mesh.GROUP);

  RememberedPeersTest() {
    mesh.runFor(15 * SECOND);
    bo.freeze(true);
    mesh.runFor(SECOND);
  }

  @Test
  void withItsDiskItDialsThatPeer() {
    assertThat(ana.disk().peers()).containsExactly(bo.address());
    assertThat(dialledAfterRestart(ana.disk())).containsOnly(bo.address());
  }

  @Test
  void withAnEmptyDiskItDialsNobody() {
    assertThat(dialledAfterRestart(Memory.EMPTY)).isEmpty();
  }

  private List<Address> dialledAfterRestart(Memory disk) {
    List<Address> dialled = new ArrayList<>();
    mesh.eavesdrop(datagram -> dialled.add(datagram.to()));
    ana.restart(disk).join(Mesh.GROUP);
    mesh.runFor(SECOND);
    return dialled;
  }
}
