package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B87: one node is the root of every group, and bursts in all of them exceed its ration (O9). */
class BurstInManyGroupsTest {
  private static final Payload PHOTO = new Payload(new byte[60_000], false);
  private static final int EACH = 6;

  private final Mesh mesh = new Mesh(1);
  private final List<String> groups = List.of("g0", "g1", "g2", "g3");
  private final List<Result> results = new ArrayList<>();

  @Test
  void theyAreCarriedLateAndNoViewEnds() {
    burst(0, 1, 2L << 20);
  }

  /** What the root has numbered must not be more than a listener has room for. */
  @Test
  void norDoesAListenerEndOne() {
    burst(0, 4, 1L << 20);
  }

  /** As when the listeners are in many more groups than the root. */
  @Test
  @OpenBug(id = "B87", failsWith = "Rekeying")
  void evenIfTheRootHasRoomToSpare() {
    burst(1, 4, 1L << 20);
  }

  private void burst(int firstRationed, int rationed, long ration) {
    List<Host> hosts =
        IntStream.range(0, 4)
            .mapToObj(i -> mesh.start(mesh.enrol("n" + i, "*"), "camp"))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    hosts.forEach(host -> groups.forEach(host::join));
    mesh.runFor(10 * SECOND);
    hosts.forEach(Host::forgetEvents);
    // A small part of the real ration, so that four nodes fit one heap.
    for (Host host : hosts.subList(firstRationed, rationed)) {
      host.internals().setBacklogBytes(ration);
    }

    int sends = 0;
    for (Host sender : hosts.subList(1, hosts.size())) {
      for (int i = 0; i < EACH * groups.size(); i++) {
        sender
            .engine()
            .send(mesh.nowUs(), groups.get(i / EACH), new Send(++sends, 1, PHOTO, 30_000, 0));
      }
    }
    for (int second = 0; second < 60; second++) {
      mesh.runFor(SECOND);
      for (Host host : hosts) {
        assertThat(host.all(Event.Rekeying.class)).isEmpty();
        results.addAll(host.results());
        host.forgetEvents();
      }
    }

    assertThat(results).hasSize(sends).allMatch(Result.Stable.class::isInstance);
  }
}
