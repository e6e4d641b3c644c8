package harrow.protocol.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SketchTest {
  /** Each row ends with how many of 200 tables must drain. None may give a wrong answer. */
  @ParameterizedTest
  @CsvSource({"24, 0, 200", "24, 1, 200", "24, 5, 190", "24, 40, 0", "192, 100, 190"})
  void itYieldsExactlyTheDifferenceOrNothing(int cells, int differences, int leastDrained) {
    Random random = new Random(1);
    int drained = 0;
    for (int i = 0; i < 200; i++) {
      long salt = random.nextLong();
      long[] shared = random.longs(500).toArray();
      Set<Long> difference = random.longs(differences).boxed().collect(Collectors.toSet());
      Sketch sent = Sketch.empty(salt, cells);
      difference.forEach(sent::toggle);
      for (long number : shared) {
        sent.toggle(number);
      }
      Sketch received = new Sketch(salt, sent.bytes());
      for (long number : shared) {
        received.toggle(number);
      }

      Optional<Set<Long>> found = received.drain();
      if (found.isPresent()) {
        assertThat(found.get()).isEqualTo(difference);
        drained++;
      }
    }
    assertThat(drained).isGreaterThanOrEqualTo(leastDrained);
  }
}
