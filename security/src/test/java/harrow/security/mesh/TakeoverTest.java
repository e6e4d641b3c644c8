package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** V18: the twin that is in the view is switched off, 200 ms from the rest and at 2% loss. */
class TakeoverTest {
  @Test
  void theOtherTakesItsPlaceInTime() {
    takeTurns(20, 100 * MS, false);
  }

  /** No group watches the link of one that has left. A mean of 6.5 s leaves some of them late. */
  @Test
  void evenOnLongPathsIfTheFirstLeavesPolitely() {
    assertThat(takeTurns(4, 300 * MS, true)).as("the mean takeover").isLessThan(5500.0 * MS);
  }

  private static double takeTurns(int seeds, long oneWayUs, boolean politely) {
    LongSummaryStatistics took = new LongSummaryStatistics();
    for (int seed = 1; seed <= seeds; seed++) {
      Mesh mesh = new Mesh(seed, oneWayUs);
      Random dice = new Random(seed);
      List<Host> rest = new ArrayList<>();
      for (String name : List.of("ana", "ben", "cho")) {
        rest.add(mesh.start(mesh.enrol(name, GROUP), name).join(GROUP));
      }
      Identity dee = mesh.enrol("dee", GROUP);
      List<Address> peers = List.of(rest.getFirst().address());
      Host one = mesh.start(dee, "east", peers).join(GROUP);
      mesh.awaitView(Promised.HEAL_US, with(rest, one));
      Host other = mesh.start(dee, "west", peers).join(GROUP);
      // The mesh carries nothing to the deaf, so only this does.
      with(with(rest, one), other).forEach(mesh::deafen);
      mesh.eavesdrop(datagram -> {
        if (dice.nextInt(50) > 0) {
          mesh.inject(datagram);
        }
      });
      for (int round = 0; round < 10; round++) {
        mesh.runFor(15 * SECOND + dice.nextLong(5 * SECOND));
        mesh.await(
            60 * SECOND,
            "a view with either",
            () -> Stream.of(one, other).anyMatch(twin -> Mesh.shareView(GROUP, with(rest, twin))));
        Host gone = Mesh.shareView(GROUP, with(rest, one)) ? one : other;
        List<Host> after = with(rest, gone == one ? other : one);

        if (politely) {
          gone.leave(GROUP);
          mesh.await(2 * Promised.SPLIT_US, "the leave", () -> !gone.isIn(GROUP));
        }
        gone.freeze(true);
        long goneUs = mesh.nowUs();
        mesh.await(Promised.HEAL_US, "the takeover", () -> Mesh.shareView(GROUP, after));
        took.accept(mesh.nowUs() - goneUs);

        gone.restart(gone.disk()).join(GROUP);
      }
    }
    return took.getAverage();
  }

  private static List<Host> with(List<Host> others, Host one) {
    return Stream.concat(others.stream(), Stream.of(one)).toList();
  }
}
