package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B94: the path is fast, and has carried nothing yet. */
class SlowStartCostTest {
  @Test
  void aStreamThatBeginsAtOnceIsCarried() {
    Mesh mesh = new Mesh(1, 300 * MS);
    Host sender = mesh.sites(2, 1, 20 * SECOND).getLast();

    for (int i = 0; i < 5000; i++) {
      sender.send(GROUP, "x".repeat(1000));
      mesh.runFor(2 * MS);
    }

    assertThat(sender.results().stream().filter(Result.Refused.class::isInstance).count())
        .as("sends that were refused")
        .isZero();
  }

  @Test
  void aLongMessageBeforeALeaveIsStable() {
    sendAndLeave(75 * MS);
  }

  @Test
  @OpenBug(id = "B94", failsWith = "its outcome")
  void evenOnTheLongestPath() {
    sendAndLeave(300 * MS);
  }

  @Test
  void butALeaveDoesNotWaitForABurstThatCannotFinish() {
    Mesh mesh = new Mesh(1, MS);
    Host hq = mesh.start(mesh.enrol("hq", GROUP), "hq").join(GROUP);
    Host root = mesh.start(mesh.enrol("valley", GROUP), "valley").join(GROUP);
    assertThat(root.rank()).isLessThan(hq.rank());
    Bottleneck link = new Bottleneck(mesh, List.of(root), List.of(hq), 12_000).withDelay(40 * MS);
    link.runFor(20 * SECOND);
    hq.forgetEvents();

    for (int i = 0; i < 400; i++) {
      root.send(GROUP, "x".repeat(500));
    }
    root.leave(GROUP);
    link.runFor(2 * SECOND);

    assertThat(hq.all(Event.View.class)).as("views without the leaver").isNotEmpty();
  }

  private static void sendAndLeave(long oneWayUs) {
    Mesh mesh = new Mesh(1, oneWayUs);
    Host sender = mesh.sites(2, 1, 20 * SECOND).getLast();

    sender.send(GROUP, "x".repeat(60_000));
    sender.leave(GROUP);
    mesh.runFor(5 * SECOND);

    assertThat(sender.all(Event.Left.class)).singleElement().matches(Event.Left::confirmed);
    assertThat(sender.results())
        .as("its outcome")
        .hasOnlyElementsOfType(Result.Stable.class)
        .hasSize(1);
  }
}
