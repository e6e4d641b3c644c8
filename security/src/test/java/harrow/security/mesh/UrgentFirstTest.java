package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B67: an urgent send is the last to be refused, and does not wait behind a flood. */
class UrgentFirstTest {
  private static final Payload REPORT = new Payload(new byte[2000], false);

  private long token;

  @Test
  void itPassesWhatItsOwnNodeHasSealed() {
    Mesh mesh = new Mesh(1, 50 * MS);
    Host sender = mesh.sites(2, 1, 10 * SECOND).getLast();

    for (int i = 0; i < 700; i++) {
      send(mesh, sender, Priority.NORMAL, 0);
    }
    send(mesh, sender, Priority.URGENT, 0);
    long urgent = token;
    mesh.await(20 * SECOND, "every outcome", () -> sender.results().size() == token);

    assertThat(sender.results()).allMatch(Result.Stable.class::isInstance);
    assertThat(sender.all(Event.Outcome.class).subList(0, 5))
        .map(Event.Outcome::token)
        .as("the first five outcomes")
        .contains(urgent);
  }

  @Test
  void whileAClientsUrgentSendsAreRefusedSoAreItsOthers() {
    Mesh mesh = new Mesh(1);
    Host sender = mesh.group("ana").getFirst();
    while (sender.results().isEmpty()) {
      send(mesh, sender, Priority.URGENT, 2);
    }

    send(mesh, sender, Priority.NORMAL, 2);
    send(mesh, sender, Priority.BULK, 2);

    assertThat(sender.results()).hasSize(3).allMatch(Result.Refused.class::isInstance);
  }

  /** Whatever keeps a flood back must not keep these, which the leave would then refuse. */
  @Test
  void aShortBurstBeforeALeaveIsCarried() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo");
    Host sender = hosts.getLast();

    for (int i = 0; i < 20; i++) {
      send(mesh, sender, Priority.NORMAL, 0);
    }
    sender.leave(GROUP);
    mesh.runFor(SECOND);

    assertThat(sender.results()).hasSize(20).allMatch(Result.Stable.class::isInstance);
  }

  private void send(Mesh mesh, Host sender, Priority priority, int minMembers) {
    sender
        .engine()
        .send(mesh.nowUs(), GROUP, new Send(++token, 1, REPORT, 30_000, minMembers, priority, ""));
  }
}
