package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.StreamFrame.Ordered;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B33: what a flush has fetched is delivered at the pace of the quota too (O11). */
class FetchedTailTest {
  /** One poll's quota, and what is left of the one before. */
  private static final int MOST_AT_ONCE = 2 * 128;

  private long delivered;
  private long most;

  @Test
  void itsSignaturesAreNotAllCheckedInOnePoll() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts =
        Stream.of("ana", "bo", "cy")
            .map(name -> mesh.start(mesh.enrol(name, GROUP), name, GROUP).join(GROUP))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    mesh.awaitView(10 * SECOND, hosts);
    Host root = hosts.get(0);
    Host behind = hosts.get(1);
    talk(mesh, root, 3000);
    new Implant(behind).tamper((_, frame) -> frame instanceof Ordered ? List.of() : List.of(frame));
    talk(mesh, root, 1000);
    root.freeze(true);
    long before = behind.count(Counter.MESSAGES_DELIVERED);
    delivered = before;

    mesh.await(
        10 * SECOND,
        "a view of two",
        () -> {
          long now = behind.count(Counter.MESSAGES_DELIVERED);
          most = Math.max(most, now - delivered);
          delivered = now;
          return Mesh.shareView(GROUP, hosts.subList(1, 3));
        });

    assertThat(behind.view(GROUP).movedWith()).hasSize(2);
    assertThat(delivered - before).as("messages fetched").isGreaterThan(2 * MOST_AT_ONCE);
    assertThat(most).as("messages checked and delivered at once").isLessThanOrEqualTo(MOST_AT_ONCE);
  }

  private static void talk(Mesh mesh, Host sender, int messages) {
    for (int i = 0; i < messages; i++) {
      sender.send(GROUP, "x");
      mesh.runFor(MS);
    }
  }
}
