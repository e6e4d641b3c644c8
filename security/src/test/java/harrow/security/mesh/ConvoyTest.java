package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member of a convoy hears only its two neighbours, and the root is at one end. */
class ConvoyTest {
  /** It stays connected throughout, and three crossings of the chain take only 6 s. */
  @Test
  @OpenBug(id = "B104", failsWith = "not within .* one view")
  void oneThatDrawsApartIsInTime() {
    Mesh mesh = new Mesh(1, 100 * MS);
    List<Host> convoy = new ArrayList<>(mesh.sites(21, 1, 20 * SECOND));
    Collections.shuffle(convoy.subList(1, convoy.size()), new Random(1));
    for (int reach : new int[] {9, 4, 2, 1}) {
      severBeyond(reach, mesh, convoy);
      mesh.runFor(4 * SECOND);
    }
    convoy.getLast().leave(GROUP);
    mesh.await(6 * SECOND, "the leave ends", () -> !convoy.getLast().isIn(GROUP));
    convoy.getLast().join(GROUP);
    mesh.awaitView(10 * SECOND, convoy);
  }

  private static void severBeyond(int reach, Mesh mesh, List<Host> convoy) {
    for (int i = 0; i < convoy.size(); i++) {
      for (int j = i + reach + 1; j < convoy.size(); j++) {
        mesh.sever(convoy.get(i), convoy.get(j));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void itsTailGetsAKeyInTheEnd(int oneWayMs) {
    Mesh mesh = new Mesh(1, oneWayMs * MS);
    List<Host> convoy = new ArrayList<>(mesh.sites(22, 1, 20 * SECOND));
    severBeyond(1, mesh, convoy);
    mesh.runFor(60 * SECOND);

    convoy.removeLast().leave(GROUP);

    mesh.awaitView(60 * SECOND, convoy);
    convoy.forEach(Host::forgetEvents);
    mesh.runFor(60 * SECOND);
    assertThat(convoy).flatMap(host -> host.all(Event.Rekeying.class)).isEmpty();
  }
}
