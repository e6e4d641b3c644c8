package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogTest {
  @Test
  void itAgreesWithAPlainListAsItGrowsWrapsAndShrinks() {
    Random random = new Random(1);
    Log log = new Log(0);
    List<Entry> all = new ArrayList<>();
    int dropped = 0;
    for (int round = 0; round < 300; round++) {
      for (int i = random.nextInt(round % 50 == 0 ? 2000 : 12); i > 0; i--) {
        all.add(new Entry(0, all.size() + 1, new byte[random.nextInt(100)]));
        log.append(all.getLast());
      }
      dropped += random.nextInt(all.size() - dropped + 1);
      log.dropUpTo(dropped);
      int after = random.nextInt(dropped, all.size() + 1);
      List<Entry> rest = all.subList(after, all.size());

      assertThat(log.batch(after, log.end(), Integer.MAX_VALUE)).isEqualTo(rest);
      assertThat(log.weightAfter(after)).isEqualTo(Entry.weightOf(rest));
      assertThat(log.freed()).isEqualTo(Entry.weightOf(all.subList(0, dropped)));
      assertThat(log.acknowledgedWeight()).isEqualTo(log.freed());
      assertThat(log.weight()).isEqualTo(Entry.weightOf(all) - log.freed());
    }
  }

  @Test
  void aBatchEndsWithTheEntryThatFillsIt() {
    Log log = new Log(7);
    Entry entry = new Entry(0, 1, new byte[100]);
    log.extend(8, List.of(entry, entry, entry, entry));

    assertThat(log.batch(7, 11, 2 * entry.weight())).hasSize(2);
    assertThat(log.batch(8, 11, 2 * entry.weight() + 1)).hasSize(3);
    assertThat(log.batch(8, 9)).hasSize(1);
  }
}
