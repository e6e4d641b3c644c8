package harrow.hunt;

import static harrow.protocol.station.Agenda.MS;

import org.junit.jupiter.api.Test;

/** Short plans for whole nodes, whose uplinks are never idle (L21). */
class StrainTest {
  private final Script script = new Script("ana", "bo", "cy", "di", "ed");

  @Test
  void aDeviceThatWasAwayCatchesUpOverFullUplinks() {
    script.at(30, Act.STOP, "cy", 15);
    script.at(35, Act.KEEP, "ana", 0);
    script.at(36, Act.PUT, "di", 0);
    script.at(50, Act.KEEP, "ana", 0);
    script.assertEveryPromiseIsKept(120 * MS, new Strain(64_000, 50 * MS, 0));
  }

  @Test
  void aQuestionPassesThePollsForABurstOfFiles() {
    for (int second = 16; second < 22; second++) {
      script.at(second, Act.SEND_FILES, "ana", 0);
    }
    script.at(22, Act.KEEP, "cy", 0);
    script.at(30, Act.REBOOT, "cy", 4);
    script.at(35, Act.KEEP, "cy", 0);
    script.at(36, Act.KEEP, "cy", 0);
    script.assertEveryPromiseIsKept(120 * MS, new Strain(32_000, 100 * MS, 0));
  }
}
