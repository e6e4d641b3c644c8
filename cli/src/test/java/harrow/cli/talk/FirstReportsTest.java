package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class FirstReportsTest {
  @Test
  void itNeverHoldsMoreThanPubCanCount() {
    FirstReports reports = new FirstReports();
    Phaser open = new Phaser(1);
    for (int line = 0; line < 70_000; line++) {
      open.register();
      reports.make(open::arriveAndDeregister, true);
    }

    assertThat(open.getRegisteredParties()).isOne();
  }
}
