package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D7: two nodes on different networks have only ever known a hub, which keeps them apart. */
class OnlyPeerTest {
  @Test
  @OpenBug(id = "B3", failsWith = "revoked at the other node")
  void itsRevocationStillReachesBoth() {
    Mesh mesh = new Mesh(1);
    Host hub = mesh.start(mesh.enrol("hub", GROUP, "medics"), "hq").join(GROUP);
    List<Address> peers = List.of(hub.address());
    Host ben = mesh.start(mesh.enrol("ben", GROUP), "north", peers).join(GROUP);
    Host cho = mesh.start(mesh.enrol("cho", "medics"), "south", peers);
    // The harness changes frames as they arrive, so what the hub would withhold is dropped there.
    for (Host host : List.of(ben, cho)) {
      new Implant(host).tamper((_, frame) -> namesOthers(frame) ? List.of() : List.of(frame));
    }
    mesh.runFor(20 * SECOND);

    cho.revoke(mesh.ca.revoke(hub.name()).encode());
    mesh.runFor(60 * SECOND);

    assertThat(ben.status().revoked()).as("revoked at the other node").contains(hub.name());
  }

  private static boolean namesOthers(Frame frame) {
    return frame instanceof NodeFrame.Introduction
        || frame instanceof NodeFrame.Claim
        || frame instanceof NodeFrame.Revoked;
  }
}
