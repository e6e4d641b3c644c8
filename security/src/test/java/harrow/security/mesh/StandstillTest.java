package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O16: frames vanish above a link that has delivered them, as they did by B21 to B23. */
class StandstillTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = mesh.sites(3, 2, 10 * SECOND);
  private final Host root = hosts.getFirst();
  private final Host sender = hosts.getLast();

  @ParameterizedTest
  @ValueSource(classes = {Submit.class, Ordered.class, Ack.class})
  void aViewThatStandsStillIsEndedAndCounted(Class<?> lost) {
    hosts.forEach(Host::forgetEvents);
    new Implant(lost == Ordered.class ? sender : root)
        .tamper((_, frame) ->
            lost.isInstance(frame) && root.count(Counter.VIEWS_STALLED) == 0
                ? List.of()
                : List.of(frame));

    sender.send(GROUP, "evacuate");
    mesh.await(20 * SECOND, "an outcome", () -> !sender.results().isEmpty());

    assertThat(root.all(Event.View.class)).map(Event.View::cause).containsExactly("stall");
    assertThat(root.count(Counter.VIEWS_STALLED)).isOne();
    mesh.awaitAllHeard(SECOND, hosts);
  }

  /** One member reads a backlog of numbered messages at a steady two a second. */
  @Test
  void oneWhoseBacklogDrainsSlowlyIsLeftAlone() {
    hosts.forEach(Host::forgetEvents);
    List<Ordered> held = new ArrayList<>();
    Implant hand = new Implant(sender);
    hand.tamper(
        (_, frame) -> frame instanceof Ordered run && held.add(run) ? List.of() : List.of(frame));
    for (int i = 0; i < 60; i++) {
      root.send(GROUP, "report");
      mesh.runFor(20 * MS);
    }
    mesh.runFor(SECOND);

    for (Ordered run : List.copyOf(held)) {
      hand.hear(hosts.get(hosts.size() - 2), run);
      mesh.runFor(500 * MS);
    }

    assertThat(root.all(Event.Rekeying.class)).isEmpty();
    assertThat(root.results()).hasSize(60).allMatch(Result.Stable.class::isInstance);
  }
}
