package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.congestion.UplinkRate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T1 and T7 on uplinks of 200 kbit/s. */
class ThinUplinksTest {
  private static final UplinkRate THIN = UplinkRate.declared(25_000);
  private static final UplinkRate AMPLE = UplinkRate.declared(1_250_000);

  @Test
  void theRootIsInTheAmpleSiteThoughItsHashIsTheWorst() {
    Camp camp = new Camp(4, 2, site -> site == 3 ? AMPLE : THIN);
    form(camp);

    for (int head : List.of(0, 2, 4)) {
      assertThat(camp.nodes.get(head).parent).isSameAs(camp.nodes.get(6));
    }
  }

  @Test
  void aRootAsksOnlyThreeOtherSitesToLookForOneThatIsSilent() {
    Camp camp = new Camp(8, 1, _ -> THIN);
    form(camp);
    List<Camp.Node> rest = camp.nodes.subList(0, 7);

    rest.forEach(node -> camp.cut(node, camp.nodes.getLast()));
    camp.network.run(5 * SECOND);

    assertThat(rest).allMatch(node -> node.viewSize == rest.size());
    assertThat(rest).filteredOn(node -> node.helped).containsExactlyElementsOf(rest.subList(1, 4));
  }

  private static void form(Camp camp) {
    camp.nodes.forEach(Camp.Node::join);
    camp.network.run(20 * SECOND);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == camp.nodes.size());
  }
}
