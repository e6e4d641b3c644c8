package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Preamble;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D8: any peer can say that a node has moved. The two members name only their hub. */
class FalseMoveTest {
  private final Field field = new Field(1);
  private final List<Machine> pair =
      List.of(field.add("ana", "site-1"), field.add("ben", "site-2"));

  /** The liar leaves at once. Behind a NAT, the machine's own addresses tell nothing. */
  @ParameterizedTest
  @CsvSource({"relay, medics, false", "*, chat, false", "relay, medics, true", "*, chat, true"})
  void aLiarDoesNotDisplaceAPeerThatStillAnswers(String hubsGrant, String grant, boolean nat) {
    Machine hub = field.add("hub", "site-0", hubsGrant).start();
    if (nat) {
      forwardPorts(7400);
    }
    pair.forEach(node -> node.start(hub).join("chat-" + node));
    field.run(3 * SECOND);
    for (Machine node : pair) {
      Machine liar = field.add("m-" + node, node.site, grant + "-" + node).start();
      liar.say(node, new Preamble(Address.v4(0x0b000001, 7400), new byte[0]));
      liar.say(node, new Preamble(Address.v4(0x0c000001 + pair.indexOf(node), 7400), new byte[0]));
      field.run(SECOND);
      liar.kill();
    }

    pair.forEach(node -> node.join(GROUP));

    field.awaitView(HEAL_US, pair);
  }

  @Test
  void aTrueMoveIsBelievedThoughTheFirstToSpeakIsGone() {
    Machine first = field.add("first", "site-0").start();
    Machine hub = field.add("hub", "site-3");
    forwardPorts(7400);
    pair.forEach(node -> node.start(first, hub));
    field.run(SECOND / 2);
    hub.start();
    field.run(30 * SECOND);
    first.kill();
    field.run(60 * SECOND);

    forwardPorts(7401);
    field.run(30 * SECOND);
    pair.forEach(node -> node.join(GROUP));

    field.awaitView(HEAL_US, pair);
  }

  private void forwardPorts(int port) {
    pair.forEach(node -> node.outside = Address.v4(0xcb007101 + pair.indexOf(node), port));
  }
}
