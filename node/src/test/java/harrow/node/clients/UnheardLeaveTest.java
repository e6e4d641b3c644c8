package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Pair.Client;
import harrow.testing.OpenBug;
import org.junit.jupiter.api.Test;

/** G8: cy leaves where nobody hears it, loses that disk, and joins again from an empty one. */
class UnheardLeaveTest {
  private final Pair net = new Pair();

  @Test
  @OpenBug(id = "B2258", failsWith = "once the disk with the leave is back")
  void theLaterJoinStandsWhenTheDiskWithTheLeaveIsRestored() {
    Client ana = net.join(net.ana);
    Switchboard cy = net.add("cy");
    Client first = net.join(cy);
    ana.awaitMembers(2);
    net.runFor(5 * SECOND);
    net.cutOff.add(cy);
    ana.awaitMembers(1);
    first.ask(new Request.Resign(GROUP, null));
    net.runFor(8 * SECOND);
    Runnable restore = net.backUpLast();

    net.boot++;
    Client second = net.join(net.restartLast("cy", false));
    ana.awaitMembers(2);
    net.runFor(5 * SECOND);
    second.leave();
    ana.awaitMembers(1);
    net.runFor(5 * SECOND);
    assertThat(net.ana.protocol().absence(GROUP).missing()).containsExactly("cy");

    restore.run();
    net.boot++;
    var _ = net.restartLast("cy", true);
    net.runFor(9 * SECOND);

    assertThat(net.ana.protocol().absence(GROUP).missing())
        .as("who is missed once the disk with the leave is back")
        .containsExactly("cy");
  }
}
