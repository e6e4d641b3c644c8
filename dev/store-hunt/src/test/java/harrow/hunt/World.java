package harrow.hunt;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.network.Network;
import java.nio.file.Path;
import java.util.List;

/** What the machines of one run share. */
final class World {
  static final String GROUP = "ops";

  final Plan plan;
  final Path directory;
  final Network network;
  final CertificateAuthority authority;
  final History history = new History();
  private int clients;

  World(Plan plan, Path directory) {
    this.plan = plan;
    this.directory = directory;
    network = new Network(plan.seed(), plan.weather());
    authority = CertificateAuthority.create(entropy("authority"));
  }

  Entropy entropy(String purpose) {
    return Entropy.seeded((plan.seed() << 32) + purpose.hashCode());
  }

  Address addressOf(Plan.Role role) {
    return Address.v4(0x0a000001 + plan.roles().indexOf(role), 7400);
  }

  List<Address> peersOf(Plan.Role role) {
    return plan.roles().stream().filter(other -> !other.equals(role)).map(this::addressOf).toList();
  }

  long nowUs() {
    return network.nowUs();
  }

  void after(long delayUs, Runnable action) {
    network.at(nowUs() + delayUs, action);
  }

  int nextClient() {
    return ++clients;
  }
}
