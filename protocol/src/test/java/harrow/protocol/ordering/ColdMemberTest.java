package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.protocol.station.Promised;
import harrow.testing.Draw;
import java.util.List;
import org.junit.jupiter.api.Test;

/** L20: a node that starts on a crowded core gets into its groups before it takes their traffic. */
class ColdMemberTest {
  private final Network network = new Network(1, Network.Weather.calm(5 * MS));
  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final Identity first = authority.issue("ana", List.of("*"), entropy);
  private final Identity second = authority.issue("cold", List.of("*"), entropy);
  private final SlowMachine ana = start(first, 1, List.of());
  private SlowMachine cold;
  private int sent;
  private int joined;

  @Test
  void itDeliversOnlyOnceItHasJoinedAndThenProvesAll() {
    comeUp(100 * MS);

    keepJoining(3 * SECOND, 100);
    assertThat(messages()).isEmpty();

    cold.awayUs = 0;
    network.run(3 * SECOND);
    assertThat(messages()).hasSize(sent).allMatch(Event.Message::proved);
  }

  @Test
  void anUrgentMessageDoesNotWaitBehindThose() {
    comeUp(100 * MS);
    keepJoining(SECOND, 20);

    send(Priority.URGENT);
    keepJoining(SECOND, 0);

    assertThat(messages()).anyMatch(message -> message.payload().text());
  }

  @Test
  void joinsThatNeverEndHoldThemUpForASplitAtMost() {
    comeUp(100 * MS);

    keepJoining(Promised.SPLIT_US + SECOND, 10);

    assertThat(messages()).hasSizeGreaterThan(sent - 10);
  }

  @Test
  void aNodeWithTimeToSpareHoldsNothingUp() {
    comeUp(0);

    keepJoining(SECOND, 20);

    assertThat(messages()).hasSizeGreaterThan(sent - 5);
  }

  @Test
  void aStarvedNodeChecksAsManyAsComeBetweenItsPolls() {
    comeUp(0);
    network.run(15 * SECOND);
    cold.awayUs = 250 * MS;
    network.run(5 * SECOND);

    offer(10 * SECOND, 100);
    network.run(SECOND);

    assertThat(messages()).hasSize(sent).allMatch(Event.Message::proved);
  }

  private void comeUp(long awayUs) {
    ana.engine().join(0, "ops");
    network.run(5 * SECOND);
    cold = start(second, 2, List.of(ana.address()));
    cold.awayUs = awayUs;
    cold.engine().join(network.nowUs(), "ops");
    joinAnother();
    while (!Node.shareView("ops", List.of(ana, cold))) {
      assertThat(network.nowUs()).isLessThan(5 * SECOND + Promised.HEAL_US);
      keepJoining(100 * MS, 0);
    }
  }

  /**
   * Nobody else is in those groups, so each has a view only once the node has looked for others.
   */
  private void keepJoining(long forUs, int perSecond) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= SECOND) {
      joinAnother();
      offer(Math.min(leftUs, SECOND), perSecond);
    }
  }

  private void joinAnother() {
    String group = "own-" + ++joined;
    cold.whenFree(nowUs -> cold.engine().join(nowUs, group));
  }

  private void offer(long forUs, int perSecond) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= 100 * MS) {
      for (int i = 0; i < perSecond / 10; i++) {
        send(Priority.NORMAL);
      }
      network.run(100 * MS);
    }
  }

  private void send(Priority priority) {
    Payload payload = new Payload(new byte[20], priority == Priority.URGENT);
    Send send = new Send(++sent, 1, payload, 30_000, 0, priority, "");
    ana.whenFree(nowUs -> ana.engine().send(nowUs, "ops", send));
  }

  private List<Event.Message> messages() {
    return cold.all(Event.Message.class);
  }

  private SlowMachine start(Identity identity, int host, List<Address> peers) {
    Identity preloaded = identity.withPeers(authority.peersFor(List.of("*")));
    Address address = Address.v4(10 << 24 | host, 7400);
    return new SlowMachine(
        network, new Engine.Settings(preloaded, address, "camp", peers, List.of()), entropy, 0);
  }
}
