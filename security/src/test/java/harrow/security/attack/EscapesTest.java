package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names and labels end up on operators' terminals, so the wire carries only what is printable. */
class EscapesTest {
  private static final BitSet NONE = new BitSet();

  private final Mesh mesh = new Mesh(7);
  private final Host root = mesh.group("ana", "bo").getFirst();

  @ParameterizedTest
  @ValueSource(strings = {"\033[2J", "a\nb", "\233A", "\u202eevil"})
  void aPeerWithSuchALabelIsRefused(String label) {
    new Rogue(mesh, mesh.enrol("mallory", "medics"), label, root);

    assertThat(root.status().peers()).noneMatch(peer -> peer.site().equals(label));
    assertThat(root.count(Counter.HANDSHAKES_REFUSED)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\033[2J", "cy, di", "cy/0123456789abcdef", ""})
  void noViewListsANameThatNoAuthorityWouldIssue(String name) {
    Stowaway liar = new Stowaway(mesh, "mallory");
    Incarnation run = new Incarnation(liar.host.runKey().id(), 0);
    Contact ghost = new Contact(name, "", Address.v4(0x0b000001, 7400));

    liar.board(
        root,
        new Member(GROUP, liar.host.contact(), run, liar.host.identity().credential(), false),
        new Member(GROUP, ghost, new Incarnation(1, 0), 0, 0, false));
    liar.hand.say(root, new Report(GROUP, 0, 0, NONE, NONE, NONE, 1, Need.FROZEN));
    mesh.runFor(10 * SECOND);

    assertThat(liar.received).hasAtLeastOneElementOfType(Call.class);
    assertThat(root.all(Event.View.class))
        .flatMap(Event.View::members)
        .noneMatch(member -> member.startsWith(name + "/"));
  }
}
