package harrow.lab.real;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.lab.linux.MachineException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SettingTest {
  @Test
  void aRunIsRefusedHoweverFarItIsFromFitting() {
    List<Integer> local = IntStream.range(0, 680).boxed().toList();
    NodeCommand command = new NodeCommand(List.of(), 10_000_000);
    Setting setting = new Setting(null, List.of(), local, command, null, null, 0);

    assertThatThrownBy(setting::requireMemory).isInstanceOf(MachineException.class);
  }
}
