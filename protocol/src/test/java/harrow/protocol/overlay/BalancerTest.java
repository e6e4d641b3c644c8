package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Processors;
import harrow.protocol.api.Result;
import harrow.protocol.congestion.UplinkRate;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T13, in one site of a root and eleven others. The first four are its forwarders. */
class BalancerTest {
  private final Camp camp = new Camp(1, 12);
  private final Camp.Node root = camp.nodes.getFirst();

  @BeforeEach
  void form() {
    camp.formOnLocalNetwork();
    assertThat(root.children()).hasSize(11);
  }

  @Test
  void aSiteAtEaseSaysNothingOfItsLoad() {
    camp.nodes.forEach(node -> node.work(25, 10 * SECOND));
    camp.chat(10 * SECOND);

    assertThat(camp.nodes).allMatch(node -> node.loadFrames == 0);
    assertThat(root.children()).hasSize(11);
  }

  @Test
  void anOverloadedRootKeepsFewChildrenAndThatCostsNoViewAndNoMessage() {
    int views = root.views;
    camp.nodes.forEach(Camp.Node::forgetEvents);
    root.overload(15 * SECOND);
    camp.chat(14 * SECOND);
    camp.network.run(SECOND);

    assertThat(root.children()).hasSizeLessThan(4);
    assertThat(camp.nodes.subList(4, 12)).allMatch(node -> node.children().isEmpty());
    assertThat(root.views).isEqualTo(views);
    for (Camp.Node node : camp.nodes) {
      assertThat(node.results()).hasSize(140).allMatch(Result.Stable.class::isInstance);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aForwarderThatIsFullOrStarvedIsLeftByAllItsChildren(boolean starved) {
    Camp.Node parent = aForwarderOfABusyRoot();
    int views = root.views;
    if (starved) {
      parent.crawl(SECOND / 5);
    } else {
      parent.work(100, 15 * SECOND);
    }
    camp.chat(15 * SECOND);

    assertThat(parent.children()).isEmpty();
    assertThat(root.views).isEqualTo(views);
  }

  @Test
  @OpenBug(id = "B1631", failsWith = "its children after 5 s")
  void aStarvedOneIsLeftWithinFiveSeconds() {
    Camp.Node parent = aForwarderOfABusyRoot();

    parent.crawl(SECOND / 5);
    camp.chat(5 * SECOND);

    assertThat(parent.children()).as("its children after 5 s").isEmpty();
  }

  private Camp.Node aForwarderOfABusyRoot() {
    root.work(60, 25 * SECOND);
    camp.chat(10 * SECOND);
    return camp.nodes.subList(1, 4).stream()
        .filter(node -> !node.children().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  @Test
  void nobodyMovesWhenAllAreOverloaded() {
    camp.nodes.forEach(node -> node.overload(3 * SECOND));
    camp.chat(3 * SECOND);

    assertThat(root.children()).as("the root's children").hasSize(11);
  }

  @Test
  void norForABurst() {
    root.overload(SECOND);
    camp.chat(3 * SECOND);

    assertThat(root.children()).as("the root's children").hasSize(11);
  }

  @Test
  void norForOneThatGoesWithAChangeOfView() {
    camp.nodes.getLast().kill();
    root.overload(2 * SECOND);
    camp.chat(5 * SECOND);

    assertThat(root.children()).as("the root's children").hasSize(10);
  }

  @Test
  void norInAGroupThatIsQuiet() {
    root.overload(3 * SECOND);
    camp.network.run(3 * SECOND);

    assertThat(root.children()).as("the root's children").hasSize(11);
  }

  /** Each child adds nine points to its parent's load, and one forwarder has other work too. */
  @Test
  void movesThatChangeTheLoadComeToRest() {
    int moves = 0;
    for (int second = 0; second < 90; second++) {
      moves = second == 60 ? attachments() : moves;
      for (Camp.Node node : camp.nodes) {
        int other = node == camp.nodes.get(2) ? 70 : 35;
        node.work(Math.min(100, other + 9 * node.children().size()), SECOND);
      }
      camp.chat(SECOND);
    }

    assertThat(attachments()).isEqualTo(moves);
    assertThat(camp.nodes).allMatch(node -> node.children().size() <= 5);
    assertThat(camp.nodes.get(2).children()).hasSizeLessThan(2);
  }

  @Test
  void aChangeOfViewMovesNobodyElse() {
    root.work(70, 40 * SECOND);
    camp.chat(30 * SECOND);
    int moves = attachments();
    int views = root.views;

    camp.nodes.getLast().kill();
    camp.chat(8 * SECOND);

    assertThat(root.views).isEqualTo(views + 1);
    assertThat(attachments()).isEqualTo(moves);
  }

  @Test
  void theLossOfAForwarderCostsOneViewAndNoOtherMember() {
    root.overload(20 * SECOND);
    camp.chat(12 * SECOND);
    int views = root.views;
    assertThat(camp.nodes.get(1).children()).isNotEmpty();

    camp.nodes.get(1).kill();
    camp.chat(6 * SECOND);

    assertThat(root.views).isEqualTo(views + 1);
    assertThat(root.viewSize).isEqualTo(11);
  }

  @Test
  void childrenComeBackWhenTheLoadHasGone() {
    root.overload(10 * SECOND);
    camp.chat(10 * SECOND);
    assertThat(root.children()).hasSizeLessThan(4);

    camp.chat(15 * SECOND);

    assertThat(root.children()).hasSize(11);
  }

  @Test
  void aHeavyGroupIsNarrowThroughAChangeOfViewAndWidensLongAfterItsSurge() {
    camp.nodes.forEach(node -> node.work(40, 5 * SECOND));
    surge(camp, 5);
    assertThat(camp.nodes).allMatch(node -> node.children().size() <= 4);

    camp.nodes.getLast().kill();
    camp.chat(15 * SECOND);
    assertThat(root.viewSize).isEqualTo(11);
    assertThat(camp.nodes).allMatch(node -> node.children().size() <= 4);

    camp.chat(30 * SECOND);
    assertThat(root.children()).hasSize(10);
  }

  /** It is cut off in a surge, and comes back after the others have widened their tree. */
  @Test
  void aMemberThatComesFromANarrowTreeTakesTheShapeOfItsNewOne() {
    camp.nodes.forEach(node -> node.work(40, 5 * SECOND));
    surge(camp, 5);
    Camp.Node last = camp.nodes.getLast();
    assertThat(last.parent).isNotEqualTo(root);

    camp.network.pause(last.contact.address());
    camp.network.run(40 * SECOND);
    camp.network.heal();
    camp.chat(10 * SECOND);

    assertThat(root.children()).hasSize(11);
  }

  @Test
  void itStaysFlatWhileItsRootIsAtEase() {
    surge(camp, 5);

    assertThat(root.children()).hasSize(11);
  }

  @ParameterizedTest
  @CsvSource({"10000000, 4", "200000, 9"})
  void betweenSitesItNarrowsOnlyIfTheUplinksAreWide(double rate, int kept) {
    Camp sites = new Camp(10, 1, _ -> new UplinkRate(rate, UplinkRate.Source.DECLARED));
    sites.nodes.forEach(Camp.Node::join);
    sites.network.run(10 * SECOND);
    Camp.Node top = sites.nodes.getFirst();
    top.work(50, 8 * SECOND);
    surge(sites, 8);

    assertThat(top.children()).hasSize(kept);
  }

  /** A full processor delays packets as a full uplink does, and a site remembers that for long. */
  @ParameterizedTest
  @CsvSource({"1000000, 1", "50000, 3"})
  void afterCongestionAFullRootKeepsOneFarChildOrOnAThinUplinkAll(double rate, int kept) {
    Camp sites = new Camp(4, 12, _ -> new UplinkRate(rate, UplinkRate.Source.DECLARED));
    sites.formOnLocalNetwork();
    Camp.Node top = sites.nodes.getFirst();
    long nowUs = sites.network.nowUs();
    top.internals().links().budget().controller.adopt(nowUs, rate, nowUs);
    top.work(100, 15 * SECOND);
    sites.chat(15 * SECOND);

    assertThat(top.children()).filteredOn(child -> sites.nodes.indexOf(child) >= 12).hasSize(kept);
  }

  /** A9 */
  @Test
  void sitesThatHangFromTheRootsNeighboursStillTakeTheShortcut() {
    Camp sites = new Camp(4, 4, _ -> new UplinkRate(10_000_000, UplinkRate.Source.DECLARED));
    sites.formOnLocalNetwork();
    Camp.Node top = sites.nodes.getFirst();
    top.processors = new Processors(0, true, 1, 1, 1);
    sites.chat(15 * SECOND);
    assertThat(top.children())
        .filteredOn(child -> sites.nodes.indexOf(child) >= 4)
        .hasSizeLessThan(3);

    Counters counters = sites.nodes.getLast().internals().station().counters;
    long before = counters.get(Counter.RECEIPTS_EARLY);
    sites.chat(2 * SECOND);

    assertThat(counters.get(Counter.RECEIPTS_EARLY) - before).isGreaterThanOrEqualTo(15);
    assertThat(counters.get(Counter.RECEIPTS_FALSE)).isZero();
  }

  @Test
  void aSurgeNarrowsTheTreeWithinASecond() {
    root.overload(SECOND);
    surge(camp, 1);

    assertThat(root.children()).hasSizeLessThanOrEqualTo(4);
  }

  /** Each member sends a hundred messages a second. */
  private static void surge(Camp where, int seconds) {
    for (int i = 0; i < 100 * seconds; i++) {
      where.chat(SECOND / 100);
    }
  }

  private int attachments() {
    return camp.nodes.stream().map(node -> node.asked).mapToInt(List::size).sum();
  }
}
