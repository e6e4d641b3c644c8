package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Revocation;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.station.Station;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R1. A node with an empty disk joins a network that has revoked this many names. */
class ManyRevocationsTest {
  @ParameterizedTest
  @CsvSource({"8193, 11", "7800, 64"})
  void aNewNodeCatchesUp(int count, int nameBytes) {
    Mesh mesh = new Mesh(7);
    Host old = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    Station station = old.internals().station();
    for (int i = 0; i < count; i++) {
      String name = mesh.enrol(("%0" + nameBytes + "d").formatted(i), GROUP).name();
      station.revocations.offer(mesh.ca.revoke(name).encode());
    }
    Host fresh = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);

    mesh.awaitView(60 * SECOND, List.of(old, fresh));
    assertThat(fresh.status().revoked()).hasSize(count);
  }

  /** The next would fit no frame. The sketch is junk, which shows as little as a full one. */
  @Test
  void theLargestSketchIsAnsweredWithTheWholeList() {
    Mesh mesh = new Mesh(7);
    Host old = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    Stowaway asker = new Stowaway(mesh, "bo");
    byte[] sketch = new byte[12 * 12_288];
    new Random(1).nextBytes(sketch);

    Revocation revocation = mesh.ca.revoke(mesh.enrol("lost", GROUP).name());
    for (int i = 0; i < 13_000; i++) {
      old.internals().plantRevocation("lost-" + i, revocation);
    }

    asker.hand.say(old, new Compare(13_000, 1, sketch));
    mesh.runFor(10 * SECOND);

    assertThat(asker.received)
        .filteredOn(Revoked.class::isInstance)
        .map(frame -> ((Revoked) frame).why())
        .endsWith(Revoked.Why.ALL_YOU_LACK);
  }
}
