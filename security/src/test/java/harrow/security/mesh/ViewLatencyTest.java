package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How soon three sites that keep talking have their next view, at a round trip of 80 ms. The
 * deadlines are seconds away here, so they would hide a slowdown. Each bound is about 150 ms above
 * the slowest of many draws.
 */
class ViewLatencyTest {
  private static final long STEP_US = 10 * MS;

  private final Mesh mesh = new Mesh(1, MS).withCrossings(39 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(3, 3, 10 * SECOND));
  private int turns;

  @BeforeEach
  void beginTalking() {
    talk(3 * SECOND);
  }

  @Test
  void inANewGroup() {
    List<Host> crews =
        IntStream.range(0, 3)
            .mapToObj(i -> mesh.start(mesh.enrol("crew-" + i, "boats"), "site-" + i))
            .toList();
    talk(3 * SECOND);

    crews.forEach(crew -> crew.join("boats"));

    assertThat(msUntilViewOf("boats", crews)).isLessThan(840);
  }

  @Test
  void afterALeave() {
    hosts.removeLast().leave(GROUP);

    assertThat(msUntilViewOf(GROUP, hosts)).isLessThan(400);
  }

  @Test
  @OpenBug(id = "B878", failsWith = "830")
  void afterTheLossOfASite() {
    mesh.split(hosts.subList(6, 9));

    assertThat(msUntilViewOf(GROUP, hosts.subList(0, 6))).isLessThan(830);
  }

  @Test
  @OpenBug(id = "B878", failsWith = "830")
  void afterTheLossOfTheRootsSite() {
    mesh.split(hosts.subList(0, 3));

    assertThat(msUntilViewOf(GROUP, hosts.subList(3, 9))).isLessThan(830);
  }

  /** B302: the verdict waits in case a fade has ended on the longest route. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void afterEitherAndADetour(int firstLost) {
    List<Host> side = new ArrayList<>(hosts);
    mesh.split(side.subList(firstLost, firstLost + 3));
    side.subList(firstLost, firstLost + 3).clear();

    assertThat(msUntilViewOf(GROUP, side)).isLessThan(830 + (650 - 80) / 2);
  }

  @Test
  void afterAJoin() {
    Host joiner = mesh.start(mesh.enrol("joiner", GROUP), hosts.getLast().contact().site());
    talk(3 * SECOND);

    hosts.add(joiner.join(GROUP));

    assertThat(msUntilViewOf(GROUP, hosts)).isLessThan(350);
  }

  @Test
  void afterAHeal() {
    mesh.split(hosts.subList(6, 9));
    talk(3 * SECOND);

    mesh.heal();

    assertThat(msUntilViewOf(GROUP, hosts)).isLessThan(630);
  }

  private long msUntilViewOf(String group, List<Host> side) {
    long startUs = mesh.nowUs();
    while (!Mesh.shareView(group, side) && mesh.nowUs() - startUs < 5 * SECOND) {
      talk(STEP_US);
    }
    return (mesh.nowUs() - startUs) / MS;
  }

  private void talk(long forUs) {
    for (long doneUs = 0; doneUs < forUs; doneUs += STEP_US) {
      hosts.get(turns++ % hosts.size()).send(GROUP, "report");
      mesh.runFor(STEP_US);
    }
  }
}
