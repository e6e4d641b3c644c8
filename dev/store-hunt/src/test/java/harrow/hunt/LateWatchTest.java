package harrow.hunt;

import static harrow.protocol.station.Agenda.MS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** X15: a watch waits for the view in which it began, however late its own disk gets to it. */
class LateWatchTest {
  @ParameterizedTest
  @EnumSource(names = {"HUNG_DISK", "FAILING_SYNC"})
  void andNotForAHungDiskThatHasComeSince(Act fault) {
    Script script = new Script("ana", "bo", "cy");
    script.at(20, Act.KEEP, "cy", 0);
    script.at(25, Act.HUNG_DISK, "ana", 300);
    script.at(26, Act.KILL, "ana", 30);
    script.at(27, fault, "bo", 45);
    script.at(28, Act.KILL, "bo", 2);
    script.at(29, Act.KEEP, "cy", 0);
    script.at(80, Act.PUT, "cy", 0);

    script.assertEveryPromiseIsKept(20 * MS, Strain.NONE);
  }
}
