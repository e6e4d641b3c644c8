package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.ordering.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B2: a member hears of a leave while its view is without the leaver, and a later one lists it. */
class ForgottenLeaveTest {
  @Test
  void nothingIsSealedInThatView() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy");
    Host leaver = hosts.get(1);
    Host told = hosts.get(2);
    Implant inTold = new Implant(told);
    View shared = inTold.view(GROUP);
    mesh.split(List.of(told));
    mesh.awaitView(5 * SECOND, List.of(told));

    // The leaver's engine stays, as its answer would: nobody else has heard of the leave.
    inTold.hear(leaver, new Gone(GROUP, shared.roster().get(1).incarnation(), shared.id()));
    Payload payload = new Payload(new byte[1], false);
    told.engine().send(mesh.nowUs(), GROUP, new Send(1, 1, payload, 30_000, hosts.size()));
    told.forgetEvents();
    mesh.heal();
    mesh.await(10 * SECOND, "a view of all", () -> !told.all(Event.View.class).isEmpty());
    mesh.runFor(SECOND);

    assertThat(told.all(Event.View.class).getFirst().members()).hasSameSizeAs(hosts);
    assertThat(told.count(Counter.MESSAGES_SENT)).isZero();
  }
}
