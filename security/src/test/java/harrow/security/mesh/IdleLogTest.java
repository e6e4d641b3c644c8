package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B86: a group falls silent after a burst. What its members keep counts against their ration. */
class IdleLogTest {
  @Test
  void listenersLetGoOfTheBurstOnceItIsStable() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host sender = hosts.getFirst();
    Payload photo = new Payload(new byte[60_000], false);

    for (int token = 1; token <= 16; token++) {
      sender.engine().send(mesh.nowUs(), GROUP, new Send(token, 1, photo, 30_000, 0));
    }
    mesh.await(20 * SECOND, "the outcomes", () -> sender.results().size() == 16);
    mesh.runFor(SECOND);

    hosts.forEach(host -> assertThat(new Implant(host).view(GROUP).weight()).isZero());
  }
}
