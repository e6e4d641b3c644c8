package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B1051: a member that is paused again before the proof that its last pause asked for (O13). */
class StutterTest {
  private static final String GROUP = "ops";

  private final Network network = new Network(1, Network.Weather.calm(300 * MS));

  @Test
  void itsSendsWaitForOneProofEach() {
    SlowMachine member = form();
    for (int sent = 1; sent <= 30; sent++) {
      Send send = new Send(sent, 1, new Payload(new byte[64], false), 30_000, 0);
      member.pauseUntil(network.nowUs() + 750 * MS);
      member.whenFree(nowUs -> member.engine().send(nowUs, GROUP, send));
      network.run(1200 * MS);
      assertThat(sent - member.all(Event.Outcome.class).size()).as("open sends").isLessThan(5);
    }
    assertThat(member.all(Event.Rekeying.class)).isEmpty();
    assertThat(member.all(Event.Outcome.class))
        .allMatch(outcome -> outcome.result() instanceof Result.Stable);
  }

  private SlowMachine form() {
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    List<SlowMachine> machines = new ArrayList<>();
    for (String name : List.of("ana", "bo", "cy")) {
      Engine.Settings settings =
          new Engine.Settings(
              authority.issue(name, List.of(GROUP), entropy),
              Address.v4(10 << 24 | (machines.size() + 1), 7400),
              name,
              machines.stream().map(SlowMachine::address).toList(),
              List.of());
      machines.add(new SlowMachine(network, settings, entropy, 0));
      machines.getLast().engine().join(0, GROUP);
    }
    network.run(20 * SECOND);
    machines.forEach(SlowMachine::forgetEvents);
    machines.removeIf(machine -> machine.internals().view(GROUP).isSequencer());
    return machines.getFirst();
  }
}
