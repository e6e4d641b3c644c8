package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
  @Test
  void agreesWithASetOfEverythingSeen() {
    Random random = new Random(1);
    ReplayWindow window = new ReplayWindow();
    Set<Long> seen = new HashSet<>();
    long highest = 0;
    for (int i = 0; i < 300_000; i++) {
      int ahead = random.nextInt(500) == 0 ? 5_000 : 30;
      long counter = Math.max(0, highest + random.nextInt(-ReplayWindow.SPAN - 100, ahead));
      boolean fresh = !seen.contains(counter) && highest - counter < ReplayWindow.SPAN;
      assertThat(window.fresh(counter)).isEqualTo(fresh);
      if (fresh) {
        window.mark(counter);
        seen.add(counter);
        highest = Math.max(highest, counter);
      }
    }
  }
}
