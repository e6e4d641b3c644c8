package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B1052: a thin root has two wide children, and the wider is much further away (T1). */
class NearestNomineeTest {
  private final Mesh mesh = new Mesh(1, 10 * MS);
  private final List<Host> hosts =
      IntStream.range(0, 5)
          .mapToObj(i -> mesh.start(mesh.enrol("n" + i, GROUP), "n" + i))
          .sorted(Comparator.comparingLong(NearestNomineeTest::rankOf))
          .toList();

  @Test
  void theRootGoesToTheNearerOne() {
    Host dish = hosts.get(1);
    Host base = hosts.get(2);
    hosts.forEach(host -> host.uplinkRate = 16_000);
    dish.uplinkRate = 700_000;
    base.uplinkRate = 500_000;
    List<Host> ground = hosts.stream().filter(host -> host != dish).toList();
    Bottleneck sky = new Bottleneck(mesh, List.of(dish), ground, 1 << 30).withDelay(100 * MS);
    hosts.subList(0, 4).forEach(host -> host.join(GROUP));
    sky.runFor(30 * SECOND);
    for (int i = 0; i < 100; i++) {
      hosts.getFirst().send(GROUP, "x".repeat(1000));
    }
    sky.runFor(30 * SECOND);

    hosts.getLast().join(GROUP);
    sky.runFor(10 * SECOND);

    assertThat(Mesh.shareView(GROUP, hosts)).isTrue();
    assertThat(hosts.stream().filter(host -> new Implant(host).view(GROUP).isSequencer()))
        .containsExactly(base);
  }

  private static long rankOf(Host host) {
    return Rank.of(GROUP, new Contact(host.toString(), host.toString(), host.address()));
  }
}
