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
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Signed groups that are offered five times what their members can check (O11). */
class OverloadTest {
  private static final List<String> GROUPS = List.of("a", "b", "c", "d", "e", "f");
  private static final long CHECK_US = 3 * MS;
  private static final int HOLD_MS = 2000;

  private final Network network = new Network(1, new Network.Weather(10 * MS, 2 * MS, 0, 0));
  private final Random random = new Random(1);
  private final List<SlowMachine> machines = new ArrayList<>();
  private int offered;

  @BeforeEach
  void form() {
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    for (String name : List.of("ana", "bo", "cy", "di")) {
      Engine.Settings settings =
          new Engine.Settings(
              authority.issue(name, GROUPS, entropy),
              Address.v4(10 << 24 | (machines.size() + 1), 7400),
              "",
              machines.stream().map(SlowMachine::address).toList(),
              GROUPS);
      SlowMachine machine = new SlowMachine(network, settings, entropy, CHECK_US);
      GROUPS.forEach(group -> machine.engine().join(0, group));
      machines.add(machine);
    }
    network.run(10 * SECOND);
    machines.forEach(SlowMachine::forgetEvents);
  }

  @Test
  void theyKeepTheirViewsAndRefuseWhatTheyCannotConfirm() {
    overload(8 * SECOND);
    network.run(10 * SECOND);
    assertThat(machines).flatMap(machine -> machine.all(Event.Rekeying.class)).isEmpty();
    List<Event.Outcome> outcomes =
        machines.stream().flatMap(machine -> machine.all(Event.Outcome.class).stream()).toList();
    assertThat(outcomes.size()).isEqualTo(offered);
    for (String group : GROUPS) {
      assertThat(outcomes.stream().filter(o -> o.group().equals(group)).map(Event.Outcome::result))
          .hasOnlyElementsOfTypes(Result.Stable.class, Result.Refused.class)
          .filteredOn(Result.Stable.class::isInstance)
          .as("a fair part of what can be checked")
          .hasSizeGreaterThan((int) (8 * SECOND / CHECK_US / GROUPS.size() / 2));
    }
  }

  @Test
  void aCrashCostsEachGroupOneView() {
    overload(4 * SECOND);
    machines.removeLast().kill();
    overload(8 * SECOND);
    for (SlowMachine machine : machines) {
      assertThat(machine.all(Event.View.class))
          .allMatch(view -> view.members().size() == machines.size())
          .extracting(Event.View::group)
          .containsExactlyInAnyOrderElementsOf(GROUPS);
    }
  }

  /** B1055: its flush had a sixth of the checks. */
  @Test
  void oneGroupsKeyDoesNotWaitForTheOthersMessages() {
    for (int i = 0; i < 800; i++) {
      SlowMachine sender = machines.get(i % (machines.size() - 1));
      GROUPS.forEach(group -> send(sender, group));
    }
    network.run(SECOND);
    SlowMachine leaver = machines.removeLast();
    leaver.whenFree(nowUs -> leaver.engine().leave(nowUs, "a", "asked"));
    network.run(3 * SECOND);
    assertThat(machines).allMatch(machine -> machine.all(Event.View.class).size() == 1);
  }

  private void overload(long forUs) {
    for (long us = 0; us < forUs; us += CHECK_US / 5) {
      SlowMachine machine = machines.get(random.nextInt(machines.size()));
      send(machine, GROUPS.get(random.nextInt(GROUPS.size())));
      network.run(CHECK_US / 5);
    }
  }

  private void send(SlowMachine machine, String group) {
    Send send = new Send(++offered, 1, new Payload(new byte[64], false), HOLD_MS, 0);
    machine.whenFree(nowUs -> machine.engine().send(nowUs, group, send));
  }
}
