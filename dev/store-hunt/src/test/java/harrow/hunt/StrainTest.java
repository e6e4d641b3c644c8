package harrow.hunt;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network.Weather;
import harrow.store.Limits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short plans for whole nodes, whose uplinks are never idle (L21). */
class StrainTest {
  private static final List<String> DEVICES = List.of("ana", "bo", "cy", "di", "ed");

  private final List<Plan.Step> steps = new ArrayList<>();

  @Test
  void aDeviceThatWasAwayCatchesUpOverFullUplinks() {
    at(30, Act.STOP, "cy", 15);
    at(35, Act.KEEP, "ana", 0);
    at(36, Act.PUT, "di", 0);
    at(50, Act.KEEP, "ana", 0);
    play(new Strain(64_000, 50 * MS, 0));
  }

  @Test
  void aQuestionPassesThePollsForABurstOfFiles() {
    for (int second = 16; second < 22; second++) {
      at(second, Act.SEND_FILES, "ana", 0);
    }
    at(22, Act.KEEP, "cy", 0);
    at(30, Act.REBOOT, "cy", 4);
    at(35, Act.KEEP, "cy", 0);
    at(36, Act.KEEP, "cy", 0);
    play(new Strain(32_000, 100 * MS, 0));
  }

  private void at(int second, Act act, String device, int forS) {
    steps.add(new Plan.Step(second * SECOND, act, device, forS * SECOND, steps.size()));
  }

  private void play(Strain strain) {
    List<Plan.Role> roles =
        DEVICES.stream().map(name -> new Plan.Role(name, true, false, 0, 0)).toList();
    Plan plan = new Plan(1, roles, Weather.calm(120 * MS), Limits.DEFAULT, strain, steps);
    assertThat(Run.of(plan).findings().stream().limit(20)).isEmpty();
  }
}
