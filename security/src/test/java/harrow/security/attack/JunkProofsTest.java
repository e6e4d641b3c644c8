package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.Proof;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.wire.Reader;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A device that no view lists hangs from a member, and reports junk as proofs. */
class JunkProofsTest {
  @Test
  void noneIsKeptOrPassedOn() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo");
    Host victim = members.getLast();
    Stowaway liar = new Stowaway(mesh, "mallory");
    List<Frame> atRoot = new ArrayList<>();
    new Implant(members.getFirst()).record(atRoot, _ -> true);
    Implant inside = new Implant(victim);
    List<Proof> junk = Proof.bounded(Collections.nCopies(4000, new Proof(1, new byte[9])));

    inside.hear(liar.host, new Attach(GROUP));
    inside.hear(liar.host, Report.awaiting(GROUP, inside.view(GROUP).id(), 1).with(junk));
    mesh.runFor(100 * MS);

    assertThat(atRoot)
        .filteredOn(Report.class::isInstance)
        .isNotEmpty()
        .allMatch(frame -> ((Report) frame).proofs().isEmpty());
  }

  /** Others' proofs stay as bytes, and so take little more memory than wire. */
  @Test
  void aFrameCarriesOnlySoMany() {
    List<Proof> junk = Collections.nCopies(4000, new Proof(1, new byte[0]));

    Frame heard = Codec.decode(new Reader(Codec.encode(Report.awaiting(GROUP, 1, 1).with(junk))));

    assertThat(((Report) heard).proofs()).hasSizeLessThan(Proof.MAX_WEIGHT / 32);
  }
}
