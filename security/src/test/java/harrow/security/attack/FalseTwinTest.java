package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;

/** V18: a parent says where its twin is, and nothing proves that it has one. */
class FalseTwinTest {
  @Test
  void aParentCannotAimAFloodOfItsChildsDials() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo");
    mesh.runFor(SECOND);
    Host parent = members.getFirst();
    Implant hand = new Implant(parent);
    int[] dials = {0};
    mesh.eavesdrop(datagram ->
        dials[0] +=
            datagram.to().equals(parent.address()) || datagram.from().equals(parent.address())
                ? 0
                : 1);

    for (int port = 1; port <= 500; port++) {
      Contact twin = new Contact(parent.name(), "", Address.v4(0x0b000001, port));
      hand.say(members.getLast(), new Sighted(GROUP, twin, Rank.of(GROUP, twin)));
      mesh.runFor(10 * MS);
    }

    assertThat(dials[0]).as("dials in 5 s").isBetween(1, 10);
  }

  /** A node with several addresses passes for its own twin, and `netcheck` reads the status. */
  @Test
  void aSilentTwinIsNoPeerThatFailsToAnswer() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo");
    Host parent = members.getFirst();
    Contact twin = new Contact(parent.name(), "", Address.v4(0x0b000001, 1));

    new Implant(parent).say(members.getLast(), new Sighted(GROUP, twin, Rank.of(GROUP, twin)));
    mesh.runFor(5 * SECOND);

    assertThat(members.getLast().status().peers())
        .noneMatch(peer -> peer.address().equals(twin.address()));
  }
}
