package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import org.junit.jupiter.api.Test;

/** T13, for a forwarder whose cycles are long although its machine seems to have room. */
class StarvedForwarderTest {
  @Test
  @OpenBug(id = "B1631", failsWith = "children of the starved forwarder")
  void allItsChildrenLeaveItAndThatCostsNoView() {
    Camp camp = new Camp(1, 12);
    camp.formOnLocalNetwork();
    Camp.Node root = camp.nodes.getFirst();
    root.work(60, 25 * SECOND);
    camp.chat(10 * SECOND);
    Camp.Node parent =
        camp.nodes.subList(1, 4).stream()
            .filter(node -> !node.children().isEmpty())
            .findFirst()
            .orElseThrow();
    int views = root.views;

    parent.starve(15 * SECOND);
    parent.work(60, 15 * SECOND);
    camp.chat(15 * SECOND);

    assertThat(root.views).as("views").isEqualTo(views);
    assertThat(parent.children()).as("children of the starved forwarder").isEmpty();
  }
}
