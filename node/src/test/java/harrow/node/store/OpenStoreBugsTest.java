package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Promises that the store still breaks. */
class OpenStoreBugsTest extends KeptCamp {
  /** The end of a deputy voids a name's earlier credentials, just as a loss does. */
  @Test
  @OpenBug(id = "B432", failsWith = "what it was owed")
  void aDeviceThatIsIssuedAgainGetsWhatItWasOwedOrAGap() {
    send(ana, "order");
    revoke(bo, ana);
    var _ = camp.ca.revoke("bo");
    Node again = camp.node("bo");
    meet(List.of(ana, again, cy), List.of());
    camp.link(again, ana, cy);
    camp.settle();
    assertThat(told(again)).as("what it was owed").isNotEmpty();
  }
}
