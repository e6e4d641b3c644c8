package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.link.Links;
import harrow.security.mesh.Bottleneck;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D6: what a granted neighbour has said of the uplink does not outlast its revocation. */
class FalseCapacityTest {
  private static final long LARGEST = (1L << 56) - 1;

  private final Mesh mesh = new Mesh(7, 20 * MS);
  private final Host ana = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);
  private final Host bo = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
  private final Host cy = mesh.start(mesh.enrol("cy", GROUP), "here");
  private final Host liar = mesh.start(mesh.enrol("mallory", GROUP), "here");
  private final Bottleneck link = new Bottleneck(mesh, List.of(ana, cy, liar), List.of(bo), 8_000);

  @Test
  void theSiteFindsItsTrueCapacityAgain() {
    link.runFor(20 * SECOND);
    new Implant(liar).say(ana, new UplinkNews(LARGEST, LARGEST, LARGEST));
    link.runFor(SECOND);
    assertThat(capacityAt(cy)).isGreaterThan(1L << 30);
    ana.revoke(mesh.ca.revoke("mallory").encode());
    link.runFor(5 * SECOND);

    for (int i = 0; i < 300; i++) {
      ana.send(GROUP, "x".repeat(1500));
      link.runFor(100 * MS);
    }

    assertThat(capacityAt(ana)).isLessThan(100_000);
    assertThat(capacityAt(cy)).as("at a neighbour that sends nothing").isLessThan(100_000);
  }

  private static long capacityAt(Host host) {
    Links links = host.internals().links();
    return (long) links.budget().controller.capacity();
  }
}
