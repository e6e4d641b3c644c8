package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.network.Network;
import harrow.protocol.station.Contact;
import harrow.testing.Draw;
import java.util.List;

/** Both ends of a link that has had time to come up. */
final class Pair {
  private static final Contact ANN = new Contact("ann", "", Address.v4(1, 7400));
  private static final Contact BOB = new Contact("bob", "", Address.v4(2, 7400));

  final Network network;
  final End ann;
  End bob;
  private final Entropy entropy;
  private final Identity bobsIdentity;

  Pair(long seed, Network.Weather weather) {
    this(seed, weather, 1500);
  }

  Pair(long seed, Network.Weather weather, int mtu) {
    network = new Network(seed, weather);
    network.setMtu(mtu);
    entropy = Entropy.seeded(Draw.seed(seed));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    Identity annsIdentity = authority.issue(ANN.name(), List.of("*"), entropy);
    bobsIdentity = authority.issue(BOB.name(), List.of("*"), entropy);
    ann = new End(network, annsIdentity, ANN, BOB, entropy.nextLong());
    restartBob();
    network.run(10 * SECOND);
  }

  void restartBob() {
    bob = new End(network, bobsIdentity, BOB, ANN, entropy.nextLong());
  }

  void cutFromAnn() {
    network.cut(ANN.address(), BOB.address());
  }

  void cut() {
    cutFromAnn();
    network.cut(BOB.address(), ANN.address());
  }
}
