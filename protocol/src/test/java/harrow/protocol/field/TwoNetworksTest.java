package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.protocol.api.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D10: a machine is on its site's network and on a wider one, and is first seen on the former. */
class TwoNetworksTest {
  @Test
  void aMemberThatCannotBeDialledFindsIt() {
    assertThatItIsFound(true);
  }

  @Test
  void alsoIfTheWiderAddressIsAForwardedPort() {
    assertThatItIsFound(false);
  }

  /** T11: the root cannot reach it, and tells a member that can where it is. */
  @Test
  void aReferralNamesTheWiderAddressToo() {
    Field field = new Field(1);
    Machine seed = field.add("seed", "cloud").start();
    Machine hq = field.add("hq", "hq");
    hq.outside = Address.v4(0xcb007101, 7400);
    hq.ownsOutside = true;
    Machine pal = field.add("pal", "hq");
    Machine ana = field.add("ana", "valley");
    Machine ben = field.add("ben", "valley");
    ana.onlyDials = true;
    ben.onlyDials = true;
    Machine root = ana.rank() < ben.rank() ? ana : ben;
    field.cut((one, other) -> (one == pal && other != hq) || (one == root && other == hq));
    hq.start(seed);
    field.run(HEAL_US);
    pal.start(hq);
    ana.start(seed).join(GROUP);
    ben.start(seed).join(GROUP);
    field.run(3 * HEAL_US);

    hq.join(GROUP);

    field.awaitView(2 * HEAL_US, List.of(hq, ana, ben));
  }

  private static void assertThatItIsFound(boolean ownsOutside) {
    Field field = new Field(1);
    Machine pal = field.add("pal", "hq").start();
    Machine seed = field.add("seed", "cloud").start();
    Machine hq = field.add("hq", "hq");
    hq.outside = Address.v4(0xcb007101, 7400);
    hq.ownsOutside = ownsOutside;
    field.cut((one, other) -> one == pal && other != hq);
    hq.start(pal, seed).join(GROUP);
    field.run(HEAL_US);
    Machine laptop = field.add("bob", "valley");
    laptop.onlyDials = true;

    laptop.start(seed).join(GROUP);

    field.awaitView(HEAL_US, List.of(hq, laptop));
  }
}
