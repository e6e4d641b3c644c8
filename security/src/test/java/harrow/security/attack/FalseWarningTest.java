package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.NodeFrame.Warning;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** L15: any enrolled device may say that a site has fallen silent, and that buys only a probe. */
class FalseWarningTest {
  private final Mesh mesh = new Mesh(7);
  private final Host victim = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);
  private final Host far = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
  private final Host neighbour = mesh.start(mesh.enrol("mallory", "medics"), "here");
  private final Host stranger = mesh.start(mesh.enrol("trudy", "medics"), "elsewhere");
  private final Implant inside = new Implant(victim);
  private int sentFar;

  FalseWarningTest() {
    mesh.awaitView(10 * SECOND, List.of(victim, far));
    mesh.runFor(10 * SECOND);
    victim.forgetEvents();
    mesh.eavesdrop(sent -> {
      if (sent.from().equals(victim.address()) && sent.to().equals(far.address())) {
        sentFar++;
      }
    });
  }

  @Test
  void onlyANodesOwnSiteIsHeard() {
    assertThat(probesDrawnBy(stranger)).isZero();
    assertThat(probesDrawnBy(far)).isZero();
    assertThat(probesDrawnBy(neighbour)).isPositive();
  }

  @Test
  void aFloodCostsAFewProbesAndNoLink() {
    mesh.runFor(6 * SECOND);
    int whenCalm = sentFar;
    sentFar = 0;
    for (int i = 0; i < 600; i++) {
      inside.hear(neighbour, new Warning("there"));
      mesh.runFor(10 * MS);
    }
    assertThat(sentFar).isLessThanOrEqualTo(2 * whenCalm);
    assertThat(victim.count(Counter.LINKS_DOWN)).isZero();
    assertThat(victim.all(Event.class)).isEmpty();
  }

  @Test
  void sitesThatDoNotExistAreNotRemembered() {
    for (int i = 0; i < 1000; i++) {
      inside.hear(neighbour, new Warning("ghost-" + i));
    }
    Object lookout = Fields.named(victim.engine(), "lookout");
    assertThat(Fields.<Map<?, ?>>named(lookout, "checkedUs")).isEmpty();
  }

  /** In the lull after a heartbeat. */
  private int probesDrawnBy(Host liar) {
    sentFar = 0;
    mesh.await(5 * SECOND, "a heartbeat", () -> sentFar > 0);
    mesh.runFor(100 * MS);
    sentFar = 0;
    inside.hear(liar, new Warning("there"));
    mesh.runFor(50 * MS);
    return sentFar;
  }
}
