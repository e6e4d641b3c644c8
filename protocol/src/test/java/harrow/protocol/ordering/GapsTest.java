package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.network.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** O10: runs join up whatever way they came, and the parent is asked for just what is missing. */
class GapsTest {
  private static final long VIEW = 7;
  private static final long PATIENCE_US = 500 * MS;
  private static final byte[] SEALED = new byte[1000];

  private final Family family = new Family();
  private final Network network = family.network;
  private final Family.Member parent = family.parent;
  private final Log log = new Log(0);
  private final Gaps gaps = new Gaps(family.child.station.agenda, log);
  private boolean waiting;

  GapsTest() {
    family.child.onPoll = link -> waiting = gaps.ask(VIEW, link, PATIENCE_US);
  }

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
    assertThat(gaps.weight()).isZero();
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
  void whatACourierBringsInTimeIsNeverAskedFor() {
    add(3, 4);
    network.run(PATIENCE_US - 50 * MS);
    assertThat(waiting).isTrue();
    add(1, 2);
    network.run(5 * SECOND);

    assertThat(waiting).isFalse();
    assertThat(parent.heard).isEmpty();
  }

  @Test
  void eachGapIsAskedForOnceWhenItsOwnTimeIsUp() {
    add(1, 2);
    add(5, 9);
    add(6, 7);
    network.run(300 * MS);
    add(12, 12);
    network.run(300 * MS);
    assertThat(parent.heard).containsExactly(new Want(VIEW, 2, 4));
    network.run(2 * SECOND);

    assertThat(parent.heard).containsExactly(new Want(VIEW, 2, 4), new Want(VIEW, 9, 11));
    assertThat(waiting).isFalse();
  }

  @Test
  void anEmptyRunShowsThatTheLastMessagesAreMissing() {
    add(1, 2);
    gaps.add(6, List.of());
    network.run(SECOND);
    assertThat(parent.heard).containsExactly(new Want(VIEW, 2, 5));
  }

  @Test
  void whatStillHasNotComeIsAskedForAgain() {
    add(5, 5);
    network.run(SECOND);
    add(1, 2);
    network.run(3 * SECOND);
    assertThat(parent.heard).containsExactly(new Want(VIEW, 0, 4), new Want(VIEW, 2, 4));
  }

  @Test
  void overflowIsDroppedAndAskedForLater() {
    for (long position = 2; position <= 6000; position++) {
      add(position, position);
    }
    assertThat(gaps.weight()).isLessThan(5 << 20);
    add(1, 1);
    long kept = log.end();
    add(6001, 6001);
    network.run(SECOND);

    assertThat(kept).isBetween(3000L, 5000L);
    assertThat(parent.heard).containsExactly(new Want(VIEW, kept, 6000));
  }

  @Test
  void emptyRunsCountAgainstTheBoundToo() {
    for (long first = 2; first < 100_000; first++) {
      gaps.add(first, List.of());
    }
    assertThat(gaps.weight()).isBetween(4 << 20, 5 << 20);
  }

  /** Each entry has its position for a counter. */
  private void add(long first, long last) {
    gaps.add(
        first, LongStream.rangeClosed(first, last).mapToObj(n -> new Entry(0, n, SEALED)).toList());
  }

  private void assertLogEndsAt(long end) {
    assertThat(log.end()).isEqualTo(end);
    for (long position = 1; position <= end; position++) {
      assertThat(log.get(position).counter()).isEqualTo(position);
    }
  }
}
