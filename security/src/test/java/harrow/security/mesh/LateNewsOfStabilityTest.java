package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.StreamFrame.Ordered;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B21: a child whose copies all come from couriers hears of stability long after the messages. */
class LateNewsOfStabilityTest {
  private static final Payload PHOTO = new Payload(new byte[60_000], false);

  /** Twice what a log can hold. */
  private static final int PHOTOS = 300;

  @Test
  void itsLogNeverOverflows() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo");
    Host root = hosts.getFirst();
    Host child = hosts.getLast();
    mesh.runFor(SECOND);
    new Implant(child).rewrite(Ordered.class, run -> Fields.with(run, "stable", -1L));
    hosts.forEach(Host::forgetEvents);

    for (int token = 1; token <= PHOTOS; token++) {
      root.engine().send(mesh.nowUs(), GROUP, new Send(token, 1, PHOTO, 30_000, 0));
      mesh.await(5 * SECOND, "the outcome of send " + token, () -> !root.results().isEmpty());
      assertThat(root.results()).singleElement().isInstanceOf(Result.Stable.class);
      assertThat(child.all(Event.class)).singleElement().isInstanceOf(Event.Message.class);
      hosts.forEach(Host::forgetEvents);
    }
  }
}
