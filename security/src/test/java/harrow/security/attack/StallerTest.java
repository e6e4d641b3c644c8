package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Bottleneck;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.frame.StreamFrame;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * B50: a member acknowledges nothing, and ignores the search for who holds the group back (O18).
 */
class StallerTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "4, 0", "7, 4"})
  void everyMemberNamesItAndItsParent(int place, int parent) {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> members = mesh.sites(3, 4, 15 * SECOND);
    Host staller = members.get(place);
    new Implant(staller)
        .record(
            new ArrayList<>(),
            frame -> !(frame instanceof StreamFrame || frame instanceof LoadFrame.Behind));

    members.getLast().send(GROUP, "never stable");
    mesh.runFor(14 * SECOND);

    Bottleneck link =
        new Bottleneck(Bottleneck.Cause.LINK, members.get(parent).name(), staller.name());
    assertThat(members)
        .map(member -> member.status().groups().getFirst().bottleneck())
        .containsOnly(link);
  }
}
