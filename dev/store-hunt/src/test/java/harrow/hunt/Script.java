package harrow.hunt;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network.Weather;
import harrow.store.Limits;
import java.util.ArrayList;
import java.util.List;

/** A plan that is written out, and so does not depend on what a seed draws. */
final class Script {
  private final List<Plan.Role> roles = new ArrayList<>();
  private final List<Plan.Step> steps = new ArrayList<>();

  Script(String... founders) {
    List.of(founders).forEach(name -> arrives(0, name));
  }

  void arrives(int second, String device) {
    roles.add(new Plan.Role(device, true, false, second * SECOND, 0));
  }

  void at(int second, Act act, String device, int forS) {
    steps.add(new Plan.Step(second * SECOND, act, device, forS * SECOND, steps.size()));
  }

  void assertEveryPromiseIsKept(long delayUs, Strain strain) {
    Plan plan = new Plan(1, roles, Weather.calm(delayUs), Limits.DEFAULT, strain, steps);
    assertThat(Run.of(plan).findings().stream().limit(20)).isEmpty();
  }
}
