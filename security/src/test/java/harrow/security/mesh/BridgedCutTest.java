package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** On long ways, a cut through every site leaves two halves that meet in one member (T6, T9). */
@Tag("long")
class BridgedCutTest {
  /**
   * Seeds 2, 16, 19, 22 and 25 took about 6 s while only a child of the root offered a way round.
   */
  private static final int SEEDS = 30;

  /** In these the cut also comes at any point between heartbeats. About one in twenty is late. */
  private static final int MORE_SEEDS = 120;

  @Test
  void theGroupIsOneInHalfTheDeadline() {
    List<Integer> late = lateAmong(1, SEEDS);

    // B93 makes about one of these in a hundred late, so luck gives four once in 3,000 draws.
    assertThat(late).as("more than the open bug explains").hasSizeLessThan(4);
    assertThat(late).as("seeds that took over 5 s").isEmpty();
  }

  @Test
  @OpenBug(id = "B93", failsWith = "seeds that took over 5 s")
  void wheneverTheCutComes() {
    List<Integer> late = lateAmong(SEEDS + 1, SEEDS + MORE_SEEDS);

    assertThat(late).as("most are in time").hasSizeLessThan(SEEDS / 2);
    assertThat(late).as("seeds that took over 5 s").isEmpty();
  }

  private static List<Integer> lateAmong(int first, int last) {
    List<Integer> late = new ArrayList<>();
    for (int seed = first; seed <= last; seed++) {
      Mesh mesh = new Mesh(seed, 140 * MS);
      List<Host> hosts = new ArrayList<>(mesh.sites(4, 4, 20 * SECOND));
      if (seed > SEEDS) {
        mesh.runFor(new Random(seed * 7919L).nextInt(3000) * MS);
      }
      Collections.shuffle(hosts, new Random(seed));

      for (Host one : hosts.subList(1, 8)) {
        hosts.subList(8, 16).forEach(other -> mesh.sever(one, other));
      }
      mesh.runFor(5 * SECOND);
      if (!Mesh.shareView(GROUP, hosts)) {
        late.add(seed);
      }

      if (seed > SEEDS) {
        continue;
      }
      // A group that never noticed the cut has one view too, but it carries nothing.
      mesh.runFor(55 * SECOND);
      mesh.awaitView(0, hosts);
      mesh.awaitAllHeard(30 * SECOND, hosts);
    }
    return late;
  }
}
