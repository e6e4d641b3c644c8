package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.roster.Roster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B1054: the best offer comes by a very slow link, from a member that is already cut off (T5). */
class SilentBackupTest {
  private final Mesh mesh = new Mesh(1, 100 * MS);
  private final List<Host> members = mesh.sites(4, 1, 15 * SECOND);
  private final Host gone = members.get(1);
  private final Host orphan = members.getLast();

  @Test
  void theMemberThatTookItIsNotLeftOut() {
    Bottleneck slow = new Bottleneck(mesh, List.of(gone), List.of(orphan), 1 << 20);
    slow.withDelay(SECOND);
    Roster roster = new Implant(gone).view(GROUP).roster();
    Place place = new Place(List.of(roster.get(0).rank(), roster.get(1).rank()), true);
    Implant inOrphan = new Implant(orphan);
    for (int second = 0; second < 20; second++) {
      inOrphan.say(gone, new Hello(GROUP, place, false, 0));
      slow.runFor(SECOND);
    }
    members.forEach(Host::forgetEvents);

    List<Host> side = members.subList(2, 4);
    mesh.split(side);
    side.getFirst().send(GROUP, "anybody there?");
    inOrphan.hear(gone, new Hello(GROUP, place, true, 0));

    mesh.awaitView(5 * SECOND, side);
    assertThat(side).allSatisfy(each -> assertThat(each.all(Event.View.class)).hasSize(1));
  }
}
