package harrow.store.kept;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpansTest {
  private static final int NUMBERS = 40_000;

  private final Random random = new Random(1);

  @Test
  void itAgreesWithABitmapHoweverManyRangesItHas() {
    Spans spans = new Spans();
    BitSet model = scatter(spans);
    assertThat(spans.ranges()).isGreaterThan(Spans.MAX_SPANS);
    Spans more = new Spans();
    model.or(scatter(more));
    spans.addAll(more);
    Spans less = new Spans();
    model.andNot(scatter(less));
    spans.removeAll(less);

    Writer out = new Writer(64);
    spans.write(out);
    Spans read = Spans.readAll(new Reader(out.toBytes()));
    assertThat(IntStream.range(0, 2 * NUMBERS).filter(read::contains).toArray())
        .isEqualTo(model.stream().toArray());
    assertThat(spans.size()).isEqualTo(model.cardinality());
    assertThat(spans.ranges()).isEqualTo(model.stream().filter(i -> !model.get(i + 1)).count());
  }

  private BitSet scatter(Spans spans) {
    BitSet model = new BitSet();
    for (int i = 0; i < NUMBERS; i++) {
      int first = 1 + random.nextInt(NUMBERS);
      int last = first + random.nextInt(4);
      model.set(first, last + 1, i % 2 == 0);
      if (i % 2 == 0) {
        spans.add(first, last);
      } else {
        spans.remove(first, last);
      }
    }
    return model;
  }
}
