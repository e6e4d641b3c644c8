package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Detach;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** V7: the only member that holds the end of a view dies or moves while others need it. */
class LostTailTest {
  private boolean installed;

  @Test
  void theRootHearsThatNoTailWillCome() {
    Mesh mesh = new Mesh(1, 50 * MS);
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host sequencer = hosts.get(0);
    List<Host> survivors = hosts.subList(1, 3);
    Host holder = hosts.get(3);
    List<Frame> heard = new ArrayList<>();
    for (Host survivor : survivors) {
      new Implant(survivor)
          .record(heard, frame -> !(frame instanceof Ordered || frame instanceof Tail));
    }
    Implant inHolder = new Implant(holder);
    inHolder.tamper((_, frame) -> {
      installed |= frame instanceof Install;
      return List.of(frame);
    });
    sequencer.send(GROUP, "the tail");
    mesh.runFor(200 * MS);
    heard.stream()
        .filter(Ordered.class::isInstance)
        .forEach(run -> inHolder.hear(hosts.get(2), run));
    assertThat(holder.heard()).hasSize(1);
    sequencer.freeze(true);
    mesh.await(10 * SECOND, "an install", () -> installed);

    holder.freeze(true);

    mesh.awaitView(3 * SECOND, survivors);
  }

  /** Two wake from one old view. The tail goes by members that were in another. */
  @Test
  void aHolderThatHasOnlyMovedStillServes() {
    Mesh mesh = new Mesh(1, 50 * MS);
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host lacking = hosts.get(1);
    Host head = hosts.get(2);
    Host holder = hosts.get(3);
    List<Frame> heard = new ArrayList<>();
    Implant inHolder = new Implant(holder);
    wakeWithUnequalTails(mesh, hosts.getFirst(), holder, lacking);
    inHolder.record(heard, frame -> !(frame instanceof Fetch));
    mesh.await(10 * SECOND, "a fetch", () -> heard.stream().anyMatch(Fetch.class::isInstance));
    new Implant(head).hear(holder, new Detach(GROUP));
    mesh.runFor(20 * MS);
    heard.stream().filter(Fetch.class::isInstance).toList().forEach(f -> inHolder.hear(head, f));
    mesh.awaitView(300 * MS, hosts);
    assertThat(lacking.heard()).hasSize(1);
  }

  private static void wakeWithUnequalTails(Mesh mesh, Host root, Host holder, Host lacking) {
    new Implant(lacking).record(new ArrayList<>(), frame -> !(frame instanceof Ordered));
    lacking.freeze(true);
    root.send(GROUP, "the tail");
    mesh.runFor(200 * MS);
    holder.freeze(true);
    mesh.runFor(10 * SECOND);
    holder.freeze(false);
    lacking.freeze(false);
  }

  /**
   * The one that waits is below a member that was never in its view, and has installed the next.
   */
  @Test
  void soDoesAChildThatWaitsForIt() {
    Mesh mesh = new Mesh(1, 50 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 10 * SECOND));
    Host holder = hosts.get(2);
    Host lacking = hosts.get(3);
    wakeWithUnequalTails(mesh, hosts.getFirst(), holder, lacking);
    new Implant(holder)
        .tamper((_, frame) -> {
          installed |= frame instanceof Install;
          return frame instanceof Fetch ? List.of() : List.of(frame);
        });
    mesh.await(10 * SECOND, "an install", () -> installed);
    holder.leave(GROUP);
    hosts.remove(holder);
    mesh.awaitView(SECOND, hosts);
  }
}
