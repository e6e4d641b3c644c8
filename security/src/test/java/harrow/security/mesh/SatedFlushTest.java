package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.station.Ration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B18: a member has no memory left for its view's messages, and drops some (O9). */
class SatedFlushTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theFlushMakesUpForThem(int place) {
    // At place 2 is a head, whose child then lacks them too, and at place 3 that child.
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host root = hosts.getFirst();
    Host sated = hosts.get(place);
    root.send(GROUP, "kept");
    mesh.runFor(30 * MS);
    hosts.forEach(host -> host.engine().throttle(mesh.nowUs(), GROUP, true));
    Ration memory = sated.internals().station().backlogs;
    root.send(GROUP, "kept too");
    mesh.runFor(100 * MS);

    // Its other groups take all that there is.
    for (int ms = 0; ms < 60; ms++) {
      memory.isOverdrawnBy(Integer.MAX_VALUE);
      memory.endPoll(Integer.MAX_VALUE);
      root.send(GROUP, "dropped " + ms);
      mesh.runFor(MS);
    }
    hosts.forEach(host -> host.engine().throttle(mesh.nowUs(), GROUP, false));
    mesh.runFor(10 * SECOND);

    assertThat(sated.all(Event.Rekeying.class)).isNotEmpty();
    assertThat(root.results()).hasSize(62).allMatch(Result.Stable.class::isInstance);
    hosts.forEach(host -> assertThat(host.heard()).isEqualTo(root.heard()));
  }

  /** What it was to pass on is lost too, and those that it was for cannot know. */
  @Test
  void aCourierStillDoesItsErrands() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = mesh.sites(4, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    new Implant(root).thinUplink(mesh.nowUs(), 4000);
    List<Frame> heard = new ArrayList<>();
    for (Host child : hosts.subList(1, 4)) {
      Implant inside = new Implant(child);
      inside.tamper((_, frame) -> {
        if (frame instanceof Shared) {
          // Its ration has just run out.
          child.internals().exhaustBacklog(GROUP);
        }
        heard.add(frame);
        return List.of(frame);
      });
    }

    root.send(GROUP, "x".repeat(2000));
    mesh.runFor(2 * SECOND);

    assertThat(heard).hasAtLeastOneElementOfType(Shared.class);
    hosts.forEach(host -> assertThat(host.heard()).hasSize(1));
  }
}
