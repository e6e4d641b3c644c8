package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.station.Station;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D8: a node that listens on every interface, as by default, learns its address from its peers. */
class OwnAddressTest {
  private static final Address WRONG = Address.v4(0x0b0b0b0b, 53);

  private final Mesh mesh = new Mesh(7);
  private final Host victim = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);

  /** The liar is the first to speak. */
  @ParameterizedTest
  @CsvSource({"medics, false", "medics, true", "ops, true"})
  void neitherABystanderNorARevokedDeviceChoosesIt(String grant, boolean revoked) {
    Station station = victim.internals().station();
    victim.internals().setContact(Fields.with(station.contact(), "address", Address.v4(0, 7400)));
    new Rogue(mesh, mesh.enrol("mallory", grant), "", victim).say(new Preamble(WRONG, new byte[0]));
    mesh.runFor(SECOND);
    if (revoked) {
      victim.revoke(mesh.ca.revoke("mallory").encode());
    }

    Host joiner = mesh.start(mesh.enrol("cy", GROUP), "there").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(victim, joiner));

    var roster = new Implant(joiner).view(GROUP).roster();
    assertThat(roster.get(roster.indexOf("ana")).contact().address()).isEqualTo(victim.address());
  }
}
