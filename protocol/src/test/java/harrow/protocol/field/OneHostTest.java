package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.protocol.api.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D10: only the loopback leads from one node of a machine to another, and a far peer sees both. */
class OneHostTest {
  private final Field field = new Field(1);

  @Test
  void twoThatWereGivenAThirdMeet() {
    Machine hq = field.add("hq", "cloud").start();
    Machine seed = onTheHost("seed").start();
    Machine ben = onTheHost("ben").start(seed, hq);
    Machine cat = onTheHost("cat").start(seed, hq);
    field.run(HEAL_US);

    ben.join(GROUP);
    cat.join(GROUP);

    field.awaitView(HEAL_US, List.of(ben, cat));
  }

  private Machine onTheHost(String name) {
    Machine node = field.add(name, "valley");
    node.host = "laptop";
    node.pointToPoint = true;
    node.outside = Address.v4(0xcb007101, node.loopback().port());
    return node;
  }
}
