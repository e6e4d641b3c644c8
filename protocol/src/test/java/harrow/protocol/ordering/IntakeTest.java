package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** O10: runs join up whatever way they came, and only so many wait. */
class IntakeTest {
  private static final byte[] SEALED = new byte[1000];

  private final Log log = new Log(0);
  private final Intake intake = new Intake(log);

  @Test
  void runsThatOverlapAndRepeatInAnyOrderMakeOneLog() {
    Random random = new Random(1);
    List<Runnable> arrivals = new ArrayList<>();
    for (long next = 1; next < 500; next += 5) {
      long first = next;
      arrivals.add(() -> add(first, first + 4));
      arrivals.add(() -> add(first, first + random.nextInt(4)));
      arrivals.add(() -> add(first + 2, Math.min(500, first + random.nextInt(12))));
    }
    Collections.shuffle(arrivals, random);
    arrivals.forEach(Runnable::run);

    assertLogEndsAt(500);
    assertThat(intake.weight()).isZero();
  }

  @Test
  void theLongerOfTwoEarlyRunsIsKept() {
    add(3, 3);
    add(3, 6);
    add(3, 4);
    assertLogEndsAt(0);
    add(1, 2);
    assertLogEndsAt(6);
  }

  @Test
  void overflowIsDroppedAndCanComeAgain() {
    for (long position = 2; position <= 6000; position++) {
      add(position, position);
    }
    assertThat(intake.weight()).isLessThan(5 << 20);

    add(1, 1);
    long kept = log.end();
    assertThat(kept).isBetween(3000L, 5000L);

    add(6001, 6001);
    add(kept + 1, 6000);
    assertLogEndsAt(6001);
  }

  @Test
  void emptyRunsAreNotKept() {
    for (long first = 2; first < 100_000; first++) {
      intake.take(first, List.of());
    }

    assertThat(intake.weight()).isZero();
  }

  /** Each entry has its position for a counter. */
  private void add(long first, long last) {
    intake.take(
        first, LongStream.rangeClosed(first, last).mapToObj(n -> new Entry(0, n, SEALED)).toList());
  }

  private void assertLogEndsAt(long end) {
    assertThat(log.end()).isEqualTo(end);
    for (long position = 1; position <= end; position++) {
      assertThat(log.get(position).counter()).isEqualTo(position);
    }
  }
}
