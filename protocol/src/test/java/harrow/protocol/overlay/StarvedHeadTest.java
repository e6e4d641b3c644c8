package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Promised;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T13, in three sites of three that keep talking, when a site's head is short of time. */
class StarvedHeadTest {
  private static final int EACH = 3;

  private final Camp camp = new Camp(3, EACH);

  /** It stood aside in the view for the split, and the second view came too late. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSplitCostsItsSiteOneView(int site) {
    Camp.Node head = starveHeadOf(site);
    int views = head.views;

    isolate(site);
    camp.chat(2 * Promised.SPLIT_US);

    assertThat(head.viewSize).isEqualTo(EACH);
    assertThat(head.views).isEqualTo(views + 1);
  }

  @Test
  void afterTheHealNobodyHangsFromIt() {
    Camp.Node head = starveHeadOf(1);
    isolate(1);
    camp.chat(2 * Promised.SPLIT_US);
    assertThat(head.children()).isNotEmpty();

    camp.network.heal();
    camp.chat(Promised.HEAL_US);

    assertThat(head.viewSize).isEqualTo(camp.nodes.size());
    assertThat(head.children()).isEmpty();
  }

  /** B2685: the second view came 5 to 9 s after the crash. */
  @Test
  void soDoesTheCrashOfOneMemberUnderAStarvedRoot() {
    Camp.Node root = starveHeadOf(0);
    int views = root.views;

    camp.nodes.getLast().kill();
    camp.chat(Promised.SPLIT_US);
    assertThat(camp.nodes.subList(0, camp.nodes.size() - 1))
        .extracting(survivor -> survivor.viewSize)
        .as("the survivors' views at the deadline")
        .containsOnly(camp.nodes.size() - 1);
    camp.chat(Promised.SPLIT_US);

    assertThat(root.viewSize).isEqualTo(camp.nodes.size() - 1);
    assertThat(root.views).isEqualTo(views + 1);
  }

  @Test
  void aRootStandsAsideWhenThatOneMemberReturns() {
    Camp.Node root = starveHeadOf(0);
    Camp.Node last = camp.nodes.getLast();
    camp.nodes.forEach(other -> camp.cut(last, other));
    camp.chat(Promised.SPLIT_US);
    assertThat(root.internals().view(Camp.GROUP).isSequencer()).as("before the heal").isTrue();

    camp.network.heal();
    camp.chat(Promised.HEAL_US);

    assertThat(root.viewSize).isEqualTo(camp.nodes.size());
    assertThat(root.internals().view(Camp.GROUP).isSequencer()).isFalse();
  }

  private Camp.Node starveHeadOf(int site) {
    camp.formOnLocalNetwork();
    camp.chat(SECOND);
    Camp.Node head = camp.nodes.get(site * EACH);
    head.crawl(350 * MS);
    camp.chat(10 * SECOND);
    assertThat(head.viewSize).isEqualTo(camp.nodes.size());
    return head;
  }

  private void isolate(int site) {
    List<Camp.Node> side = camp.nodes.subList(site * EACH, (site + 1) * EACH);
    for (Camp.Node other : camp.nodes) {
      if (!side.contains(other)) {
        side.forEach(node -> camp.cut(node, other));
      }
    }
  }
}
