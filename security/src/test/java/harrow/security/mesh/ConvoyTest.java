package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each member of a convoy hears only its two neighbours, and the root is at one end. */
class ConvoyTest {
  @Test
  @OpenBug(id = "B104", failsWith = "not within .* one view")
  void itsTailGetsAKeyInTheEnd() {
    Mesh mesh = new Mesh(1, 100 * MS);
    List<Host> convoy = new ArrayList<>(mesh.sites(22, 1, 20 * SECOND));
    for (int i = 0; i < convoy.size(); i++) {
      for (int j = i + 2; j < convoy.size(); j++) {
        mesh.sever(convoy.get(i), convoy.get(j));
      }
    }
    mesh.runFor(60 * SECOND);

    convoy.removeLast().leave(GROUP);

    mesh.awaitView(60 * SECOND, convoy);
  }
}
