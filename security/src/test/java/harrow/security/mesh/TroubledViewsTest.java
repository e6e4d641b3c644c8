package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** B28: what a failed change of view leaves behind must not make the next one fail. */
class TroubledViewsTest {
  private final Mesh mesh = new Mesh(1, 40 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(12, 1, 10 * SECOND));
  private final Host root = hosts.getFirst();
  private final Host laggard = hosts.get(1);

  @Test
  void aMemberThatMissesAViewIsNotSentTheWholeRoster() {
    List<Install> installs = new ArrayList<>();
    new Implant(laggard)
        .tamper((_, frame) ->
            frame instanceof Install install && installs.add(install) && installs.size() == 1
                ? List.of()
                : List.of(frame));

    hosts.removeLast().leave(GROUP);
    mesh.runFor(SECOND);
    mesh.awaitView(20 * SECOND, hosts);

    assertThat(installs.getLast().members().added()).isEmpty();
  }

  @Test
  void aJoinerWaitsUntilTheViewHasReachedItsMembers() {
    silenceTheLaggardsReports();
    hosts.removeLast().leave(GROUP);
    mesh.awaitView(5 * SECOND, hosts);
    root.forgetEvents();

    mesh.start(mesh.enrol("joiner", GROUP), "far").join(GROUP);
    mesh.runFor(2 * SECOND);

    assertThat(root.all(Event.Rekeying.class)).isEmpty();
  }

  @Test
  void aSecondViewInARowNumbersLittleOnACongestedUplink() {
    root.uplinkRate = 32_000;
    root.uplinkQueueUs = 500 * MS;
    sendTwentyKilobytes();
    mesh.runFor(30 * SECOND);

    assertThat(numberedInASecondView()).as("numbered before all have the view").isBetween(1, 10);
  }

  /** Each goes to eleven sites, so three fill this uplink for a second. */
  @Test
  @OpenBug(id = "B28", failsWith = "numbered before all have the view")
  void andNoMoreThanItsUplinkCarriesInASecond() {
    root.uplinkRate = 32_000;
    root.uplinkQueueUs = 500 * MS;

    assertThat(numberedInASecondView()).as("numbered before all have the view").isBetween(1, 3);
  }

  private int numberedInASecondView() {
    silenceTheLaggardsReports();
    for (int view = 0; view < 2; view++) {
      hosts.removeLast().leave(GROUP);
      mesh.awaitView(10 * SECOND, hosts);
    }
    root.forgetEvents();

    sendTwentyKilobytes();
    mesh.runFor(2 * SECOND);
    return root.heard().size();
  }

  private void sendTwentyKilobytes() {
    for (int i = 0; i < 20; i++) {
      root.send(GROUP, "x".repeat(1000));
    }
  }

  /** B175: under churn every view lists somebody who has just died. */
  @Test
  void aSecondViewInARowIsAtFullPaceOnAnAmpleNetwork() {
    Set<String> silent = Set.of(laggard.name(), hosts.get(2).name());
    new Implant(root)
        .tamper((from, frame) ->
            frame instanceof Report && silent.contains(from) ? List.of() : List.of(frame));
    hosts.removeLast().leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    hosts.remove(2).freeze(true);
    mesh.awaitView(10 * SECOND, hosts);
    root.forgetEvents();

    sendTwentyKilobytes();
    mesh.runFor(SECOND);

    assertThat(root.heard()).hasSize(20);
  }

  private void silenceTheLaggardsReports() {
    new Implant(root)
        .tamper((from, frame) ->
            frame instanceof Report && from.equals(laggard.name()) ? List.of() : List.of(frame));
  }
}
