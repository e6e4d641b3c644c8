package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members stand along a forked road, and each reaches only its neighbours. */
class RoadTest {
  private static final List<List<Integer>> WAYS =
      List.of(
          List.of(0, 6),
          List.of(1, 6),
          List.of(1, 4),
          List.of(1, 5),
          List.of(5, 7),
          List.of(3, 7),
          List.of(2, 3));

  /** The seed decides the ranks, and so where each side's tree must turn over. */
  @Test
  void aCrashLeavesEachSideInOneView() {
    List<String> bad = new ArrayList<>();
    for (int seed = 1; seed <= 100; seed++) {
      Mesh mesh = new Mesh(seed, 40 * MS);
      List<Host> road = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        road.add(
            mesh.start(mesh.enrol("n" + i + "-" + seed, GROUP), seed + "-" + i % 4).join(GROUP));
      }
      mesh.runFor(10 * SECOND);
      for (int one = 0; one < road.size(); one++) {
        for (int other = one + 1; other < road.size(); other++) {
          if (!WAYS.contains(List.of(one, other))) {
            mesh.sever(road.get(one), road.get(other));
          }
        }
      }
      mesh.runFor(40 * SECOND);
      mesh.awaitView(0, road);
      road.forEach(Host::forgetEvents);
      road.get(5).freeze(true);
      mesh.runFor(5 * SECOND);
      for (List<Integer> places : List.of(List.of(0, 6, 1, 4), List.of(7, 3, 2))) {
        List<Host> side = places.stream().map(road::get).toList();
        if (!Mesh.shareView(GROUP, side)) {
          bad.add(seed + " late");
        } else if (side.stream()
            .flatMap(host -> host.all(Event.View.class).stream())
            .anyMatch(view -> view.members().size() < side.size())) {
          bad.add(seed + " short");
        }
      }
    }
    assertThat(String.join(", ", bad)).isEmpty();
  }
}
