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
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.protocol.station.Promised;
import harrow.testing.Draw;
import java.util.List;
import org.junit.jupiter.api.Test;

/** L20: a starved node that starts should not keep its own site waiting for a far one. */
class ColdGatewayTest {
  private static final Address FAR = address(3);

  private final Network network =
      new Network(1, Network.Weather.calm(MS)) {
        @Override
        protected long distanceUs(Computer from, Computer to) {
          return from.address().equals(FAR) || to.address().equals(FAR) ? 250 * MS : 0;
        }
      };
  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final Identity first = authority.issue("ana", List.of("*"), entropy);
  private final Identity second = authority.issue("gateway", List.of("*"), entropy);
  private final Identity third = authority.issue("far", List.of("*"), entropy);

  @Test
  void itDeliversInItsLocalGroupAtOnce() {
    assertThat(firstDeliveryMs(List.of("local"))).isLessThan(1000);
  }

  @Test
  void andSoItDoesWhileItJoinsAFarOne() {
    assertThat(firstDeliveryMs(List.of("local", "wide")))
        .as("ms until the first delivery")
        .isLessThan(1000);
  }

  /** It is counted from the view that the gateway shares with its neighbour. */
  private long firstDeliveryMs(List<String> groups) {
    SlowMachine ana = start(first, address(1), "camp", List.of());
    ana.engine().join(0, "local");
    start(third, FAR, "base", List.of()).engine().join(0, "wide");
    network.run(5 * SECOND);

    SlowMachine gateway = start(second, address(2), "camp", List.of(ana.address(), FAR));
    gateway.awayUs = 100 * MS;
    groups.forEach(group -> gateway.engine().join(network.nowUs(), group));
    network.await(Promised.HEAL_US, "a view", () -> Node.shareView("local", List.of(ana, gateway)));

    long sentUs = network.nowUs();
    Send send = new Send(1, 1, new Payload(new byte[20], false), 30_000, 0, Priority.NORMAL, "");
    ana.whenFree(nowUs -> ana.engine().send(nowUs, "local", send));
    network.await(Promised.HEAL_US, "a message", () -> !gateway.all(Event.Message.class).isEmpty());
    return (network.nowUs() - sentUs) / MS;
  }

  private SlowMachine start(Identity identity, Address address, String site, List<Address> peers) {
    Identity preloaded = identity.withPeers(authority.peersFor(List.of("*")));
    return new SlowMachine(
        network, new Engine.Settings(preloaded, address, site, peers, List.of()), entropy, 0);
  }

  private static Address address(int host) {
    return Address.v4(10 << 24 | host << 16 | 1, 7400);
  }
}
