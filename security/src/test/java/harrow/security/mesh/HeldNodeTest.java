package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the tests of real processes assert of a burst among three nodes, if their machine holds one
 * of the three up. Time is simulated, since a real machine would add to the hold.
 */
class HeldNodeTest {
  private static final int SENDS = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void halfASecondChangesNothing(int held) {
    assertSteady(held, 500 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @OpenBug(id = "B76", failsWith = "views that the hold ended")
  void norDoesAWholeOne(int held) {
    assertSteady(held, SECOND);
  }

  private static void assertSteady(int held, long holdUs) {
    Mesh mesh = new Mesh(1, MS);
    List<Host> hosts = mesh.group("ana", "ben", "cho");
    mesh.runFor(30 * SECOND);
    hosts.forEach(Host::forgetEvents);
    Host sender = hosts.getFirst();

    hosts.get(held).freeze(true);
    for (int i = 0; i < SENDS; i++) {
      sender.send(GROUP, "line " + i);
      mesh.runFor(holdUs / SENDS);
    }
    hosts.get(held).freeze(false);
    mesh.runFor(10 * SECOND);

    mesh.awaitView(0, hosts);
    assertThat(sender.all(Event.Rekeying.class)).as("views that the hold ended").isEmpty();
    assertThat(sender.results()).hasSize(SENDS).allMatch(Result.Stable.class::isInstance);
    assertThat(hosts).allMatch(host -> host.heard().size() == SENDS);
  }
}
