package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Pair.Client;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G8: cy leaves where nobody hears it, loses that disk, and joins again from an empty one. */
class UnheardLeaveTest {
  private final Pair net = new Pair();
  private Runnable restore;

  private void leaveUnheardAndJoinAgain(boolean boComes) {
    Client ana = net.join(net.ana);
    Switchboard cy = net.add("cy");
    Client first = net.join(cy);
    ana.awaitMembers(2);
    net.runFor(5 * SECOND);
    net.cutOff.add(cy);
    ana.awaitMembers(1);
    first.ask(new Request.Resign(GROUP, null));
    net.runFor(8 * SECOND);
    restore = net.backUpLast();

    net.boot++;
    Client second = net.join(net.restartLast("cy", false));
    if (boComes) {
      var _ = net.join(net.bo);
    }
    ana.awaitMembers(boComes ? 3 : 2);
    net.runFor(5 * SECOND);
    second.leave();
    ana.awaitMembers(boComes ? 2 : 1);
    net.runFor(5 * SECOND);
    assertThat(missedAt(net.ana)).containsExactly("cy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLaterJoinStandsWhenTheDiskWithTheLeaveIsRestored(boolean boComes) {
    leaveUnheardAndJoinAgain(boComes);

    var _ = restoreCy();

    assertThat(missedAt(net.ana)).containsExactly("cy");
  }

  @Test
  void evenIfTheOnlyWitnessHasRestarted() {
    leaveUnheardAndJoinAgain(true);
    net.boot++;
    Switchboard ana = net.restartAna();
    var _ = net.join(ana).awaitMembers(2);

    var _ = restoreCy();

    assertThat(missedAt(ana)).containsExactly("cy");
  }

  @Test
  void andAtAMemberThatSawOnlyTheLaterRun() {
    leaveUnheardAndJoinAgain(true);
    var _ = restoreCy();

    assertThat(missedAt(net.bo)).containsExactly("cy");
  }

  @Test
  void aLeaveOfTheRestoredRunEndsIt() {
    leaveUnheardAndJoinAgain(true);
    Switchboard cy = restoreCy();

    net.new Client(cy).ask(new Request.Resign(GROUP, null));
    net.runFor(9 * SECOND);

    assertThat(missedAt(net.ana)).isEmpty();
  }

  private Switchboard restoreCy() {
    restore.run();
    net.boot++;
    Switchboard cy = net.restartLast("cy", true);
    net.runFor(9 * SECOND);
    return cy;
  }

  private static List<String> missedAt(Switchboard node) {
    return node.protocol().absence(GROUP).missing();
  }
}
