package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T17: the best-ranked of three sites is 140 ms from the others. */
class RemotenessTest {
  private final Camp camp = new Camp(3, 3);
  private final List<Camp.Node> remote = camp.nodes.subList(0, 3);
  private final List<Camp.Node> others = camp.nodes.subList(3, 9);

  @Test
  void aCentralSiteMakesTheViewThatTakesItIn() {
    formOthers(50 * MS);
    int views = others.getLast().views;

    joinRemote();

    assertThat(others).contains(sequencer());
    assertThat(others.getLast().views).isEqualTo(views + 1);
  }

  @Test
  void whereAllAreAsFarApartRankDecides() {
    formOthers(140 * MS);

    joinRemote();

    assertThat(sequencer()).isEqualTo(remote.getFirst());
    assertThat(camp.nodes).allMatch(node -> node.loadFrames == 0);
  }

  private void formOthers(long roundTripUs) {
    camp.network.set(Network.Weather.calm(MS / 2));
    camp.distanceUs =
        (one, other) -> {
          if (one.contact.site().equals(other.contact.site())) {
            return 0;
          }
          return remote.contains(one) || remote.contains(other) ? 70 * MS : roundTripUs / 2;
        };
    others.forEach(Camp.Node::join);
    camp.network.run(5 * SECOND);
  }

  private void joinRemote() {
    remote.forEach(Camp.Node::join);
    camp.network.run(8 * SECOND);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 9);
  }

  private Camp.Node sequencer() {
    return camp.nodes.stream()
        .filter(node -> node.internals().view(Camp.GROUP).isSequencer())
        .findFirst()
        .orElseThrow();
  }
}
