package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.SPLIT_US;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every member gets its processor only now and then, though never later than a fade. */
class StarvedSplitTest {
  @Test
  @OpenBug(id = "B72", failsWith = "a view without the lost")
  void theNextKeyIsInTime() {
    Network network = new Network(1, Network.Weather.calm(25 * MS));
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    List<SlowMachine> members = new ArrayList<>();
    for (int i = 1; i <= 4; i++) {
      var settings =
          new Engine.Settings(
              authority.issue("n" + i, List.of("ops"), entropy),
              Address.v4(10 << 24 | i, 7400),
              "site-" + i,
              members.stream().map(SlowMachine::address).toList(),
              List.of());
      members.add(new SlowMachine(network, settings, entropy, 0));
      members.getLast().engine().join(0, "ops");
    }
    network.run(15 * SECOND);
    members.forEach(member -> member.awayUs = 450 * MS);
    network.run(15 * SECOND);
    network.await(0, "one view of all", () -> Node.shareView("ops", members));
    SlowMachine root =
        members.stream()
            .filter(each -> each.internals().view("ops").isSequencer())
            .findAny()
            .orElseThrow();

    root.kill();
    members.remove(root);

    network.await(SPLIT_US, "a view without the lost", () -> Node.shareView("ops", members));
  }
}
