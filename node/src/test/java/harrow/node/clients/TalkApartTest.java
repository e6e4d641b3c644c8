package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bo leaves ana's view politely, and later sends while he is out of her range. */
class TalkApartTest {
  private final Pair net = new Pair();
  private final Pair.Client ana = net.join(net.ana);
  private final Pair.Client bo = net.join(net.bo);

  @BeforeEach
  void talkApart() {
    bo.awaitMembers(2);
    net.runFor(SECOND);
    bo.leave().await(Notice.Left.class);
    net.cutOff.add(net.bo);
    bo.heard.clear();
    bo.join().send("unheard").await(Notice.Outcome.class);
    bo.leave().await(Notice.Left.class);
    net.cutOff.clear();
    net.runFor(9 * SECOND);
  }

  @Test
  void sheHasAGapOnceHeIsBack() {
    bo.join();
    ana.awaitMembers(2);

    assertThat(ana.all(Notice.Gap.class)).flatMap(Notice.Gap::devices).contains("bo");
  }

  @Test
  void orOnceHeHasResigned() {
    bo.ask(new Request.Resign(GROUP, null));
    net.runFor(9 * SECOND);

    assertThat(ana.await(Notice.Missing.class).missing().absence().missing()).isEmpty();
    assertThat(ana.all(Notice.Gap.class)).flatMap(Notice.Gap::devices).containsExactly("bo");
  }
}
