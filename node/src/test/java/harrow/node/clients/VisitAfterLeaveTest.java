package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Pair.Client;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** G8: a visitor whose disk holds an old join has not asked to belong. */
class VisitAfterLeaveTest {
  private final Pair net = new Pair();

  @Test
  void aVisitFromAnOldDiskUndoesNoLeaveThatComesLater() {
    Client ana = net.join(net.ana);
    Switchboard cy = net.add("cy");
    Client first = net.join(cy);
    ana.awaitMembers(2);
    net.runFor(5 * SECOND);
    Runnable restoreJoin = net.backUpLast();
    net.cutOff.add(cy);
    ana.awaitMembers(1);
    first.ask(new Request.Resign(GROUP, null));
    net.runFor(8 * SECOND);
    Runnable restoreLeave = net.backUpLast();

    restoreJoin.run();
    Client visitor = net.new Client(net.restartLast("cy", true));
    visitor.ask(new Request.Join(GROUP, Optional.empty(), true));
    ana.awaitMembers(2);
    net.runFor(5 * SECOND);
    visitor.leave();
    ana.awaitMembers(1);
    restoreLeave.run();
    var _ = net.restartLast("cy", true);
    net.runFor(9 * SECOND);

    assertThat(net.ana.protocol().absence(GROUP).missing()).isEmpty();
  }
}
