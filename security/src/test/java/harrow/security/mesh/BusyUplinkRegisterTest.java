package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** L21: registrations cross an uplink that messages keep full. */
class BusyUplinkRegisterTest {
  private static final Payload PART = new Payload(new byte[1000], false);

  private final Mesh mesh = new Mesh(1, MS);
  private Bottleneck link;
  private long token;

  @Test
  void aNewcomerLearnsWhoIsMissing() {
    List<Host> camp =
        IntStream.range(0, 24)
            .mapToObj(i -> mesh.start(mesh.enrol("n" + i, GROUP), "camp"))
            .toList();
    camp.forEach(host -> host.join(GROUP));
    mesh.awaitView(20 * SECOND, camp);
    mesh.runFor(5 * SECOND);
    camp.subList(1, camp.size()).forEach(host -> host.freeze(true));
    Host hub = camp.getFirst();
    mesh.awaitView(20 * SECOND, List.of(hub));
    Host valley = mesh.start(mesh.enrol("valley", GROUP), "valley").join(GROUP);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "hill");
    link = new Bottleneck(mesh, List.of(hub), List.of(valley, newcomer), 32_000).withDelay(40 * MS);
    mesh.sever(valley, newcomer);
    link.runFor(20 * SECOND);
    flood(hub, 10 * SECOND);

    newcomer.join(GROUP);
    flood(hub, 60 * SECOND);

    Status.Absence absence = newcomer.status().groups().getFirst().absence();
    assertThat(absence.missing()).hasSize(camp.size() - 1);
    assertThat(absence.complete()).isTrue();
  }

  private void flood(Host from, long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; link.runFor(20 * MS)) {
      from.engine()
          .send(mesh.nowUs(), GROUP, new Send(++token, 1, PART, 2000, 0, Priority.NORMAL, ""));
    }
  }
}
