package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.ReceiptFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B842: members must show themselves for {@code min_members}, which holds up no honest send. */
class MinMembersTest {
  private static final int HOLD_MS = 30_000;

  /** No view lasts long enough for a total. */
  @Test
  void sendsGoOutWhileVisitorsComeAndGo() {
    Mesh mesh = new Mesh(1, 300 * MS);
    List<Host> hosts = mesh.sites(6, 1, 20 * SECOND);
    Host sender = hosts.get(3);
    int sends = 60;

    for (int i = 1; i <= sends; i++) {
      Host visitor = hosts.get(4 + i % 2);
      if (visitor.isIn(GROUP)) {
        visitor.leave(GROUP);
      } else {
        visitor.join(GROUP);
      }
      offer(mesh, sender, i, 4);
      mesh.runFor(SECOND);
    }
    mesh.runFor(40 * SECOND);

    assertThat(sender.results()).hasSize(sends).noneMatch(Result.Refused.class::isInstance);
  }

  @Test
  void theyNeedNoTotal() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 3, 10 * SECOND));
    Host sender = hosts.getLast();
    hosts.remove(2).leave(GROUP);
    mesh.awaitView(5 * SECOND, hosts);
    new Implant(sender).record(new ArrayList<>(), frame -> !(frame instanceof ReceiptFrame));

    offer(mesh, sender, 1, hosts.size());

    mesh.await(5 * SECOND, "the send", () -> sender.count(Counter.MESSAGES_SENT) > 0);
  }

  @Test
  void norALinkToEachMember() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy");
    Host sender = hosts.getLast();
    mesh.sever(sender, hosts.get(1));
    List<Host> all = new ArrayList<>(hosts);
    all.add(mesh.start(mesh.enrol("di", GROUP), "").join(GROUP));
    mesh.runFor(10 * SECOND);
    mesh.awaitView(10 * SECOND, all);

    offer(mesh, sender, 1, all.size());

    mesh.await(5 * SECOND, "the send", () -> sender.count(Counter.MESSAGES_SENT) > 0);
  }

  private static void offer(Mesh mesh, Host sender, int token, int minMembers) {
    Payload payload = new Payload(new byte[1], false);
    sender.engine().send(mesh.nowUs(), GROUP, new Send(token, 1, payload, HOLD_MS, minMembers));
  }
}
