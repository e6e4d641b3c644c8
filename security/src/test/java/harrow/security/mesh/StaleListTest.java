package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G6: a status calls no list complete while the others may have gone on without this node. */
class StaleListTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeThatWakesDoesNotVouchForItsOldList(int place) {
    Host sleeper = hosts.remove(place);
    sleeper.freeze(true);
    hosts.add(mesh.start(mesh.enrol("new", GROUP), "site-0").join(GROUP));
    mesh.awaitView(15 * SECOND, hosts);
    sleeper.freeze(false);

    for (int step = 0; step < 1000; step++) {
      Status.Group group = statusAt(sleeper);
      boolean knows =
          group.absence().missing().contains("new") || group.addresses().containsKey("new");
      assertThat(group.absence().complete() && !knows).as("complete without it").isFalse();
      mesh.runFor(15 * MS);
    }
    assertThat(statusAt(sleeper).absence().complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void norDoesOneThatIsCutOffUntilItHasAViewOfItsOwn(int place) {
    Host lost = hosts.get(place);
    String old = statusAt(lost).view();
    mesh.split(List.of(lost));
    mesh.await(5 * SECOND, "a doubt", () -> !statusAt(lost).absence().complete());

    assertThat(hosts).allMatch(host -> statusAt(host).view().equals(old));
    mesh.await(5 * SECOND, "its end", () -> statusAt(lost).absence().complete());
    assertThat(statusAt(lost).absence().missing()).hasSize(3);
  }

  private static Status.Group statusAt(Host host) {
    return host.status().groups().getFirst();
  }
}
