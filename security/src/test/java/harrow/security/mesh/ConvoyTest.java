package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member of a convoy hears only its two neighbours, and the root is at one end. */
class ConvoyTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void itsTailGetsAKeyInTheEnd(int oneWayMs) {
    Mesh mesh = new Mesh(1, oneWayMs * MS);
    List<Host> convoy = new ArrayList<>(mesh.sites(22, 1, 20 * SECOND));
    for (int i = 0; i < convoy.size(); i++) {
      for (int j = i + 2; j < convoy.size(); j++) {
        mesh.sever(convoy.get(i), convoy.get(j));
      }
    }
    mesh.runFor(60 * SECOND);

    convoy.removeLast().leave(GROUP);

    mesh.awaitView(60 * SECOND, convoy);
    convoy.forEach(Host::forgetEvents);
    mesh.runFor(60 * SECOND);
    assertThat(convoy).flatMap(host -> host.all(Event.Rekeying.class)).isEmpty();
  }
}
