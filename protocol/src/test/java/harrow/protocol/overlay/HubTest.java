package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Processors;
import harrow.protocol.api.Result;
import harrow.protocol.congestion.UplinkRate;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * T18, in four sites of four members. The third has a machine for each, and the others have one.
 */
class HubTest {
  private static final double WIDE = 10_000_000;

  private Camp camp;
  private List<Camp.Node> rootsSite;
  private List<Camp.Node> hub;

  @Test
  void aFullRootsSiteFeedsOnlyTheHubUntilItHasRoomAndThatCostsNoViewAndNoMessage() {
    form(WIDE);
    int views = rootsSite.getFirst().views;

    chat(1, 0.5, 10);
    assertThat(fedBy(rootsSite)).containsExactly(hub.getFirst());
    assertThat(fedBy(hub)).hasSize(2);

    chat(0.2, 0.5, 40);
    assertThat(fedBy(rootsSite)).hasSize(3);
    assertThat(rootsSite.getFirst().views).isEqualTo(views);
    assertThat(camp.nodes).flatMap(Camp.Node::results).allMatch(Result.Stable.class::isInstance);
  }

  @Test
  void aHubThatIsFullerIsGivenNothing() {
    form(WIDE);

    chat(0.5, 1, 10);
    chat(0.9, 1, 15);

    assertThat(fedBy(hub)).isEmpty();
  }

  @Test
  void oneThatBecomesSoGivesTheSitesBack() {
    form(WIDE);
    chat(1, 0.5, 10);
    assertThat(fedBy(hub)).hasSize(2);

    chat(0.75, 1, 15);

    assertThat(fedBy(hub)).isEmpty();
  }

  @Test
  void onThinUplinksTheRootKeepsAllSites() {
    form(50_000);

    chat(1, 0.5, 15);

    assertThat(fedBy(hub)).isEmpty();
  }

  @Test
  void theLossOfTheWholeHubCostsOneViewAndNoOtherMember() {
    form(WIDE);
    chat(1, 0.5, 10);
    int views = rootsSite.getFirst().views;

    hub.forEach(Camp.Node::kill);
    camp.chat(4 * SECOND);

    assertThat(camp.nodes).filteredOn(Camp.Node::isUp).allMatch(node -> node.viewSize == 12);
    assertThat(rootsSite.getFirst().views).isEqualTo(views + 1);
  }

  private void form(double rate) {
    camp = new Camp(4, 4, _ -> new UplinkRate(rate, UplinkRate.Source.DECLARED));
    rootsSite = camp.nodes.subList(0, 4);
    hub = camp.nodes.subList(8, 12);
    setBusy(0, 0);
    camp.network.run(2 * SECOND);
    camp.formOnLocalNetwork();
    assertThat(fedBy(rootsSite)).hasSize(3);
  }

  private void chat(double rootsShare, double hubsShare, int seconds) {
    setBusy(rootsShare, hubsShare);
    camp.chat(seconds * SECOND);
  }

  private void setBusy(double rootsShare, double hubsShare) {
    for (int i = 0; i < 16; i++) {
      double share = i < 4 ? rootsShare : i / 4 == 2 ? hubsShare : 0;
      camp.nodes.get(i).processors = new Processors(i / 4 == 2 ? i : 1 + i / 4, true, 1, 1, share);
    }
  }

  private List<Camp.Node> fedBy(List<Camp.Node> site) {
    return site.stream()
        .flatMap(node -> node.children().stream())
        .filter(child -> !site.contains(child))
        .toList();
  }
}
