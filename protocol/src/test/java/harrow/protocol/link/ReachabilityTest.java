package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReachabilityTest {
  private final Reachability peer = new Reachability();

  @Test
  void anAnswerToAnEarlierPacketLeavesTheProbeOpen() {
    peer.onProbeSent(100);
    peer.onProbeSent(200);
    assertThat(peer.firstUnansweredUs()).isEqualTo(100);

    assertThat(answer(150)).isTrue();
    assertThat(peer.awaitsAnswer()).isTrue();
    assertThat(answer(200)).isTrue();
    assertThat(peer.awaitsAnswer()).isFalse();
    assertThat(answer(250)).as("news").isFalse();
  }

  @Test
  void onlyAnAnswerUndoesAVerdict() {
    peer.giveUp(50);
    peer.onProbeSent(100);
    peer.giveUp(100);
    assertThat(peer.isDown()).isTrue();
    assertThat(peer.downSinceUs()).isEqualTo(50);
    assertThat(peer.hasAnswered(LONG_AGO)).isFalse();

    assertThat(answer(100)).isTrue();
    assertThat(peer.isDown()).isFalse();
    assertThat(peer.hasAnswered(100)).isTrue();
  }

  private boolean answer(long sentUs) {
    peer.onAnswer(300, sentUs);
    return peer.settle();
  }
}
