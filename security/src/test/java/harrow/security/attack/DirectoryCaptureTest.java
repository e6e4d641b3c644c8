package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D2. An ungranted device sends false beacons for four minutes, and is then revoked. */
class DirectoryCaptureTest {
  private static final long LAST_PULSE = (1L << 56) - 1;

  @Test
  void theBackboneMendsOnceTheLiarIsGone() {
    Mesh mesh = new Mesh(7, 20 * MS);
    List<Host> nodes =
        IntStream.range(0, 12)
            .mapToObj(i -> mesh.start(mesh.enrol("n" + i, "ops*"), "site-" + i))
            .toList();
    // As in the README, each is given one peer's address.
    for (Host node : nodes.subList(1, nodes.size())) {
      node.internals().setDirectoryPeers(List.of(nodes.getFirst().address()));
    }
    Host liar = mesh.start(mesh.enrol("mallory", "medics"), "elsewhere");
    Implant hand = new Implant(liar);
    mesh.runFor(30 * SECOND);
    hand.tamper((_, _) -> List.of());
    // It takes each root's number from its beacons, and says that this was its last pulse.
    for (int round = 0; round < nodes.size(); round++) {
      long root = nodes.stream().mapToLong(DirectoryCaptureTest::rootAt).sorted().toArray()[round];
      for (Host node : nodes) {
        hand.say(node, new Beacon(Long.MIN_VALUE + round, 1, false));
      }
      mesh.runFor(4400 * MS);
      for (int i = 0; i < 20; i++) {
        nodes.forEach(node -> hand.say(node, new Beacon(root, LAST_PULSE, false)));
        mesh.runFor(10 * MS);
      }
      mesh.runFor(15 * SECOND);
    }
    nodes.getFirst().revoke(mesh.ca.revoke("mallory").encode());
    liar.freeze(true);
    mesh.runFor(70 * SECOND);

    int met = 0;
    for (int pair = 1; pair < 6; pair++) {
      nodes.get(pair).join("ops-" + pair);
      mesh.runFor(10 * SECOND);
      nodes.get(11 - pair).join("ops-" + pair);
      mesh.runFor(10 * SECOND);
      met += Mesh.shareView("ops-" + pair, List.of(nodes.get(pair), nodes.get(11 - pair))) ? 1 : 0;
    }

    long roots = nodes.stream().map(DirectoryCaptureTest::rootAt).distinct().count();
    String seen = "%d backbones; %d of 5 new groups met".formatted(roots, met);
    assertThat(met).as(seen).isEqualTo(5);
    assertThat(roots).as(seen).isOne();
  }

  private static long rootAt(Host node) {
    return node.internals().directoryRoot();
  }
}
