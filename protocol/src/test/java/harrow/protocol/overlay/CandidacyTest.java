package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T1, as the best-ranked node joins a group. */
class CandidacyTest {
  private final Camp camp = Camp.withoutLabels(4);
  private final Camp.Node joiner = camp.nodes.get(0);
  private final Camp.Node root = camp.nodes.get(1);

  @BeforeEach
  void form() {
    camp.nodes.stream().skip(1).forEach(Camp.Node::join);
    camp.network.run(10 * SECOND);
    root.views = 0;
  }

  @Test
  void itTakesOverOneThatIsSilent() {
    joiner.join();
    camp.network.run(5 * SECOND);

    assertOneMoreViewBy(joiner);
  }

  /** Its call would stop the whole group, and the sequencer's stops nobody (V23). */
  @Test
  void butNotOneThatIsTalking() {
    camp.chat(SECOND);
    joiner.join();
    camp.chat(5 * SECOND);

    assertOneMoreViewBy(root);
  }

  @Test
  void norIfItIsStarved() {
    joinStarved();

    assertOneMoreViewBy(root);
  }

  /** A talking group keeps its root anyway, so only a silent one shows what starvation decides. */
  @Test
  void norASilentOneIfItIsStarved() {
    joiner.starve(2 * SECOND);
    camp.network.run(SECOND / 2);
    joiner.join();
    camp.network.run(10 * SECOND);

    assertOneMoreViewBy(root);
  }

  @Test
  void andThenNotAtALaterFaultEither() {
    joinStarved();
    root.views = 0;
    camp.nodes.getLast().kill();
    camp.chat(10 * SECOND);

    assertOneMoreViewBy(root);
  }

  private void joinStarved() {
    camp.chat(SECOND);
    joiner.starve(2 * SECOND);
    camp.chat(SECOND / 2);
    joiner.join();
    camp.chat(10 * SECOND);
  }

  private void assertOneMoreViewBy(Camp.Node sequencer) {
    assertThat(root.views).isOne();
    assertThat(joiner.viewSize).isEqualTo(root.viewSize);
    assertThat(sequencer.internals().view(Camp.GROUP).isSequencer()).isTrue();
  }
}
