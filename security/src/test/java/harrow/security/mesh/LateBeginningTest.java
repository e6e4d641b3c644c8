package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** O17: a date may be too late, but one that is too early would expire a message that is fresh. */
class LateBeginningTest {
  @Test
  void aSenderWhoseViewBeganLateIsNotDatedEarly() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 10 * SECOND));
    Host sender = hosts.get(1);
    List<Frame> late = new ArrayList<>();
    Implant hand = new Implant(sender);
    hand.tamper((_, frame) ->
        (frame instanceof Install || !late.isEmpty()) && late.add(frame)
            ? List.of()
            : List.of(frame));
    hosts.removeLast().leave(GROUP);
    mesh.runFor(2 * SECOND);
    hand.tamper((_, frame) -> List.of(frame));
    late.forEach(frame -> hand.hear(hosts.getFirst(), frame));
    mesh.awaitView(SECOND, hosts);
    mesh.runFor(10 * SECOND);

    long dateMs = mesh.nowUs() / MS;
    sender.send(GROUP, "open", OptionalLong.of(dateMs));
    mesh.runFor(SECOND);

    for (Host host : hosts) {
      assertThat(host.all(Event.Message.class).getLast().dateMs().orElseThrow())
          .isBetween(dateMs - 1, dateMs + 100);
    }
  }
}
