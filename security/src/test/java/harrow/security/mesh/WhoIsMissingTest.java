package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B236: the news of a leave must reach all though stale news crosses it, and the tree moves. */
class WhoIsMissingTest {
  @Test
  void nobodyMissesALeaverThoughOthersJoinedDuringTheSplit() {
    assertThat(IntStream.rangeClosed(1, 100).filter(WhoIsMissingTest::missesAnybody).boxed())
        .as("seeds after which a leaver is missed")
        .isEmpty();
  }

  /** Each run of `pub` joins and leaves. */
  @Test
  void norDoVisitorsCrowdItOut() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 10 * SECOND));
    Host visitor = hosts.removeLast();
    visitor.resign(GROUP);
    mesh.runFor(SECOND);
    mesh.split(hosts.subList(0, 1));
    mesh.runFor(5 * SECOND);
    hosts.removeLast().resign(GROUP);
    for (int visit = 0; visit <= 256; visit++) {
      visitor.engine().visit(mesh.nowUs(), GROUP);
      mesh.awaitView(10 * SECOND, List.of(hosts.getLast(), visitor));
      visitor.leave(GROUP);
      mesh.runFor(SECOND);
    }
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts.getFirst().status().groups().getFirst().missing()).isEmpty();
  }

  @Test
  void aVisitorThatChangesSidesAndLeavesIsNotMissed() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host visitor = hosts.removeLast();
    visitor.resign(GROUP);
    mesh.runFor(SECOND);
    mesh.split(List.of(hosts.getFirst(), visitor));
    mesh.runFor(5 * SECOND);
    mesh.awaitView(10 * SECOND, List.of(hosts.getFirst(), visitor.join(GROUP)));
    mesh.split(hosts.subList(0, 1));
    mesh.awaitView(30 * SECOND, List.of(hosts.getLast(), visitor));
    mesh.runFor(5 * SECOND);
    visitor.resign(GROUP);
    mesh.runFor(5 * SECOND);
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts.getFirst().status().groups().getFirst().missing()).isEmpty();
  }

  private static boolean missesAnybody(int seed) {
    Mesh mesh = new Mesh(seed, 100 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 2, 10 * SECOND));
    Collections.shuffle(hosts, new Random(seed * 7919L));
    List<Host> joiners = List.of(hosts.get(1), hosts.get(2), hosts.get(4));
    joiners.forEach(host -> host.resign(GROUP));
    mesh.runFor(6 * SECOND);
    mesh.split(hosts.subList(0, 3));
    mesh.runFor(6 * SECOND);
    hosts.removeLast().resign(GROUP);
    for (Host joiner : joiners) {
      mesh.runFor(6 * SECOND);
      joiner.join(GROUP);
    }
    // More views than a member remembers.
    for (int again = 0; again < seed % 4; again++) {
      mesh.runFor(6 * SECOND);
      joiners.getLast().resign(GROUP);
      mesh.runFor(6 * SECOND);
      joiners.getLast().join(GROUP);
    }
    mesh.runFor(6 * SECOND);
    mesh.heal();
    mesh.runFor(15 * SECOND);
    mesh.awaitView(0, hosts);
    return hosts.stream().anyMatch(host -> !host.status().groups().getFirst().missing().isEmpty());
  }
}
