package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rank follows from a site, and hearsay must not make a root take a child for its better. */
class FalseSiteTest {
  private final Mesh mesh = new Mesh(3);
  private final List<Host> members = mesh.group("ana", "bo", "cy");
  private final Host root = members.get(0);
  private final Host liar = members.get(1);
  private final Host absentee = members.get(2);

  @ParameterizedTest
  @ValueSource(longs = {3, 5, 6, 8, 12, 20, 40})
  void theGroupGoesOnOnceTheLiarHasLeft(long idleSeconds) {
    absentee.leave(GROUP);
    mesh.awaitView(2 * SECOND, List.of(root, liar));
    mesh.runFor(idleSeconds * SECOND);
    Contact elsewhere =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new Contact(absentee.name(), "site-" + i, absentee.address()))
            .filter(contact -> Rank.of(GROUP, contact) < root.rank())
            .findFirst()
            .orElseThrow();
    new Implant(liar).say(root, new Sighted(GROUP, elsewhere, Rank.of(GROUP, elsewhere)));
    mesh.runFor(200 * MS);

    absentee.join(GROUP);
    mesh.awaitView(10 * SECOND, members);
    mesh.runFor(5 * SECOND);
    liar.leave(GROUP);
    mesh.awaitView(10 * SECOND, List.of(root, absentee));
  }
}
