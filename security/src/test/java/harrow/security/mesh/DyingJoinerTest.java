package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.TreeFrame.Attach;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B49: an honest node dies between its attach and its answer, again and again. */
class DyingJoinerTest {
  private final Mesh mesh = new Mesh(1, 150 * MS);
  private final List<Host> members = mesh.sites(3, 3, 10 * SECOND);
  private final Host joiner = mesh.start(mesh.enrol("joiner", GROUP), "far");
  private boolean attached;

  @Test
  void itEndsNoViewAndGetsInWhenItStays() {
    for (Host member : members) {
      member.forgetEvents();
      new Implant(member)
          .tamper((from, frame) -> {
            attached |= frame instanceof Attach && from.equals(joiner.name());
            return List.of(frame);
          });
    }

    for (int life = 0; life < 10; life++) {
      attached = false;
      joiner.restart(joiner.disk()).join(GROUP);
      mesh.await(10 * SECOND, "an attach", () -> attached);
      joiner.freeze(true);
      mesh.runFor(5 * SECOND);
      joiner.freeze(false);
    }
    assertThat(members).allMatch(member -> member.all(Event.Rekeying.class).isEmpty());

    joiner.restart(joiner.disk()).join(GROUP);
    mesh.awaitView(10 * SECOND, Stream.concat(members.stream(), Stream.of(joiner)).toList());
  }
}
