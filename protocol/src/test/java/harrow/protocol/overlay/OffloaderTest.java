package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.congestion.UplinkRate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T13, in one site of a root and nine others. */
class OffloaderTest {
  /** An overload that is long enough for a parent to shed once, and not twice. */
  private static final long ONE_ROUND_US = 3 * SECOND / 2;

  private final Camp camp = new Camp(1, 10);
  private final Camp.Node root = camp.nodes.getFirst();

  @BeforeEach
  void form() {
    camp.formOnLocalNetwork();
    assertThat(root.children()).hasSize(9);
  }

  @Test
  void anOverloadedParentKeepsTheSquareRootOfItsChildren() {
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);
    assertThat(root.children()).isEqualTo(camp.nodes.subList(1, 4));
    assertThat(root.children()).allSatisfy(each -> assertThat(each.children()).hasSize(2));
  }

  /** The root relays 9,000 packets a second, so the group explains the overload by itself. */
  @Test
  void inASurgeItDoesSoWithinASecond() {
    root.overload(SECOND);
    for (int i = 0; i < 100; i++) {
      camp.chat(SECOND / 100);
    }

    assertThat(root.children()).isEqualTo(camp.nodes.subList(1, 4));
  }

  @Test
  void itGoesOnDownToOneChildAndCostsNoViewAndNoMessage() {
    int views = root.views;
    camp.nodes.forEach(Camp.Node::forgetEvents);
    root.overload(6 * SECOND);
    camp.chat(6 * SECOND);
    camp.network.run(SECOND);
    assertThat(root.children()).containsExactly(camp.nodes.get(1));
    assertThat(root.views).isEqualTo(views);
    for (Camp.Node node : camp.nodes) {
      assertThat(node.results()).hasSize(60).allMatch(Result.Stable.class::isInstance);
    }
  }

  @Test
  void parentsThatAreOverloadedInTurnMakeNoChain() {
    for (int second = 0; second < 25; second++) {
      camp.nodes.stream()
          .filter(node -> node.children().size() > 1)
          .forEach(node -> node.overload(SECOND));
      camp.chat(SECOND);
    }

    assertThat(levelsFrom(root)).isEqualTo(6);
  }

  /** A full processor delays packets as a full uplink does, and a site remembers that for long. */
  @ParameterizedTest
  @CsvSource({"1000000, 0", "50000, 3"})
  void afterCongestionFarChildrenStayOnlyIfTheUplinkIsThin(double rate, int kept) {
    Camp sites = new Camp(4, 4, _ -> new UplinkRate(rate, UplinkRate.Source.DECLARED));
    sites.formOnLocalNetwork();
    Camp.Node top = sites.nodes.getFirst();
    long nowUs = sites.network.nowUs();
    top.internals().links().budget().controller.adopt(nowUs, rate, nowUs);
    top.overload(6 * SECOND);
    sites.chat(6 * SECOND);

    assertThat(top.children()).filteredOn(child -> sites.nodes.indexOf(child) >= 4).hasSize(kept);
  }

  @Test
  void aBusyChildIsGivenNone() {
    camp.nodes.get(1).overload(3 * SECOND);
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);
    assertThat(root.children()).isEqualTo(camp.nodes.subList(1, 5));
    assertThat(camp.nodes.get(1).children()).isEmpty();
  }

  @Test
  void norIsOneThatIsBusierThanMost() {
    camp.nodes.get(1).work(30, 3 * SECOND);
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);

    assertThat(root.children()).isEqualTo(camp.nodes.subList(1, 5));
    assertThat(camp.nodes.get(1).children()).isEmpty();
  }

  @Test
  void aParentThatStaysTwoThirdsBusyShedsOnlyIfItsChildrenAreFarLessSo() {
    camp.nodes.forEach(node -> node.work(node == root ? 67 : 50, 6 * SECOND));
    camp.chat(6 * SECOND);
    assertThat(root.children()).hasSize(9);

    root.work(67, 4 * SECOND);
    camp.chat(4 * SECOND);
    assertThat(root.children()).hasSize(3);
  }

  @Test
  void aDelegateThatIsStarvedIsLeftByAllItsChildren() {
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);
    int views = root.views;

    camp.nodes.get(3).starve(5 * SECOND);
    camp.chat(5 * SECOND);

    assertThat(camp.nodes.get(3).children()).isEmpty();
    assertThat(root.children()).hasSize(3);
    assertThat(root.views).isEqualTo(views);
  }

  @Test
  void nobodyMovesWhenAllAreOverloaded() {
    camp.nodes.forEach(node -> node.overload(3 * SECOND));
    camp.chat(3 * SECOND);
    assertThat(root.children()).hasSize(9);
  }

  @Test
  void norForABurst() {
    root.overload(SECOND);
    camp.chat(3 * SECOND);

    assertThat(root.children()).hasSize(9);
  }

  @Test
  void norForOneThatGoesWithAChangeOfView() {
    camp.nodes.getLast().kill();
    root.overload(2 * SECOND);
    camp.chat(5 * SECOND);

    assertThat(root.children()).hasSize(8);
  }

  @Test
  void norInAGroupThatIsQuiet() {
    root.overload(3 * SECOND);
    camp.network.run(3 * SECOND);
    assertThat(root.children()).hasSize(9);
  }

  @Test
  void childrenStayAwayThroughAChangeOfViewAndComeBackWithinTwoMinutes() {
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);
    List<Camp.Node> delegates = root.children();
    camp.nodes.getLast().kill();
    camp.chat(6 * SECOND);
    assertThat(root.viewSize).isEqualTo(9);
    assertThat(root.children()).hasSize(3).isEqualTo(delegates);
    camp.network.run(120 * SECOND);
    assertThat(root.children()).hasSize(8);
  }

  @Test
  void theLossOfADelegateCostsOneViewAndNoOtherMember() {
    root.overload(ONE_ROUND_US);
    camp.chat(3 * SECOND);
    int views = root.views;
    assertThat(camp.nodes.get(2).children()).hasSize(2);
    camp.nodes.get(2).kill();
    camp.chat(5 * SECOND);
    assertThat(root.views).isEqualTo(views + 1);
    assertThat(root.viewSize).isEqualTo(9);
  }

  private static int levelsFrom(Camp.Node node) {
    return 1 + node.children().stream().mapToInt(OffloaderTest::levelsFrom).max().orElse(0);
  }
}
